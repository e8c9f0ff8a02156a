"""Adds the rows of a batch of appends to a version."""

from collections.abc import Sequence

from msgspec.structs import replace

from shardwire.arrays import layout
from shardwire.arrays.assembly import assemble_shards, choose_shard_limits
from shardwire.arrays.categories import merge_appended_categories
from shardwire.arrays.commit_queue import Change
from shardwire.arrays.compatibility import get_plain_form, match_columns, match_staged_columns
from shardwire.arrays.messages import AppendRowsRequest, InlineRows, MutationRequest, WriteTicket
from shardwire.arrays.mutations import build_node_ticket
from shardwire.arrays.placement import is_writable
from shardwire.arrays.range_index import check_labels_are_columns
from shardwire.cluster.placement import resolve_write_members
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, InvalidRequestError, OverloadedError
from shardwire.model.metadata import Shard, Version
from shardwire.model.schema import deserialize_schema, serialize_schema


class StagedAppend(MutationRequest, frozen=True):
    ticket: WriteTicket
    shards: tuple[Shard, ...]
    # Membership.revision from before the holders of `shards` were confirmed.
    member_revision: int
    # The schema of the blocks of `shards`: that of `ticket`, or one to which they were matched.
    block_schema: bytes


class UnmatchedColumnsError(InvalidRequestError):
    """The staged rows fit `version`, once their blocks have its columns in its order."""

    def __init__(self, version: Version) -> None:
        super().__init__(f"the staged rows lack columns of array {version.array!r}")
        self.version = version


class MissingReplicasError(InvalidRequestError):
    """The array was replaced during the append, and now has more replicas than the staged rows."""

    def __init__(self, version: Version) -> None:
        super().__init__(f"the staged rows lack replicas of array {version.array!r}")
        self.replicas = version.replicas


def check_append(current: Version, schema: bytes, replicas: int | None) -> list[int | None]:
    """Return the index in `schema` of each of the array's columns, or None if it has none."""
    origin = f"array {current.array!r}"
    # Saves the upload. The commit queue checks again.
    check_labels_are_columns(current, "an append")
    if replicas not in (None, current.replicas):
        raise InvalidRequestError(
            f"cannot append with {replicas=}: {origin} has {current.replicas}"
        )
    return match_columns(deserialize_schema(current.schema), deserialize_schema(schema), origin)


def _check_staged_append(current: Version, append: StagedAppend) -> None:
    if append.ticket.replicas < current.replicas:
        raise MissingReplicasError(current)
    if append.ticket.schema == append.block_schema == current.schema:
        return
    expected, stored = map(deserialize_schema, (current.schema, append.block_schema))
    match_staged_columns(expected, deserialize_schema(append.ticket.schema))
    types, stored_types = (list(map(get_plain_form, each.types)) for each in (expected, stored))
    if (expected.names, types) != (stored.names, stored_types):
        raise UnmatchedColumnsError(current)


def _match_inline_rows(current: Version, request: AppendRowsRequest) -> InlineRows:
    sources, blocks = check_append(current, request.schema, request.replicas), request.rows.blocks
    if len(blocks) != (expected_count := len(sources) - sources.count(None)):
        raise InvalidRequestError(f"the rows have {len(blocks)} blocks, expected {expected_count}")
    if not all(blocks):
        raise InvalidRequestError("the rows have an empty block")
    return replace(request.rows, blocks=[b"" if each is None else blocks[each] for each in sources])


def extend_schema(current: Version, added_schemas: Sequence[bytes]) -> Version:
    schema = original = deserialize_schema(current.schema)
    has_rows = any(shard.row_count for shard in current.shards)
    for added in dict.fromkeys(added_schemas):
        if added != current.schema:
            schema = merge_appended_categories(schema, deserialize_schema(added), has_rows)
    return current if schema is original else replace(current, schema=serialize_schema(schema))


def list_writable_nodes(context: ControlContext, replicas: int = 1) -> list[int]:
    members = resolve_write_members(context.membership.list_members(), replicas)
    if not (nodes := [member.node for member in members if is_writable(member)]):
        if not context.membership.is_started:
            raise OverloadedError(f"node {context.config.node} has not registered yet")
        raise DataUnavailableError("every node is down or draining")
    return nodes


def choose_append_owner(context: ControlContext, current: Version) -> int:
    membership, nodes = context.membership, list_writable_nodes(context)
    limits = choose_shard_limits(context, current.shards)
    owners = layout.order_append_owners(current.shards, nodes, limits)
    responsive = (node for node in owners if membership.is_responsive(node, context.rpc.suspects))
    return next(responsive, owners[0])


async def append_staged_shards(
    context: ControlContext, current: Version, appends: Sequence[StagedAppend]
) -> Change:
    for append in appends:
        _check_staged_append(current, append)
    row_counts = [sum(shard.row_count for shard in append.shards) for append in appends]
    current = extend_schema(current, [append.ticket.schema for append in appends])
    added = [shard for append in appends for shard in append.shards]
    ticket = build_node_ticket(context, current, appends[0].intent_id)
    shards = await assemble_shards(context, ticket, current.shards, added)
    return Change(
        shards, row_counts, min(append.member_revision for append in appends), current.schema
    )


async def append_inline_rows(
    context: ControlContext, current: Version, requests: Sequence[AppendRowsRequest]
) -> Change:
    """Have one worker store the rows of all `requests` as one extent."""
    rows = [_match_inline_rows(current, request) for request in requests]
    row_counts = [part.row_count for part in rows]
    current = extend_schema(current, [request.schema for request in requests])
    owner = choose_append_owner(context, current)
    added = Shard(owner, sum(row_counts), sum(part.logical_bytes for part in rows))
    ticket = build_node_ticket(context, current, requests[0].intent_id)
    return Change(
        await assemble_shards(context, ticket, current.shards, [added], rows),
        row_counts,
        schema=current.schema,
    )
