"""Cluster membership, and the messages of cluster management."""
