"""Preloaded by nodes: a pull that waits for a node's restart waits until the test times out."""

from shardwire.transfer.coordinator import reservations

reservations.get_restart_wait_seconds = lambda attempt: 3600.0
