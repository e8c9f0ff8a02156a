"""Garbage collection, repair and draining."""
