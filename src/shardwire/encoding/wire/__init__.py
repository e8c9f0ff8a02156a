"""Lossless compression of stored blocks for the network."""
