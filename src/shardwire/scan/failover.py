"""Former locations of names that are moving to shardwire.cluster."""

from shardwire.cluster.tasks import discard_task, run_all

__all__ = ["discard_task", "run_all"]
