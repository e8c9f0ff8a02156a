"""Array versions: placement, writes, commits, pins and reads."""
