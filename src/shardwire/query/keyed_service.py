"""The control endpoints of upserts and of deletes by key."""

from msgspec.structs import replace

from shardwire.arrays.access import authorize_array, build_not_found_error
from shardwire.arrays.appends import choose_append_owner
from shardwire.arrays.assembly import stage_inline_rows, verify_staged_shards
from shardwire.arrays.commit import check_version, load_commit_state, require_version
from shardwire.arrays.compatibility import select_fields
from shardwire.arrays.intents import build_aborted_error
from shardwire.arrays.messages import MAX_INLINE_BYTES, WritePlan, WriteTicket
from shardwire.arrays.mutations import build_node_ticket
from shardwire.arrays.records import load_array
from shardwire.arrays.write_service import add_categories, create_append_plan, verify_write_ticket
from shardwire.context import ControlContext
from shardwire.errors import ErrorReason, InvalidRequestError
from shardwire.expressions.subsets import resolve_key_columns
from shardwire.limits import MAX_KEY_COLUMN_COUNT, check_limit
from shardwire.model.metadata import Shard, Version
from shardwire.model.schema import deserialize_schema, serialize_schema, validate_schema
from shardwire.query import messages
from shardwire.query.keyed_plan import resolve_upsert_keys
from shardwire.rpc.endpoint import Caller
from shardwire.scan.key_format import check_key_limits


async def open_rows(
    context: ControlContext, request: messages.OpenRowsRequest, caller: Caller
) -> WritePlan:
    """Check what the commit checks again, which saves the upload."""
    await authorize_array(context, caller, "write", request.array)
    current = (await load_array(context.catalog, request.array)).version
    check_version(request.array, current, request.if_version)
    if current is None:
        raise await build_not_found_error(context, caller, request.array)
    schema = _select_row_schema(current, request.schema, request.on)
    # A full cluster can delete.
    return await create_append_plan(context, caller, current, schema, request.on is None)


def _select_row_schema(current: Version, row_schema: bytes, on: tuple[str, ...] | None) -> bytes:
    validate_schema(schema := deserialize_schema(row_schema))
    array_schema = deserialize_schema(current.schema)
    if on is None:
        check_limit("key column count", len(schema), MAX_KEY_COLUMN_COUNT)
        resolve_key_columns(schema, array_schema)
    else:
        schema = select_fields(array_schema, schema.names, f"array {current.array!r}")
        resolve_upsert_keys(schema, on)
    return serialize_schema(schema)


async def _stage_rows(
    context: ControlContext,
    request: messages.MutateRowsRequest,
    upload: messages.InlineUpload,
    is_delete: bool,
) -> tuple[WriteTicket, Shard]:
    check_limit("byte count of inline blocks", sum(map(len, upload.rows.blocks)), MAX_INLINE_BYTES)
    state, states = await load_commit_state(context, request)
    if not states.open_revisions:
        # The caller's abort returns the receipt, if there is one.
        raise build_aborted_error(request.array)
    check_version(request.array, state.version, request.if_version)
    current = require_version(request.array, state.version)
    schema = _select_row_schema(current, upload.schema, None if is_delete else request.on)
    if schema != upload.schema:
        raise InvalidRequestError(
            f"array {request.array!r} no longer has the schema of the inline rows",
            reason=ErrorReason.STALE_SCHEMA,
        )
    ticket = build_node_ticket(context, current, request.intent_id)
    ticket = add_categories(replace(ticket, schema=schema, uses_headroom=is_delete), request.schema)
    owner = choose_append_owner(context, current)
    return ticket, await stage_inline_rows(context, ticket, owner, upload.rows)


async def build_keyed_mutation(
    context: ControlContext, request: messages.MutateRowsRequest, is_delete: bool
) -> messages.Mutation:
    if request.inline is not None:
        ticket, shard = await _stage_rows(context, request, request.inline, is_delete)
    elif request.staged is None:
        raise InvalidRequestError("the request needs `staged` or `inline` rows")
    else:
        ticket = verify_write_ticket(context, request, request.ticket, request.schema)
        if ticket.mode != "append" or ticket.uses_headroom != is_delete:
            raise InvalidRequestError("the ticket belongs to another kind of change")
        staged = [request.staged]
        [shard] = await verify_staged_shards(context, ticket, staged, checks_holders=False)
    on = tuple(deserialize_schema(ticket.schema).names) if is_delete else request.on
    check_key_limits(shard.row_count, len(on), shard.logical_bytes)
    rows = messages.StagedRows(ticket.schema, shard, on)
    if is_delete:
        return messages.Mutation(request.where, None, rows=rows)
    if request.where is not None:
        raise InvalidRequestError("an upsert takes no filter")
    return messages.Mutation(None, (), rows=rows)
