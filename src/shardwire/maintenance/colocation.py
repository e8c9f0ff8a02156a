"""Finds the node on which each partition belongs.

The current versions with one `Ordering.colocation_id` and partition count form a group. A partition
belongs on the usable node that has most bytes of its whole copies in the group. So faults may leave
a pull, a repair or a restore with other owners, and repair then moves the smaller ones.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from shardwire.arrays.ordering import get_colocation_id
from shardwire.cluster.placement import choose_partition_node
from shardwire.maintenance.snapshot import CatalogSnapshot, VersionRecord
from shardwire.model.metadata import Shard, Version


def _get_group_key(version: Version) -> tuple[str, int]:
    partition_count = len(version.published_row_counts or version.shards)
    return get_colocation_id(version), partition_count


def _choose_owners(records: Sequence[VersionRecord], nodes: Collection[int]) -> Sequence[int]:
    owners = records[0].partition_owners
    if all(each.partition_owners == owners for each in records) and {*owners}.issubset(nodes):
        return owners
    sizes = [Counter[int]() for _ in owners]
    for record in records:
        version = record.version
        for index, indices in enumerate(version.list_published_shards()):
            for shard in version.shards[indices]:
                # Only rebalancing moves an only copy, so the other arrays follow it.
                factor = 1 << 40 if version.replicas == 1 else 1
                sizes[index][shard.node] += 0 if shard.lacks_owner else factor * shard.stored_bytes
    return [
        choose_partition_node(index, nodes, sorted(each, key=lambda node: (-each[node], node)))
        for index, each in enumerate(sizes)
    ]


def list_fixed_shards(versions: Sequence[Version]) -> set[Shard]:
    """Return the only copies that rebalancing must not move, because more bytes would follow."""

    def count_bytes(version: Version) -> int:
        return sum(shard.stored_bytes for shard in version.shards)

    partitioned = [version for version in versions if version.ordering.partition_by]
    replicated_bytes = Counter[tuple[str, int]]()
    for version in partitioned:
        if version.replicas > 1:
            replicated_bytes[_get_group_key(version)] += count_bytes(version)
    return {
        shard
        for version in partitioned
        if version.replicas == 1
        and count_bytes(version) < replicated_bytes[_get_group_key(version)]
        for shard in version.shards
    }


class Colocation:
    def __init__(self, snapshot: CatalogSnapshot, usable_nodes: frozenset[int]) -> None:
        """`snapshot` must have the index group PARTITIONED."""
        self._usable_nodes = usable_nodes
        groups = defaultdict[tuple[str, int], list[VersionRecord]](list)
        for key, record in snapshot.records.items():
            if record.partition_owners and key not in snapshot.retired_keys and usable_nodes:
                groups[_get_group_key(record.version)].append(record)
        self._current_records = {record for group in groups.values() for record in group}
        self._owners = {key: _choose_owners(group, usable_nodes) for key, group in groups.items()}

    def get_owners(self, version: Version) -> Sequence[int]:
        """Return each partition's node, or nothing if the group has no current version."""
        return self._owners.get(_get_group_key(version), ())

    def list_misplaced_shards(self, record: VersionRecord) -> dict[int, int]:
        """Return, by shard index, the node to which repair can move a current version's shard."""
        version = record.version
        if record not in self._current_records:
            return {}
        owners = self.get_owners(version)
        if owners == record.partition_owners and record.has_whole_partitions:
            return {}
        return {
            index: owner
            for owner, indices in zip(owners, version.list_published_shards(), strict=True)
            for index, shard in enumerate(version.shards[indices], indices.start)
            if (shard.node != owner or shard.lacks_owner) and self._is_movable(shard, version)
        }

    def _is_movable(self, shard: Shard, version: Version) -> bool:
        return version.replicas > 1 or not shard.row_count or shard.node not in self._usable_nodes

    def move_empty_shards(self, record: VersionRecord) -> Version:
        """Return the version with its empty partitions on their nodes."""
        shards = list(record.version.shards)
        for index, owner in self.list_misplaced_shards(record).items():
            if shards[index].manifest_id is None:
                shards[index] = Shard(owner)
        return replace(record.version, shards=tuple(shards))
