"""Data-port handlers that store, move and merge the extents of open writes."""

import hashlib
from collections.abc import Callable, Sequence
from contextlib import ExitStack
from functools import partial

import msgspec
from msgspec.structs import replace

from shardwire.arrays import layout, messages
from shardwire.arrays.background_memory import allocate_in_background
from shardwire.arrays.messages import ExtentProof, StagedExtent, StagedShard, WriteTicket
from shardwire.arrays.received_blocks import (
    check_user_values,
    split_payload,
    validate_inline_rows,
    verify_checksums,
)
from shardwire.arrays.upload import Uploader, build_put_request
from shardwire.bulk.channel import Callback
from shardwire.cluster.link_guard import guard_calls
from shardwire.context import WorkerContext
from shardwire.encoding import (
    Block,
    BlockTable,
    gather_blocks,
    get_logical_bytes,
    list_blocks,
    validate_blocks,
)
from shardwire.errors import (
    CorruptDataError,
    DataUnavailableError,
    InvalidRequestError,
    PermissionDeniedError,
)
from shardwire.manifest.bounds import measure_block_bounds
from shardwire.manifest.lineage import assign_lineage
from shardwire.manifest.storage import load_manifest, save_manifest
from shardwire.manifest.table import build_manifest
from shardwire.model.metadata import Extent, Shard
from shardwire.model.schema import deserialize_schema
from shardwire.rpc.data_client import CallHandle
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Caller, Empty
from shardwire.rpc.request_payloads import PayloadSource
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.system.checksum import compute_checksum

_TEMPORARY_METADATA = b"temporary"
_MOVE_TIMEOUT_SECONDS = 30.0
# The array's other writers wait for an inline upload.
_INLINE_TIMEOUT_SECONDS = 4.0

_Allocate = Callable[[], BlockTable]


