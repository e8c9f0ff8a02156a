"""Hides the usage of node 2 for longer than a repair would wait, but not a drain."""

import time

from shardwire.cluster.placement import MemoryLoads
from shardwire.maintenance import repair_planning

repair_planning.MAX_USAGE_WAIT_SECONDS = 5.0


class LateLoads(MemoryLoads):
    start_time = None

    def set_load(self, node, *arguments):
        LateLoads.start_time = LateLoads.start_time or time.monotonic()
        if node != 2 or time.monotonic() > LateLoads.start_time + 7:
            super().set_load(node, *arguments)


repair_planning.MemoryLoads = LateLoads
