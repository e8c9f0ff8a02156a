"""Preloaded into nodes: leaves room for only one compiled key set at a time."""

from shardwire.scan import key_filters

key_filters.MIN_LIMIT_BYTES = key_filters._MEMORY_SHARE = 0
key_filters.MIN_IDLE_SECONDS = 0.5
