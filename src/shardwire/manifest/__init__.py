"""Manifests: the extents of a shard, with their bounds, lineage and deleted rows."""
