"""Benchmarks against clusters that already run, on any number of machines."""
