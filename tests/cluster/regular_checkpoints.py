"""Preloaded: a slow checkpoint does not delay the next one, so that a test can wait for it."""

from shardwire.management import checkpoints

checkpoints._IDLE_FACTOR = 0
