"""Merges small extents, removes deleted rows and adds missing bounds, in the background."""
