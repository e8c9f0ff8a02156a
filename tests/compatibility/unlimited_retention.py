"""Preloaded into nodes: a fixture's transfer records are older than the retention period."""

import time

from shardwire.transfer.coordinator import takeover

assert takeover._RETENTION_SECONDS
takeover._RETENTION_SECONDS = int(time.time())
