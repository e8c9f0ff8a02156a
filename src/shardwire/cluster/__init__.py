"""Cluster membership, failure detection, status and catalog recovery."""
