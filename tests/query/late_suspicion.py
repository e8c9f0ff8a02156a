"""Preloaded into nodes: a node that is only short of CPU time does not become a suspect."""

from shardwire.cluster import silence

silence.SUSPICION_TICKS = 600
