"""Preloaded into nodes, so that a small cluster collects its status through relays."""

from shardwire.management import status

status._NODES_PER_RELAY = 3
