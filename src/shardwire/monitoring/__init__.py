"""Metrics, the health endpoint and the status page."""
