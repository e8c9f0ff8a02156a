"""Preloaded into nodes by pull_variants.py: a number in the file EFFORT_PATH fixes the effort."""

import os
from pathlib import Path

from shardwire.scan.chunks import Compression
from shardwire.scan.link import Link
from shardwire.transfer.receiver.pull_job import PullJob

_effort = ""
_initialize_job = PullJob.__init__


def initialize_job(*arguments, **options):
    global _effort
    _effort = Path(os.environ["EFFORT_PATH"]).read_text()
    _initialize_job(*arguments, **options)


def get_plan(link):
    plan = link.__dict__["plan"]
    return plan._replace(compression=Compression(int(_effort))) if _effort else plan


PullJob.__init__ = initialize_job
Link.plan = property(get_plan, lambda link, plan: link.__dict__.update(plan=plan))
