"""Overload and recovery of one cluster: python -m benchmarks.overload --help."""