class ExtentWriter:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context

    def put_extent(self, request: messages.PutExtentRequest, call: DataCall) -> StagedExtent:
        ticket = verify_ticket(self._context, request.ticket, call.caller)
        schema, sizes = deserialize_schema(ticket.schema), request.block_sizes
        if len(sizes) != len(schema) or not 1 <= request.row_count <= layout.MAX_EXTENT_ROWS:
            raise InvalidRequestError(
                f"an extent needs {len(schema)} blocks and 1 to {layout.MAX_EXTENT_ROWS} rows, "
                f"got {len(sizes)} blocks and row_count={request.row_count}"
            )
        return _store_extent(
            self._context, ticket, request, partial(self._receive_extent, ticket, request, call)
        )

    def _receive_extent(
        self,
        ticket: WriteTicket,
        request: messages.PutExtentRequest,
        call: DataCall,
        allocate: _Allocate,
    ) -> Extent:
        def allocate_if_allowed() -> BlockTable:
            # The payload may have taken long to arrive.
            self.authorize_payload(request, call.caller)
            if call.is_abandoned():
                raise DataUnavailableError("the writer has disconnected")
            return allocate()

        def read_payload(source: PayloadSource, charge_bytes: Callable[[int], None]) -> Extent:
            bulk = self._context.bulk.select_for(source.size)
            arguments = (ticket, request, is_from_user, Callback(allocate_if_allowed), source)
            receive_blocks = partial(_receive_blocks, *arguments, Callback(charge_bytes))
            return receive_blocks() if bulk is None else bulk.run(receive_blocks)

        assert call.unread_payload is not None
        is_from_user = call.caller.kind is Access.USER
        return call.unread_payload.run_reader(read_payload)

    def move_extent(self, request: messages.MoveExtentRequest, call: DataCall) -> StagedExtent:
        ticket = verify_ticket(self._context, request.ticket, call.caller)
        # The copy that a drain makes has the intent, but not the metadata.
        found = self._context.store.describe_objects([request.extent_id])
        if not any(info.intent_id == ticket.intent_id for info in found):
            raise DataUnavailableError(f"node {self._context.config.node} has lost a staged extent")
        blocks = self._open_blocks(request.extent_id, call.resources)
        return create_uploader(self._context, ticket, _MOVE_TIMEOUT_SECONDS).upload_extent(
            blocks, request.owner, request.extent_index, request.extent_count
        )

    def discard_extent(self, request: messages.DiscardExtentRequest, call: DataCall) -> Empty:
        ticket = verify_ticket(self._context, request.ticket, call.caller)
        if self._is_temporary(ticket, request.extent_id):
            self._context.store.free([request.extent_id], ticket.intent_id)
        return Empty()

    def save_shard(self, request: messages.SaveShardRequest, call: DataCall) -> StagedShard:
        context = self._context
        ticket = verify_ticket(self._context, request.ticket, call.caller)
        context.rpc.suspects.add_reported(request.suspects, context.directory.iterate_addresses())
        if compute_checksum(call.payload) != request.checksum:
            raise CorruptDataError("the list of extent proofs failed its checksum in transit")
        try:
            signed_proofs = msgspec.msgpack.decode(call.payload, type=list[list[bytes]])
        except msgspec.DecodeError as error:
            raise InvalidRequestError(f"the list of extent proofs is malformed: {error}") from None
        # The owner may have been drained and removed since the write began.
        owner = (
            request.owner if context.directory.get_member(request.owner) else context.config.node
        )
        proofs = [[context.signer.verify(p, ExtentProof) for p in ps] for ps in signed_proofs]
        with guard_calls(context, ticket.replicas) as handle:
            return save_staged_shard(context, ticket, owner, proofs, handle)

    def check_store(self, request: messages.CheckStoreRequest, call: DataCall) -> Empty:
        store = self._context.store
        has_manifests = all(map(store.contains, request.manifest_ids))
        if not has_manifests or set(request.incarnations) - {store.incarnation}:
            raise DataUnavailableError(f"node {self._context.config.node} has lost staged data")
        return Empty()

    def merge_shards(self, request: messages.MergeShardsRequest, call: DataCall) -> Shard:
        context = self._context
        ticket = verify_ticket(self._context, request.ticket, call.caller)
        context.rpc.suspects.add_reported(request.suspects, context.directory.iterate_addresses())
        parts: list[Sequence[Extent]] = [load_manifest(context, shard) for shard in request.shards]
        for index, shard in enumerate(request.shards):
            if request.moves_rows and shard.node != request.owner:
                parts[index] = [
                    replace(e, is_misplaced=request.owner not in e.holders) for e in parts[index]
                ]
        if request.rows:
            blocks = _gather_inline_rows(request.rows, ticket)
            index = layout.get_inline_extent_index(request.shards)
            uploader = create_uploader(context, ticket, _INLINE_TIMEOUT_SECONDS)
            staged = uploader.upload_extent(blocks, request.owner, index, skips_full_nodes=True)
            parts.append([staged.extent])
        if request.appended_run:
            parts = assign_lineage(parts, *request.appended_run)
        manifest = build_manifest(*parts)
        return save_manifest(context, ticket.intent_id, request.owner, manifest, ticket.replicas)

    def extend_shard(
        self, request: messages.ExtendShardRequest, call: DataCall
    ) -> messages.ExtendedShard:
        context, shard, node = self._context, request.shard, self._context.config.node
        ticket = verify_ticket(context, request.ticket, call.caller)
        blocks = _gather_inline_rows(request.rows, ticket)
        put = build_put_request(request.ticket, blocks, request.nonce)
        if node in request.extent_holders:
            extent = _store_local_extent(context, ticket, put, blocks).extent
        else:
            extent = _describe_extent(ticket, put, blocks, ())
        if node not in shard.manifest_holders:
            return messages.ExtendedShard(extent.id, None)
        added = [replace(extent, holders=request.extent_holders)]
        parts = assign_lineage([load_manifest(context, shard), added], *request.appended_run)
        extended = save_manifest(
            context,
            ticket.intent_id,
            shard.node,
            build_manifest(*parts),
            ticket.replicas,
            planned_holders=shard.manifest_holders,
        )
        return messages.ExtendedShard(extent.id, extended)

    def authorize_payload(
        self, request: messages.PutExtentRequest | messages.SaveShardRequest, caller: Caller
    ) -> None:
        verify_ticket(self._context, request.ticket, caller)

    def _is_temporary(self, ticket: WriteTicket, extent_id: str) -> bool:
        found = self._context.store.describe_objects([extent_id])
        expected = (ticket.intent_id, _TEMPORARY_METADATA)
        return any((info.intent_id, info.metadata) == expected for info in found)

    def _open_blocks(self, extent_id: str, resources: ExitStack) -> list[Block]:
        stored = resources.enter_context(self._context.store.open(extent_id))
        return [stored.get_block(index) for index in range(stored.block_count)]


