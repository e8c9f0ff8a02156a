"""Receiving the parts of a transfer into the local store."""
