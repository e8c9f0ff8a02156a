"""The result of `Client.describe`."""

from dataclasses import dataclass
from datetime import UTC, datetime
from itertools import accumulate, starmap

import pyarrow as pa

from shardwire.arrays.messages import DescribedVersion
from shardwire.catalog.serialization import decode_record
from shardwire.client.dictionaries import hide_dictionaries
from shardwire.client.display import (
    Displayable,
    Section,
    Table,
    build_schema_table,
    format_bytes,
    format_losses,
)
from shardwire.model.column_spec import describe_columns
from shardwire.model.metadata import Ordering, get_original_id
from shardwire.model.schema import deserialize_schema, get_field_id
from shardwire.transfer.reuse.messages import PullRecord


@dataclass(frozen=True)
class ShardDescription:
    """Rows [start, stop) of an array, and the node that owns them."""

    node: int
    start: int
    stop: int
    logical_bytes: int
    stored_bytes: int


@dataclass(frozen=True)
class SourceDescription:
    """The last pull or refresh of an array."""

    cluster: str
    array: str
    version: str | None
    # The pull's `version` argument, which a refresh repeats.
    requested_version: str | None
    columns: list[str] | dict[str, str] | None
    where: str | None
    rows: range | None
    key_columns: list[str] | None
    sample: float | None
    seed: int
    limit: int | None
    pulled_at: datetime


@dataclass(frozen=True, repr=False)
class ArrayDescription(Displayable):
    name: str
    schema: pa.Schema
    version: str
    row_count: int
    logical_bytes: int
    # The size of one encoded copy.
    stored_bytes: int
    replicas: int
    shards: list[ShardDescription]
    # The rows with no copy left: each of their holders has answered that it lacks them.
    lost_ranges: list[range]
    # The rows whose remaining holders are unreachable, and may return with them.
    unavailable_ranges: list[range]
    # None unless the array was pulled.
    source: SourceDescription | None
    # Each is None unless a pull has arranged the rows so, and no change has undone that.
    partition_by: list[str] | None = None
    # A name is ascending, and (name, "descending") is not.
    sort_by: list[str | tuple[str, str]] | None = None

    def list_sections(self) -> list[Section]:
        lines = [
            f"{self.name}: {self.row_count:,} rows, {format_bytes(self.logical_bytes)} "
            f"({format_bytes(self.stored_bytes)} stored per copy), "
            f"replicas {self.replicas}, version {self.version}"
        ]
        if source := self.source:
            lines.append(
                f"Pulled from {source.array} on {source.cluster} "
                f"at {source.pulled_at:%Y-%m-%d %H:%M:%S} UTC"
            )
        if self.partition_by:
            lines.append(
                f"Partitioned by {', '.join(self.partition_by)} into {len(self.shards):,} shards"
            )
        if self.sort_by:
            keys = (key if isinstance(key, str) else " ".join(key) for key in self.sort_by)
            lines.append(f"Sorted by {', '.join(keys)}")
        counts = (sum(map(len, each)) for each in (self.lost_ranges, self.unavailable_ranges))
        lines += format_losses(*counts).splitlines()[1:]
        shards = [
            (shard.node, shard.start, shard.stop, format_bytes(shard.logical_bytes))
            for shard in self.shards
        ]
        return [
            *lines,
            build_schema_table(self.schema),
            Table(["NODE", "START", "STOP", "SIZE"], shards),
        ]


def _describe_source(pull: PullRecord) -> SourceDescription:
    spec, subset = pull.spec, pull.spec.subset
    return SourceDescription(
        cluster=spec.source_cluster,
        array=spec.source_array,
        version=pull.source_version and get_original_id(pull.source_version),
        requested_version=spec.version,
        columns=describe_columns(spec.columns),
        where=spec.where,
        rows=None if subset.rows is None else range(*subset.rows),
        key_columns=None if subset.keys is None else list(subset.keys.columns),
        sample=subset.sample,
        seed=subset.seed,
        limit=subset.limit,
        pulled_at=datetime.fromtimestamp(pull.statement_time, UTC),
    )


def describe_version(version: DescribedVersion) -> ArrayDescription:
    offsets = [0, *accumulate(shard.row_count for shard in version.shards)]
    schema, ordering = deserialize_schema(version.schema), version.ordering
    names = {get_field_id(field): field.name for field in schema if ordering != Ordering()}
    sort_by: list[str | tuple[str, str]] = [
        (names[field_id], "descending") if is_descending else names[field_id]
        for field_id, is_descending in ordering.sort_by
    ]
    return ArrayDescription(
        name=version.array,
        schema=hide_dictionaries(schema),
        version=get_original_id(version.id),
        row_count=offsets[-1],
        logical_bytes=sum(shard.logical_bytes for shard in version.shards),
        stored_bytes=sum(shard.stored_bytes for shard in version.shards),
        replicas=version.replicas,
        shards=[
            ShardDescription(
                version.shards[indices.start].node,
                offsets[indices.start],
                offsets[indices.stop],
                sum(shard.logical_bytes for shard in version.shards[indices]),
                sum(shard.stored_bytes for shard in version.shards[indices]),
            )
            for indices in version.list_published_shards()
        ],
        lost_ranges=list(starmap(range, version.lost_ranges)),
        unavailable_ranges=list(starmap(range, version.unavailable_ranges)),
        source=_describe_source(decode_record(version.pull, PullRecord)) if version.pull else None,
        partition_by=[names[field_id] for field_id in ordering.partition_by] or None,
        sort_by=sort_by or None,
    )