def verify_ticket(context: WorkerContext, signed_ticket: bytes, caller: Caller) -> WriteTicket:
    ticket = context.signer.verify(signed_ticket, WriteTicket)
    if caller.kind is not Access.NODE and caller.name != ticket.holder:
        raise PermissionDeniedError(f"the write ticket was not issued to {caller.name!r}")
    if caller.kind is Access.USER:
        context.authorizer.require_user_grant(caller, "write", ticket.array, ticket.intent_id)
    return ticket


def save_staged_shard(
    context: WorkerContext,
    ticket: WriteTicket,
    owner: int,
    proofs: Sequence[Sequence[ExtentProof]],
    handle: CallHandle | None = None,
) -> StagedShard:
    """`proofs` has the copies of each extent."""
    extents = [_combine_proofs(ticket, copies) for copies in proofs]
    if len({extent.id for extent in extents}) < len(extents):
        raise InvalidRequestError("a shard lists the same extent more than once")
    shard = save_manifest(context, ticket.intent_id, owner, extents, ticket.replicas, handle=handle)
    incarnations = {(p.extent.holders[0], p.incarnation) for copies in proofs for p in copies}
    proof = messages.ShardProof(ticket.intent_id, shard, sorted(incarnations))
    return StagedShard(owner, context.signer.sign(proof))


def create_uploader(context: WorkerContext, ticket: WriteTicket, timeout: float) -> Uploader:
    members, signed_ticket = context.directory.list_members(), context.signer.sign(ticket)
    local_stores = {context.config.node: partial(_store_local_extent, context, ticket)}
    return Uploader(context.rpc, members, signed_ticket, ticket.replicas, timeout, local_stores)


def _store_local_extent(
    context: WorkerContext,
    ticket: WriteTicket,
    request: messages.PutExtentRequest,
    blocks: Sequence[Block],
) -> StagedExtent:
    return _store_extent(
        context, ticket, request, partial(_write_blocks, ticket, request, False, blocks)
    )


def _store_extent(
    context: WorkerContext,
    ticket: WriteTicket,
    request: messages.PutExtentRequest,
    write_blocks: Callable[[_Allocate], Extent],
) -> StagedExtent:
    with LazyAllocation(context.store, ticket.intent_id, ticket.uses_headroom) as target:

        def allocate_table() -> BlockTable:
            _refuse_if_draining(context)
            if ticket.is_background:
                return allocate_in_background(context, ticket, target, request.block_sizes)
            return target.allocate_table(request.block_sizes)

        extent = replace(write_blocks(allocate_table), holders=(context.config.node,))
        metadata = _TEMPORARY_METADATA if request.is_temporary else b""
        context.store.seal(target.allocation, extent.id, request.checksums, metadata)
    # A drain that began meanwhile may have listed the store without this extent.
    _refuse_if_draining(context)
    proof = ExtentProof(ticket.intent_id, extent, context.store.incarnation, request.is_temporary)
    usage = context.store.get_usage()
    load = usage.used_bytes + usage.reserved_bytes, usage.budget_bytes - usage.headroom_bytes
    return StagedExtent(extent, [context.signer.sign(proof)], load)


