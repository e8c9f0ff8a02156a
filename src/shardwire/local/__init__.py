"""Whole clusters on one machine, for demonstrations, tests and benchmarks."""
