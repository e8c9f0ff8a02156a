"""Counting and fetching the selected rows of a snapshot, for transfers and reads."""
