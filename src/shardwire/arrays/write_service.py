"""Control endpoints that open, renew, abort and commit writes and drops."""

from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from shardwire.arrays import intents, layout, messages, records
from shardwire.arrays.access import authorize_array, load_current_version
from shardwire.arrays.appends import (
    MissingReplicasError,
    StagedAppend,
    UnmatchedColumnsError,
    append_inline_rows,
    append_staged_shards,
    check_append,
    list_writable_nodes,
)
from shardwire.arrays.assembly import (
    add_staged_copies,
    assemble_shards,
    choose_shard_limits,
    verify_staged_shards,
)
from shardwire.arrays.categories import start_recording_columns
from shardwire.arrays.commit import Successor, check_version, publish_successor, require_version
from shardwire.arrays.commit_queue import get_commit_queue
from shardwire.arrays.compatibility import select_fields
from shardwire.arrays.leases import get_lease
from shardwire.arrays.messages import ArrayRequest, MutationRequest, Receipt, WriteTicket
from shardwire.arrays.mutations import build_node_ticket, summarize_pins
from shardwire.arrays.pins import PIN_PREFIX
from shardwire.arrays.placement import resolve_replicas
from shardwire.arrays.records import build_namespace
from shardwire.context import ControlContext
from shardwire.errors import (
    ArrayExistsError,
    InvalidRequestError,
    PermissionDeniedError,
)
from shardwire.limits import MAX_LEASED_RECORDS_PER_USER, check_limit
from shardwire.model.metadata import Ordering, Version, generate_id
from shardwire.model.schema import deserialize_schema, serialize_schema, validate_schema
from shardwire.rpc.control_server import current_call
from shardwire.rpc.endpoint import Caller

_MIN_APPENDED_SHARD_BYTES = 512 << 10

# Returns the append with the columns of the version. That is a mutation of its staged shards.
MatchColumns = Callable[[ControlContext, StagedAppend, Version], Awaitable[StagedAppend]]


