"""Preloaded by nodes: a source needs 8 s to compile a pull's filter, as behind many long ones."""

import time

from shardwire.transfer import source

_compile_filter = source.compile_filter


def compile_filter_slowly(where, schema):
    time.sleep(8)
    return _compile_filter(where, schema)


source.compile_filter = compile_filter_slowly
