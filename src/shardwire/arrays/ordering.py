"""How a version records its partitioning and its sort order, and which changes keep them.

- Partition i is the i-th slice of Version.list_published_shards, and has the rows whose key has the
  hash i modulo the number of partitions.
- Rows are sorted within each partition, or in the whole version if it has no partitions.
- Keys are field IDs, so a rename keeps them. Widening changes neither a hash nor an order.
"""

from collections.abc import Collection

import pyarrow as pa
from msgspec.structs import replace

from shardwire.model.metadata import Ordering, Shard, Version
from shardwire.model.schema import deserialize_schema, get_field_id
from shardwire.reordering import RowOrder
from shardwire.system.checksum import compute_checksum


def build_ordering(schema: pa.Schema, order: RowOrder, colocation_id: str = "") -> Ordering:
    field_ids = list(map(get_field_id, schema))
    return Ordering(
        tuple(field_ids[index] for index in order.partition_indices),
        tuple((field_ids[key.column_index], key.is_descending) for key in order.sort_keys),
        colocation_id if order.partition_indices else "",
    )


def get_colocation_id(version: Version) -> str:
    """Release 0.6.0 recorded no ID. A hash replaces it, because other arrays' readers see it."""
    return version.ordering.colocation_id or f"{compute_checksum(version.array.encode()):x}"


def get_partitioning(version: Version) -> tuple[list[str], list[int]] | None:
    """Return the names of the partition key's columns, and each partition's owner."""
    if not version.ordering.partition_by:
        return None
    names = {get_field_id(field): field.name for field in deserialize_schema(version.schema)}
    owners = [version.shards[indices.start].node for indices in version.list_published_shards()]
    return [names[field_id] for field_id in version.ordering.partition_by], owners


def apply_change(
    version: Version, shards: tuple[Shard, ...], schema: bytes, assigned: Collection[int] | None
) -> Version:
    """Return `version` with `shards`, `schema` and what remains of its ordering.

    `assigned` has the columns of `version` whose values changed, or is None if rows were added.
    Otherwise each of `shards` has the remaining rows of its predecessor at the same index.
    """
    ordering, row_counts = Ordering(), tuple[int, ...]()
    if assigned is not None and version.ordering != ordering:
        old_ids = list(map(get_field_id, deserialize_schema(version.schema)))
        intact_ids = set(map(get_field_id, deserialize_schema(schema)))
        intact_ids -= {old_ids[index] for index in assigned}
        if intact_ids.issuperset(version.ordering.partition_by):
            ordering = version.ordering
            if not intact_ids.issuperset(field_id for field_id, _ in ordering.sort_by):
                ordering = replace(ordering, sort_by=())
    if ordering.partition_by and version.published_row_counts:
        groups = [shards[indices] for indices in version.list_published_shards()]
        row_counts = tuple(sum(shard.row_count for shard in group) for group in groups)
        # Only an empty partition may have an empty shard, or its slice would be ambiguous.
        kept = ([shard for shard in group if shard.row_count] or group[:1] for group in groups)
        shards = tuple(shard for group in kept for shard in group)
    return replace(
        version, shards=shards, schema=schema, ordering=ordering, published_row_counts=row_counts
    )
