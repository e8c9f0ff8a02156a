"""Command latency on a source and twelve destination clusters while all of them pull."""
