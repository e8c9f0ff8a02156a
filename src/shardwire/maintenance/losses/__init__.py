"""Finds the rows that have no copy left, and deletes them on request."""
