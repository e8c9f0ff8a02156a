"""Lets a pull that replaces an array, its *base*, keep the rows that have not changed."""
