"""Preloaded into nodes: receivers make copies once the platform has a file named "replicate"."""

from pathlib import Path

from shardwire.transfer.receiver.copy_job import CopyJob

set_stripes = CopyJob.set_stripes


def copy_when_allowed(job, sources):
    marker = Path(job._reception.context.config.state_directory).parent.parent / "replicate"
    set_stripes(job, sources if marker.exists() else ())


CopyJob.set_stripes = copy_when_allowed
