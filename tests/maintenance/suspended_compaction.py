"""Preloaded into nodes: no compaction runs."""

from shardwire.maintenance.compaction import control

control.ROUND_INTERVAL_SECONDS = 3600
