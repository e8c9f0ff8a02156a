"""Kernels that evaluate a filter on the packed fields of blocks."""
