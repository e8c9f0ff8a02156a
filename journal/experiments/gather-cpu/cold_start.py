"""Estimates the first compilation's duration on eight cores, from a run on fewer.

Eight compilers share the cores equally. In each interval, a busy one's CPU time is the time
that the interval would have taken with a core for each.
"""

import os
import sys
import tempfile
import time

import psutil

SCRIPT = """
import shardwire.node.worker
from shardwire.encoding import jit
jit.count_cores = lambda: 8
jit._COMPILE_TIMEOUT_SECONDS = 1000
jit.warm_up()
"""
with tempfile.TemporaryDirectory() as directory:
    parent = psutil.Popen(
        [sys.executable, "-c", SCRIPT], env=os.environ | {"NUMBA_CACHE_DIR": directory}
    )
    totals, seconds = {}, 0.0
    while parent.poll() is None:
        time.sleep(1)
        deltas = []
        for process in [parent, *parent.children()]:
            try:
                total = sum(process.cpu_times()[:2])
            except psutil.Error:
                continue
            deltas.append(total - totals.get(process.pid, 0))
            totals[process.pid] = total
        busy = sorted(each for each in deltas if each > 0.25 * max(deltas))
        seconds += busy[len(busy) // 2] if busy else 0
    print(f"{seconds:.1f} s on eight cores, {sum(totals.values()):.0f} CPU s")
