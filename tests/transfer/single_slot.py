"""Preloaded into nodes: each runs one pull of a user and shape at a time, however long it takes."""

from shardwire.rpc import command_queue
from shardwire.transfer.coordinator import driver

command_queue.MAX_WEIGHT = 1
driver._is_receiver_report = lambda event: False
