"""Preloaded into nodes: a fixture's transfer records are older than the retention period."""

import time

from shardwire.transfer import supervisor

assert supervisor._RETENTION_SECONDS
supervisor._RETENTION_SECONDS = int(time.time())
