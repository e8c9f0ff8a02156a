"""Preloaded: nodes take checkpoints and truncate their commit logs several times a second."""

from shardwire.management import checkpoints, control

control.CHECKPOINT_INTERVAL_SECONDS = 0.2
control.TRUNCATION_INTERVAL_SECONDS = 0.5
checkpoints._IDLE_FACTOR = 0
