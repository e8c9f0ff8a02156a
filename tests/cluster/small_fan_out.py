"""Preloaded into nodes, so that a small cluster collects its status through relays."""

from shardwire.management import status

status._MAX_FAN_OUT = 2
