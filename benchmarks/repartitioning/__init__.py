"""Pulls that partition and sort, and their peers."""
