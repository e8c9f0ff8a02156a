"""Preloaded into nodes, so that all pulls start at once."""

from shardwire.transfer.coordinator import pacing

pacing.SLOT_COUNT = pacing.MAX_SLOT_COUNT = 1000