def _receive_blocks(
    ticket: WriteTicket,
    request: messages.PutExtentRequest,
    is_from_user: bool,
    allocate: _Allocate,
    source: PayloadSource,
    charge_bytes: Callable[[int], None],
) -> Extent:
    blocks = split_payload(source.receive_bytes(charge_bytes), request.block_sizes)
    return _write_blocks(ticket, request, is_from_user, blocks, allocate)


def _write_blocks(
    ticket: WriteTicket,
    request: messages.PutExtentRequest,
    is_from_user: bool,
    blocks: Sequence[Block],
    allocate: _Allocate,
) -> Extent:
    """Return an extent without holders. This can run in a bulk process."""
    # Validation copies each block. Until it is written, the allocation's memory covers that.
    schema, table = deserialize_schema(ticket.schema), allocate()
    # The private blocks decide the bounds. The checksums expose a later change in the store.
    verify_checksums(blocks, request.checksums)
    validate_blocks(blocks, request.row_count, schema)
    if is_from_user:
        check_user_values(blocks, schema)
    for target, block in zip(list_blocks(table, 0), blocks, strict=True):
        target[:] = block
    return _describe_extent(ticket, request, blocks, ())


def _describe_extent(
    ticket: WriteTicket,
    request: messages.PutExtentRequest,
    blocks: Sequence[Block],
    holders: tuple[int, ...],
) -> Extent:
    # The client cannot choose the ID, so it cannot address another write's objects.
    identity = (ticket.intent_id, request.nonce, request.checksums, request.is_temporary)
    extent_id = hashlib.sha256(msgspec.msgpack.encode(identity)).hexdigest()[:32]
    sizes = sum(map(get_logical_bytes, blocks)), sum(request.block_sizes)
    return Extent(extent_id, request.row_count, *sizes, holders, measure_block_bounds(blocks))


def _gather_inline_rows(rows: Sequence[messages.InlineRows], ticket: WriteTicket) -> list[Block]:
    pieces = [validate_inline_rows(each, ticket) for each in rows]
    return gather_blocks([(piece, None) for piece in pieces]) if len(pieces) > 1 else pieces[0]


def _refuse_if_draining(context: WorkerContext) -> None:
    if (member := context.directory.get_member(context.config.node)) and member.is_draining:
        raise DataUnavailableError(f"node {member.node} is draining, and takes no new extents")


def _combine_proofs(ticket: WriteTicket, proofs: Sequence[ExtentProof]) -> Extent:
    if any(proof.intent_id != ticket.intent_id or proof.is_temporary for proof in proofs):
        raise PermissionDeniedError("an extent is temporary or was staged for another write")
    holders = tuple(dict.fromkeys(proof.extent.holders[0] for proof in proofs))
    # Failure domains can change during a write, so the commit checks them and moves copies.
    if len({proof.extent.id for proof in proofs}) != 1 or len(holders) < ticket.replicas:
        raise InvalidRequestError(
            f"an extent needs equal copies on replicas={ticket.replicas} nodes"
        )
    return replace(proofs[0].extent, holders=holders)


def register_worker(context: WorkerContext) -> None:
    writer, server = ExtentWriter(context), context.server
    server.register_reader(messages.PUT_EXTENT, writer.put_extent, writer.authorize_payload)
    server.register(messages.MOVE_EXTENT, writer.move_extent)
    server.register(messages.DISCARD_EXTENT, writer.discard_extent)
    server.register(messages.SAVE_SHARD, writer.save_shard, writer.authorize_payload)
    server.register(messages.CHECK_STORE, writer.check_store)
    server.register(messages.EXTEND_SHARD, writer.extend_shard)
    server.register(messages.MERGE_SHARDS, writer.merge_shards)
