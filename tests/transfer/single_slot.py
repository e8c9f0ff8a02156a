"""Preloaded into nodes: each coordinates one pull of a user at a time, however long it takes."""

from shardwire.transfer.coordinator import pacing

pacing.MAX_SLOT_COUNT = 1
pacing.IDLE_SECONDS = pacing.MAX_SLOT_SECONDS = 3600