class WriteService:
    def __init__(self, context: ControlContext, match_columns: MatchColumns) -> None:
        self._context = context
        self._match_columns = match_columns
        self._queue = get_commit_queue(context)
        # The queue batches the requests that have the same function.
        self._append_staged_shards = partial(append_staged_shards, context)
        self._append_inline_rows = partial(append_inline_rows, context)

    async def open_intent(
        self, request: messages.OpenIntentRequest, caller: Caller
    ) -> MutationRequest:
        await authorize_array(self._context, caller, "write", request.array)
        return await intents.create_intent(self._context.catalog, request.array, request.is_chained)

    async def open_write(
        self, request: messages.OpenWriteRequest, caller: Caller
    ) -> messages.WritePlan:
        context, array = self._context, request.array
        await authorize_array(context, caller, "write", array)
        if request.if_version is not None:
            if request.mode == "create":
                raise InvalidRequestError("if_version needs mode 'replace' or 'append'")
            # Saves the upload. The commit checks again.
            state = await records.load_array(context.catalog, array)
            check_version(array, state.version, request.if_version)
        schema = request.schema or b""
        if request.schema is not None or request.mode != "append":
            validate_schema(deserialize_schema(schema))
        if request.mode == "append":
            current = await load_current_version(context, caller, array)
            sources = check_append(current, schema or current.schema, request.replicas)
            if sources == list(range(len(sources))):
                schema = current.schema
            else:
                # The rows are staged with their own columns, and the commit matches them.
                array_schema, names = (
                    deserialize_schema(current.schema),
                    deserialize_schema(schema).names,
                )
                schema = serialize_schema(select_fields(array_schema, names, f"array {array!r}"))
            return await create_append_plan(context, caller, current, schema)
        # A new array gets a shard on a node that has only just joined or returned.
        await context.membership.refresh()
        owners = list_writable_nodes(context)
        replicas = resolve_replicas(context.membership.list_members(), request.replicas)
        if request.mode == "create" and await context.catalog.get(records.get_array_key(array)):
            raise _build_exists_error(array)
        ticket = WriteTicket(
            intent_id="",
            holder=caller.name,
            array=array,
            mode=request.mode,
            schema=schema,
            replicas=replicas,
        )
        return await _create_plan(context, caller, ticket, owners, context.config.min_shard_bytes)

    async def renew_intent(self, request: MutationRequest, caller: Caller) -> messages.MemberList:
        await authorize_array(self._context, caller, "write", request.array, request.intent_id)
        states = await intents.load_intents(
            self._context.catalog, request.array, [request.intent_id]
        )
        if not states.open_revisions:
            raise intents.build_aborted_error(request.array)
        get_lease(self._context).renew_record(records.get_intent_key(request.intent_id))
        return messages.MemberList(self._context.membership.list_members())

    async def renew_lease(
        self, request: messages.RenewLeaseRequest, caller: Caller
    ) -> messages.MemberList:
        """Skip the records whose grant was revoked, so that they expire and the others do not."""
        # A client that has just passed its limit must still renew its earlier handles.
        handle_count = len(request.intents) + len(request.pins)
        check_limit("handle count of a lease", handle_count, 2 * MAX_LEASED_RECORDS_PER_USER)
        is_allowed = partial(self._context.authorizer.is_allowed, caller)
        keys = [
            records.get_intent_key(intent.intent_id)
            for intent in request.intents
            if await is_allowed("write", intent.array, intent.intent_id)
        ] + [
            PIN_PREFIX + pin.get_pin_id(caller.name)
            for pin in request.pins
            if await is_allowed("read", pin.array, pin.version_id)
        ]
        connection = current_call.get().connection
        lease = get_lease(self._context)
        lease.renew_client_lease(caller.name, request.lease_id, keys, lambda: connection.is_open)
        if keys:
            await lease.confirm_client_lease(caller.name, request.lease_id)
        return messages.MemberList(self._context.membership.list_members())

    async def abort_intent(
        self, request: MutationRequest, caller: Caller
    ) -> messages.AbortResponse:
        await authorize_array(self._context, caller, "write", request.array)
        receipt = await intents.abort_intent(self._context.catalog, request)
        return messages.AbortResponse(receipt)

    async def summarize_pins(self, request: ArrayRequest, caller: Caller) -> messages.PinSummary:
        await authorize_array(self._context, caller, "write", request.array)
        return messages.PinSummary(await summarize_pins(self._context, caller))

    async def commit_write(self, request: messages.CommitWriteRequest) -> Receipt:
        context = self._context
        ticket = verify_write_ticket(context, request, request.ticket, request.schema)
        if ticket.uses_headroom:
            raise InvalidRequestError("the write ticket belongs to a delete")
        member_revision = context.membership.revision
        staged = await verify_staged_shards(context, ticket, request.shards)
        if ticket.mode == "append":
            append = StagedAppend(
                ticket.array, ticket.intent_id, ticket, staged, member_revision, ticket.schema
            )
            append = replace(
                append, if_version=request.if_version, authorization=request.authorization
            )
            return await self._commit_append(append)

        def build_successor(current: Version | None) -> Successor:
            if current is not None and ticket.mode == "create":
                raise _build_exists_error(ticket.array)
            row_count = sum(shard.row_count for shard in staged)
            return Successor(version, {request.intent_id: row_count}, member_revision)

        ordering = _verify_ordering(context, request)
        has_distinct_owners = len({shard.node for shard in staged}) == len(staged)
        version = Version(
            array=ticket.array,
            id=(version_id := generate_id()),
            namespace=build_namespace(ticket.array, version_id),
            schema=start_recording_columns(ticket.schema),
            replicas=ticket.replicas,
            ordering=ordering,
            shards=staged
            if has_distinct_owners or ordering.partition_by
            else await assemble_shards(context, ticket, (), staged),
        )
        return await publish_successor(context, request, build_successor)

    async def _commit_append(self, staged: StagedAppend) -> Receipt:
        append = staged
        while True:
            try:
                return await self._queue.commit_change(append, self._append_staged_shards)
            except UnmatchedColumnsError as error:
                append = await self._match_columns(self._context, staged, error.version)
            except MissingReplicasError as error:
                ticket = replace(staged.ticket, replicas=error.replicas)
                shards = await add_staged_copies(self._context, ticket, staged.shards)
                append = staged = replace(staged, ticket=ticket, shards=shards)

    async def append_rows(self, request: messages.AppendRowsRequest) -> Receipt:
        block_bytes = sum(map(len, request.rows.blocks))
        check_limit("byte count of inline blocks", block_bytes, messages.MAX_INLINE_BYTES)
        return await self._queue.commit_change(request, self._append_inline_rows)

    async def drop_array(self, request: MutationRequest) -> Receipt:
        def build_successor(current: Version | None) -> Successor:
            shards = require_version(request.array, current).shards
            return Successor(None, {request.intent_id: sum(shard.row_count for shard in shards)})

        return await publish_successor(self._context, request, build_successor)


