"""Cluster management: failure detection, status, draining and catalog recovery."""
