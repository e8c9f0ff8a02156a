"""Preloaded into nodes: the data port exceeds its thread limit only after a stall of 1 s.

On busy cores, the default mistakes a wait for a core for a deadlock of the handlers.
"""

from shardwire.rpc import data_listener

data_listener._STALL_SECONDS = 1.0
