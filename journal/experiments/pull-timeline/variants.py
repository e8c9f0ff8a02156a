"""Preloaded into nodes: each word of $VARIANT switches one change off."""

import os
from contextlib import nullcontext

from shardwire.bulk import cores, process
from shardwire.scan import count, engine
from shardwire.transfer.source_client import SourceClient

VARIANT = os.environ.get("VARIANT", "").split("+")

if "late-count" in VARIANT:
    SourceClient.start_count = lambda *arguments: None
if "any-core" in VARIANT:
    process.bind_to_core = lambda *arguments: nullcontext()
if "nice-10" in VARIANT:
    cores.BULK_NICENESS = 10
if "default-slice" in VARIANT:
    cores._SCHED_SETATTR = None
if "small-tasks" in VARIANT:
    count._VARIABLE_COST_OPERATIONS = set(count.Operation)
if "threads" in VARIANT:
    engine._MIN_BULK_SECONDS = float("inf")
