"""Preloaded into nodes, so that all pulls start at once."""

from shardwire.rpc import command_queue

command_queue.MIN_WEIGHT = command_queue.MAX_WEIGHT = 1 / 1024
