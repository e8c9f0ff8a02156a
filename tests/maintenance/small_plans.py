"""Preloaded into nodes: a compaction plan has at most two extents."""

from shardwire.maintenance.compaction import policy

policy.MAX_PLANNED_EXTENT_COUNT = 2
