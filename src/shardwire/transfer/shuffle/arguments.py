"""Checks `partition_by`, `partition_count`, `colocate_with` and `sort_by`, and resolves them."""

from typing import Protocol

from msgspec.structs import replace

from shardwire.arrays.access import authorize_array, load_current_version
from shardwire.arrays.ordering import get_partitioning
from shardwire.arrays.records import load_array
from shardwire.context import ControlContext
from shardwire.errors import InvalidRequestError
from shardwire.limits import MAX_PARTITION_COUNT, check_limit
from shardwire.model.schema import deserialize_schema
from shardwire.reordering import RowOrder, resolve_partition_by, resolve_sort_by
from shardwire.rpc.endpoint import Caller
from shardwire.transfer.messages import SliceSpec, SortBy
from shardwire.transfer.shuffle.colocation import fetch_partitioning, is_base_renamed_or_dropped
from shardwire.transfer.shuffle.messages import Partitioning

_PARTITIONS_PER_NODE = 4


class OrderArguments(Protocol):
    @property
    def partition_by(self) -> tuple[str, ...] | None: ...

    @property
    def sort_by(self) -> SortBy | None: ...


def choose_partition_count(node_count: int) -> int:
    return min(_PARTITIONS_PER_NODE * node_count, MAX_PARTITION_COUNT)


def check_order_arguments(arguments: OrderArguments) -> None:
    for name in ("partition_by", "sort_by"):
        if getattr(arguments, name) == ():
            raise InvalidRequestError(f"{name} must name at least one column")


def check_arguments(spec: SliceSpec) -> None:
    check_order_arguments(spec)
    for name in ("partition_count", "colocate_with"):
        if getattr(spec, name) is not None and spec.partition_by is None:
            raise InvalidRequestError(f"{name} needs partition_by")
    if spec.partition_count is not None:
        if spec.partition_count < 1:
            raise InvalidRequestError(f"partition_count={spec.partition_count} must be positive")
        check_limit("partition_count", spec.partition_count, MAX_PARTITION_COUNT)


def resolve_order(
    serialized_schema: bytes, request: OrderArguments, partition_count: int = 1
) -> RowOrder:
    """Raise InvalidRequestError unless the request's keys are usable columns of the schema."""
    schema, names, sort_by = (
        deserialize_schema(serialized_schema),
        request.partition_by,
        request.sort_by,
    )
    indices = resolve_partition_by(schema, names) if names else ()
    return RowOrder(indices, partition_count, resolve_sort_by(schema, sort_by) if sort_by else ())


async def resolve_partitioning(
    context: ControlContext, spec: SliceSpec, caller: Caller, is_refresh: bool = False
) -> Partitioning | None:
    if spec.partition_by is None:
        return Partitioning() if spec.sort_by else None
    name = spec.colocate_with
    if name is not None:
        await authorize_array(context, caller, "read", name)
    version = (await load_array(context.catalog, spec.name)).version if is_refresh else None
    if name and not (version and await is_base_renamed_or_dropped(context, version, name)):
        other = await load_current_version(context, caller, name)
        if (found := get_partitioning(other)) is None:
            raise InvalidRequestError(
                f"colocate_with={name!r} names an array that is not partitioned"
            )
        key_names, owners = found
        if len(key_names) != len(spec.partition_by):
            raise InvalidRequestError(
                f"partition_by has {len(spec.partition_by)} columns, but colocate_with={name!r} "
                f"is partitioned by {list(key_names)}"
            )
        if spec.partition_count not in (None, len(owners)):
            raise InvalidRequestError(
                f"partition_count={spec.partition_count}, but colocate_with={name!r} has "
                f"{len(owners)} partitions"
            )
        return await fetch_partitioning(context, other)
    # Other arrays may be colocated with the one that a refresh replaces.
    found = get_partitioning(version) if version else None
    if version and found and spec.partition_count in (None, len(found[1])):
        return replace(await fetch_partitioning(context, version), may_reassign=True)
    default_count = choose_partition_count(len(context.membership.list_members()))
    return Partitioning(spec.partition_count or default_count)
