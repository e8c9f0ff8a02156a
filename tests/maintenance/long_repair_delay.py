"""Preloaded into nodes: a failed node keeps its copies, and its share, for a whole test."""

from shardwire.maintenance import repair_loop, repair_planning

repair_loop.REPAIR_DELAY_SECONDS = repair_planning.MAX_USAGE_WAIT_SECONDS = 120.0
