"""Metadata that describes where an array's rows are stored."""

import os
from collections.abc import Iterable

from msgspec import Struct


def generate_id() -> str:
    """Return a random 128-bit identifier. Identifiers are never reused."""
    return os.urandom(16).hex()


def get_original_id(identifier: str) -> str:
    """Return the ID that a manifest had before repair, or a version before compaction."""
    return identifier.partition("+")[0]


class NodeAddress(Struct, frozen=True, array_like=True):
    cluster: str
    node: int
    host: str
    control_port: int
    data_port: int


# Runs of (origin, start, stop). shardwire.manifest.lineage defines them.
Lineage = tuple[tuple[str, int, int], ...]


class Extent(Struct, frozen=True, array_like=True, gc=False):
    """An immutable run of rows, stored on each holder as one block per column."""

    id: str
    # Both exclude the deleted rows.
    row_count: int
    logical_bytes: int
    stored_bytes: int
    holders: tuple[int, ...]
    # The output of shardwire.manifest.bounds.measure_bounds. Empty if unknown.
    bounds: bytes = b""
    # Empty if the extent is the origin of its rows.
    lineage: Lineage = ()
    # The rows that are still in the blocks, and that a deletion vector masks.
    deleted_count: int = 0
    # The output of shardwire.manifest.provenance.encode_provenance. Empty unless it was pulled.
    provenance: bytes = b""
    # Set by a merge of shards, until compaction has moved the rows to the shard's owner.
    is_misplaced: bool = False
    # Set while the pages of its blocks keep much of dropped columns, until compaction copies it.
    has_gaps: bool = False
    # The output of shardwire.manifest.history.encode_history.
    history: bytes = b""


# (column index, minimum, maximum) of the physical non-null values, for any subset of the columns.
Bounds = tuple[tuple[int, int, int], ...]


class Shard(Struct, frozen=True, array_like=True):
    """A row range of a version. Its manifest lists the extents in row order."""

    node: int
    row_count: int = 0
    logical_bytes: int = 0
    stored_bytes: int = 0
    # An empty shard has no manifest.
    manifest_id: str | None = None
    manifest_holders: tuple[int, ...] = ()
    # The union of the extents' holders, so other nodes can skip the manifest.
    extent_holders: tuple[int, ...] = ()
    # The fewest holders that any extent has.
    copy_count: int = 0
    bounds: Bounds = ()
    # Zero for a manifest of format 1.
    extent_count: int = 0
    # Whether every extent has bounds, has no deletion vector or gaps, and is not misplaced.
    is_clean: bool = False
    # The cluster.domains.compute_domain_digest of `extent_holders` under which each extent's
    # holders were found to be in distinct failure domains. Zero if they were not.
    domain_digest: int = 0
    # Nodes that were down during repair, each with the ID of its manifest of the same extents.
    earlier_manifests: tuple[tuple[int, str], ...] = ()
    # Whether some extent has no copy on `node`.
    lacks_owner: bool = False

    def list_manifest_nodes(self) -> tuple[int, ...]:
        """Return the holders of the current manifest, and then those of the earlier ones."""
        return (*self.manifest_holders, *dict(self.earlier_manifests))

    def __hash__(self) -> int:
        # The generated hash would visit every holder and bound.
        return hash((self.node, self.manifest_id))


class Ordering(Struct, frozen=True, array_like=True):
    """The field IDs by which a version is partitioned and sorted. See shardwire.arrays.ordering."""

    partition_by: tuple[str, ...] = ()
    # Each with whether it is descending.
    sort_by: tuple[tuple[str, bool], ...] = ()
    # Equal for the arrays whose partitions belong on the same nodes. See maintenance/colocation.py.
    colocation_id: str = ""


class Version(Struct, frozen=True, kw_only=True):
    """One immutable state of an array. Repair changes `shards` but never the rows."""

    array: str
    # Compaction publishes the same rows and shard boundaries as ID+SUFFIX. Users see only ID.
    id: str
    # The output of shardwire.model.schema.serialize_schema.
    schema: bytes
    replicas: int
    shards: tuple[Shard, ...]
    # The transfer whose pinned source snapshot still serves as the second copy.
    pending_transfer: str | None = None
    # The row count of each shard that a pending transfer published. If it then loses a receiver,
    # it splits that shard over other nodes. Empty for versions whose shards cannot split. A
    # partitioned version keeps it up to date, because those shards are its partitions.
    published_row_counts: tuple[int, ...] = ()
    # The encoded PullRecord of the pull that created the array. Local changes keep it.
    pull: bytes = b""
    # KeySet.digest of that pull's keys, which the cluster keeps for refreshes.
    key_digest: str | None = None
    # See records.get_namespace. Releases up to 0.6.0 set it only in a rename.
    namespace: str = ""
    ordering: Ordering = Ordering()

    def list_published_shards(self) -> list[slice]:
        """Return the slice of `shards` behind each shard index that users see."""
        slices, stop = [], 0
        for row_count in self.published_row_counts or [shard.row_count for shard in self.shards]:
            start, stop = stop, stop + 1
            while (row_count := row_count - self.shards[stop - 1].row_count) > 0:
                stop += 1
            slices.append(slice(start, stop))
        return slices


def list_holders(shards: Iterable[Shard]) -> set[int]:
    return set[int]().union(*(each.extent_holders + each.list_manifest_nodes() for each in shards))
