"""Preloaded into nodes: a restore seals its extents only after a later collection pass."""

import time

from shardwire.backup import objects

read_blocks = objects._read_blocks


def read_blocks_slowly(*arguments):
    time.sleep(3)
    return read_blocks(*arguments)


objects._read_blocks = read_blocks_slowly
