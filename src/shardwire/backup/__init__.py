"""Backups of array versions in the nodes' backup directories."""