async def create_append_plan(
    context: ControlContext,
    caller: Caller,
    current: Version,
    schema: bytes,
    uses_headroom: bool = False,
) -> messages.WritePlan:
    """Open an intent under which `caller` can stage rows with `schema`, to change `current`."""
    limits = choose_shard_limits(context, current.shards)
    owners = layout.order_append_owners(current.shards, list_writable_nodes(context), limits)
    ticket = build_node_ticket(context, current, "")
    ticket = replace(ticket, holder=caller.name, schema=schema, uses_headroom=uses_headroom)
    min_shard_bytes = max(limits.growth_bytes, _MIN_APPENDED_SHARD_BYTES)
    return await _create_plan(context, caller, ticket, owners, min_shard_bytes)


async def _create_plan(
    context: ControlContext,
    caller: Caller,
    ticket: WriteTicket,
    owners: list[int],
    min_shard_bytes: int,
) -> messages.WritePlan:
    """Open an intent for `ticket`, which has none yet."""
    members = context.membership.list_members()
    intent = await intents.create_intent(context.catalog, ticket.array)
    return messages.WritePlan(
        intent=intent,
        mode=ticket.mode,
        ticket=context.signer.sign(replace(ticket, intent_id=intent.intent_id)),
        schema=ticket.schema,
        replicas=ticket.replicas,
        members=members,
        owners=owners,
        min_shard_bytes=min_shard_bytes,
        memory_bytes=context.config.memory_bytes,
        delegated_token=context.authorizer.delegate_access(
            caller, "write", ticket.array, intent.intent_id
        ),
    )


def verify_write_ticket(
    context: ControlContext, request: MutationRequest, signed: bytes, schema: bytes | None
) -> WriteTicket:
    """Return the ticket, with `schema` if the rows have added categories to its metadata."""
    ticket = context.signer.verify(signed, WriteTicket)
    if (ticket.array, ticket.intent_id) != (request.array, request.intent_id):
        raise PermissionDeniedError("the write ticket belongs to another write")
    return add_categories(ticket, schema)


def add_categories(ticket: WriteTicket, schema: bytes | None) -> WriteTicket:
    if schema is None or schema == ticket.schema:
        return ticket
    validate_schema(deserialize_schema(schema))
    if deserialize_schema(schema) != deserialize_schema(ticket.schema):
        raise InvalidRequestError("a commit may change only the metadata of its schema")
    return replace(ticket, schema=schema)


def _verify_ordering(context: ControlContext, request: messages.CommitWriteRequest) -> Ordering:
    if request.ordering is None:
        return Ordering()
    proof = context.signer.verify(request.ordering, messages.OrderingProof)
    if proof.intent_id != request.intent_id:
        raise PermissionDeniedError("the ordering belongs to another write")
    colocation_id = request.intent_id if proof.ordering.partition_by else ""
    return replace(proof.ordering, colocation_id=colocation_id)


def _build_exists_error(array: str) -> ArrayExistsError:
    return ArrayExistsError(f"array {array!r} already exists; use mode 'replace' or 'append'")
