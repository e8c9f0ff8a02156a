"""The source's side of a transfer: authorize, pin and release, and the operator's controls."""

import asyncio
import math
import time
from collections import defaultdict
from collections.abc import Mapping, MutableMapping
from contextlib import suppress
from functools import cache, partial

from cachetools import TTLCache
from msgspec import to_builtins
from msgspec.structs import replace

from shardwire.arrays.access import build_not_found_error
from shardwire.arrays.named_versions import find_version, save_named_pin
from shardwire.arrays.pins import (
    PIN_PREFIX,
    Pin,
    SavedPin,
    build_release_pin,
    list_pins,
    load_pin,
    release_transfer_pin,
    save_pin,
)
from shardwire.arrays.range_index import release_range_indexes, select_range_indexes
from shardwire.arrays.records import ArrayState, list_few_array_names, load_array
from shardwire.arrays.tags import get_tag_name
from shardwire.catalog import Transaction, decode_record, encode_record
from shardwire.cluster.call_fence import fence_earlier_attempts
from shardwire.cluster.jobs import JobTable
from shardwire.cluster.release import OWN_RELEASE
from shardwire.concurrency.futures import await_shielded
from shardwire.context import ControlContext
from shardwire.errors import (
    ArrayNotFoundError,
    ErrorReason,
    InvalidRequestError,
    OverloadedError,
    PermissionDeniedError,
    PinReleasedError,
    ShardwireError,
)
from shardwire.expressions import Filter, compile_filter
from shardwire.expressions.projection import ResolvedColumns, resolve_projection
from shardwire.expressions.scheduling import is_cheap_to_compile, run_compilation
from shardwire.limits import (
    check_limit,
    validate_name,
)
from shardwire.maintenance.losses.control import find_damaged_shards, load_incomplete_nodes
from shardwire.maintenance.snapshot import CatalogSnapshot, get_snapshot_reader
from shardwire.manifest.partition_pruning import list_excluded_partitions
from shardwire.manifest.pruning import list_excluded_shards
from shardwire.model.column_spec import (
    ColumnSpecs,
    check_slice_limits,
    list_expressions,
)
from shardwire.model.metadata import Shard, Version, get_original_id
from shardwire.model.schema import cache_by_schema_size, deserialize_schema
from shardwire.rpc.endpoint import Access, Caller, Empty
from shardwire.scan.fetch import get_count_timeout
from shardwire.scan.messages import (
    COUNT_SHARD,
    REVOKE_TICKET,
    CountRequest,
    RevokeRequest,
    ScanTicket,
    SignedShard,
)
from shardwire.scan.tickets import sign_shards
from shardwire.system.checksum import compute_checksum
from shardwire.transfer import messages
from shardwire.transfer.admission import (
    admit_pin,
    get_caller_prefix,
    load_queue_positions,
)
from shardwire.transfer.messages import DestinationLimits, PinRequest, Snapshot
from shardwire.transfer.redundancy import list_critical_domains
from shardwire.transfer.shared_call import SharedCall
from shardwire.transfer.shuffle.arguments import resolve_order
from shardwire.transfer.slice_counter import build_count_requests

_LIMITS_PREFIX = "destination-limits/"
_MAX_PIN_KEY_LENGTH = 512
# Five renewal intervals of a streaming transfer.
_MAX_RATE_AGE_SECONDS = 10.0
# Below the shortest timeout of a destination's call.
_MAX_COMPILATION_WAIT_SECONDS = 0.4
# A compilation ends once no destination has asked for its result for this long.
_COMPILATION_TTL_SECONDS = 4.0
# Exceeds the destination's write between prepare_pull and pin_snapshot.
_PREPARATION_TTL_SECONDS = 0.5
# The early count of a smaller shard, or of more shards, would cost more time than it saves.
_MIN_EARLY_ROW_COUNT, _MIN_EARLY_BYTES, _MAX_EARLY_SHARD_COUNT = 1 << 20, 32 << 20, 32


@cache_by_schema_size(lambda schema, columns, where: schema, 64)
def _resolve_slice(
    serialized_schema: bytes, columns: ColumnSpecs | None, where: str | None
) -> tuple[ResolvedColumns, Filter | None]:
    schema = deserialize_schema(serialized_schema)
    row_filter = None if where is None else compile_filter(where, schema)
    return resolve_projection(columns, serialized_schema), row_filter


def _list_texts(pin: Pin) -> list[str]:
    return [pin.where or "", *list_expressions(pin.columns)]


def _has_cheap_texts(pin: Pin) -> bool:
    return is_cheap_to_compile(_list_texts(pin))


async def _compile_slice(pin: Pin, version: Version) -> tuple[ResolvedColumns, Filter | None]:
    resolve_slice = partial(_resolve_slice, version.schema, pin.columns, pin.where)
    is_cheap = is_cheap_to_compile(texts := _list_texts(pin), version.schema)
    return await run_compilation(resolve_slice, texts, pin.holder, is_cheap)


def _is_large(shard: Shard) -> bool:
    """A count sizes every column, so a wide shard takes long with few rows."""
    return shard.row_count >= _MIN_EARLY_ROW_COUNT or shard.logical_bytes >= _MIN_EARLY_BYTES


def _get_pin_id(caller: Caller, pin_key: str) -> str:
    """The prefix keeps a cluster or job from renewing or releasing the pin of another."""
    check_limit("pin_key length", len(pin_key), _MAX_PIN_KEY_LENGTH)
    return get_caller_prefix(caller) + pin_key


def _build_pin(request: PinRequest, caller: Caller) -> Pin:
    validate_name("array", request.array)
    validate_name("transfer", request.transfer_id)
    if request.user is not None:
        validate_name("user", request.user)
    check_slice_limits(request.columns, request.where)
    return Pin(
        id=_get_pin_id(caller, request.pin_key),
        array=request.array,
        version_id=request.version_id or "",
        ttl=min(request.ttl, messages.MAX_JOB_PIN_TTL_SECONDS) if caller.job else request.ttl,
        holder=caller.name,
        transfer_id=request.transfer_id,
        columns=request.columns,
        where=request.where,
        subset=request.subset,
        phase=request.phase,
        sequence=request.sequence,
        user=request.user,
        wire_bytes=request.wire_bytes,
        bytes_per_second=request.bytes_per_second,
        report_time=time.time(),
        slot_ttl=request.slot_ttl,
        job_id=caller.job.id if caller.job else "",
    )


def find_renamed_arrays(snapshot: CatalogSnapshot) -> dict[str, str]:
    """Return the current array name of each pinned version that a rename has left behind.

    The result is indexed by version ID. A rename keeps the namespace, and the ID before its suffix.
    """
    names = defaultdict[str, set[str]](set)
    for key, record in snapshot.records.items():
        if key not in snapshot.retired_keys:
            for identifier in (get_original_id(record.version.id), record.version.namespace):
                names[identifier].add(record.version.array)
    names.pop("", None)
    retired = (snapshot.records.get(key) for key in snapshot.retired_keys & snapshot.pins.keys())
    return {
        version.id: min(found)
        for version in (record.version for record in retired if record)
        if (found := names.get(get_original_id(version.id)) or names.get(version.namespace))
        if version.array not in found
    }


def describe_pin(pin: Pin, renamed_arrays: Mapping[str, str]) -> messages.OutboundPin:
    is_rate_current = time.time() - pin.report_time < _MAX_RATE_AGE_SECONDS
    return messages.OutboundPin(
        pin_id=pin.id,
        holder=pin.holder,
        array=renamed_arrays.get(pin.version_id, pin.array),
        version=pin.version_id,
        transfer_id=pin.transfer_id,
        is_expiring=pin.ttl is not None and not pin.is_second_copy,
        phase=pin.phase if pin.transfer_id else None,
        user=pin.user if pin.transfer_id else pin.holder,
        wire_bytes=pin.wire_bytes,
        bytes_per_second=pin.bytes_per_second if is_rate_current else 0.0,
    )


class SourceService:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._get_queue = cache(lambda cluster: SharedCall(partial(self._load_queue, cluster), 0.0))
        # By the arguments of _resolve_slice.
        self._compilations = JobTable[object](
            _MAX_COMPILATION_WAIT_SECONDS, _COMPILATION_TTL_SECONDS
        )
        # The reads of prepare_pull, by pin ID and array.
        self._preparations: MutableMapping[
            tuple[str, str], asyncio.Future[tuple[DestinationLimits, ArrayState]]
        ]
        self._preparations = TTLCache(256, _PREPARATION_TTL_SECONDS)

    async def list_queue(self, request: Empty, caller: Caller) -> messages.QueuePositions:
        positions = await self._get_queue(caller.name).fetch_result()
        prefix = get_caller_prefix(caller)
        own_ids = (pin_id for pin_id in positions if pin_id.startswith(prefix))
        return messages.QueuePositions(
            {key.removeprefix(prefix): positions[key] for key in own_ids}
        )

    async def pin_snapshot(self, request: PinRequest, caller: Caller) -> Snapshot:
        context = self._context
        pin = _build_pin(request, caller)
        try:
            ((stored, version, is_new), limits), incomplete_nodes = await asyncio.gather(
                self._save_pin(pin, request.version_name, caller),
                load_incomplete_nodes(context.catalog),
            )
        except PinReleasedError:
            raise
        except ArrayNotFoundError:
            # A node of this cluster may read names that the user behind its request may not.
            if not (pin.version_id or request.version_name) and caller.kind is Access.PEER:
                raise await build_not_found_error(context, caller, pin.array) from None
            raise
        # An earlier call may have taken the pin and failed before the checks below.
        is_new = is_new or not pin.version_id
        damaged_shards = await find_damaged_shards(context, version) if request.finds_losses else {}
        inputs = version, context.membership.revision, incomplete_nodes, damaged_shards, limits
        checksum = compute_checksum(encode_record(inputs))
        queue_position = await self._admit_pin(stored, limits)
        revision = context.catalog.identity.epoch, stored.arrival_revision
        summary = Snapshot(version_id=version.id, queue_position=queue_position, revision=revision)
        if queue_position and not is_new:
            return summary
        if checksum == request.known_checksum and not is_new:
            return Snapshot(version_id=version.id, checksum=checksum)
        try:
            snapshot = await self._build_snapshot(pin, version, limits, checksum)
            if request.partition_by or request.sort_by:
                resolve_order(snapshot.schema, request)
                schema = release_range_indexes(version, snapshot.schema, "reordering its rows")
                snapshot = replace(snapshot, schema=schema)
        except InvalidRequestError:
            await context.catalog.commit(build_release_pin(pin.id, stored))
            raise
        if is_new:
            context.audit.record(
                caller,
                "send",
                pin.array,
                transfer_id=pin.transfer_id,
                version=version.id,
                columns=pin.columns,
                where=pin.where,
                subset=to_builtins(pin.subset),
                user=pin.user,
                node_mbit=limits.node_mbit,
            )
        if queue_position:
            return summary
        members = {member.node: member for member in context.membership.list_members()}
        shards = (signed.shard for signed in snapshot.shards)
        critical_domains = list_critical_domains(shards, members, incomplete_nodes)
        return replace(
            snapshot,
            revision=revision,
            critical_domains=critical_domains,
            damaged_shards=damaged_shards,
        )

    async def prepare_pull(self, request: messages.PrepareRequest, caller: Caller) -> Empty:
        """Read the array and count it while the pull is recorded, and keep the results.

        The destination's own requests find them. Those also report every error.
        """
        context, pin = self._context, _build_pin(request.pin, caller)
        reads = asyncio.gather(
            self._load_limits(pin.holder), load_array(context.catalog, pin.array)
        )
        # A pin that arrives meanwhile would otherwise start its own read after this one.
        self._preparations[pin.id, pin.array] = reads
        is_allowed, (limits, state) = await asyncio.gather(
            context.authorizer.is_allowed(caller, "read", pin.array), await_shielded(reads)
        )
        if not is_allowed or state.version is None:
            return Empty()
        has_filter = pin.where is not None or pin.subset.sample is not None
        is_simple = _has_cheap_texts(pin) and pin.subset.keys is None
        if not (has_filter and is_simple) or limits.max_transfers is not None:
            return Empty()
        with suppress(ShardwireError):
            snapshot = await self._build_snapshot(pin, state.version, limits, 0)
            counts = build_count_requests(snapshot, request.destination_node_count)
            counts = [each for each in counts if _is_large(each.shard.shard)]
            if len(counts) <= _MAX_EARLY_SHARD_COUNT:
                await asyncio.gather(*map(self._request_count, counts), return_exceptions=True)
        return Empty()

    async def _request_count(self, request: CountRequest) -> None:
        membership = self._context.membership
        for node in [*filter(membership.is_alive, request.shard.shard.manifest_holders)][:1]:
            await self._context.rpc.call_data(
                membership.get_address(node),
                COUNT_SHARD,
                replace(request, max_piece_count=0),
                timeout=get_count_timeout(0),
            )

    async def unpin_snapshot(self, request: messages.UnpinRequest, caller: Caller) -> Empty:
        context, pin_id = self._context, _get_pin_id(caller, request.pin_key)

        def build_event(pin: Pin) -> Transaction:
            if pin.phase == "planning":
                return Transaction()
            return context.audit.build_event(
                caller,
                "finish_send",
                pin.array,
                transfer_id=pin.transfer_id,
                user=pin.user,
                wire_bytes=request.wire_bytes,
                bytes_per_second=request.bytes_per_second,
            )

        await release_transfer_pin(context.catalog, pin_id, build_event)
        return Empty()

    async def release_job(self, request: Empty, caller: Caller) -> Empty:
        if caller.job is None:
            raise PermissionDeniedError(f"cluster {caller.name!r} is not a job")
        prefix = PIN_PREFIX + get_caller_prefix(caller)
        for entry in await self._context.catalog.list_prefix(prefix):
            pin = decode_record(entry.value, Pin)
            pin_key = entry.key.removeprefix(prefix)
            release = messages.UnpinRequest(pin_key, pin.wire_bytes, pin.bytes_per_second)
            await self.unpin_snapshot(release, caller)
        return Empty()

    async def list_outbound(self, request: Empty, caller: Caller) -> messages.OutboundList:
        await self._context.authorizer.require(caller, "admin", "*")
        catalog, names = self._context.catalog, {}
        pins = [pin for pin in await list_pins(catalog) if not get_tag_name(pin)]
        if pins and await list_few_array_names(catalog) is not None:
            names = find_renamed_arrays(await get_snapshot_reader(catalog, None).read_snapshot())
        return messages.OutboundList(tuple(describe_pin(pin, names) for pin in pins))

    async def cancel_outbound(self, request: messages.PinReference, caller: Caller) -> Empty:
        context = self._context
        await context.authorizer.require(caller, "admin", "*")
        pin = await self._cancel_pin(request, caller)
        if pin is None:
            return Empty()
        # A node that misses this stops sending when the destination fails to renew the pin.
        await asyncio.gather(
            *(
                context.rpc.call_data(m.address, REVOKE_TICKET, RevokeRequest(pin.id), timeout=1)
                for m in context.membership.list_members()
            ),
            return_exceptions=True,
        )
        return Empty()

    async def limit_destination(self, limits: DestinationLimits, caller: Caller) -> Empty:
        context = self._context
        await context.authorizer.require(caller, "admin", "*")
        context.config.get_peer_addresses(limits.cluster)
        if limits.node_mbit is not None and not 1 <= limits.node_mbit < math.inf:
            raise InvalidRequestError(f"node_mbit={limits.node_mbit} must be at least 1")
        if limits.max_transfers is not None and limits.max_transfers < 0:
            raise InvalidRequestError(f"max_transfers={limits.max_transfers} must not be negative")
        change = Transaction(puts={_LIMITS_PREFIX + limits.cluster: encode_record(limits)})
        change |= context.audit.build_event(caller, "limit_destination", "*", limits=repr(limits))
        while not await context.catalog.commit(
            change | await fence_earlier_attempts(context.catalog)
        ):
            pass
        return Empty()

    async def _cancel_pin(self, request: messages.PinReference, caller: Caller) -> Pin | None:
        catalog = self._context.catalog
        while True:
            fence = await fence_earlier_attempts(catalog)
            if (entry := await catalog.get(PIN_PREFIX + request.pin_id)) is None:
                return None
            pin = decode_record(entry.value, Pin)
            if pin.is_second_copy and not request.force:
                raise InvalidRequestError(
                    f"transfer {pin.transfer_id!r} may have committed, and pin {pin.id!r} is the "
                    f"second copy until cluster {pin.holder!r} has replicated it; pass force=True "
                    "or --force to release it, at the risk of losing rows there"
                )
            unchanged = Transaction({entry.key: entry.revision})
            event = self._context.audit.build_event(
                caller, "cancel_outbound", pin.array, pin_id=pin.id, force=request.force
            )
            release = build_release_pin(pin.id, pin, is_cancelled=True)
            if await catalog.commit(unchanged | fence | release | event):
                return pin

    async def _save_pin(
        self, pin: Pin, version_name: str | None, caller: Caller
    ) -> tuple[SavedPin, DestinationLimits]:
        """Authorize the caller, then call save_pin. Independent catalog reads overlap."""
        catalog = self._context.catalog

        async def require_grant() -> None:
            # Within one cluster, the coordinator has checked the user's own grant.
            if caller.kind is Access.PEER:
                await self._context.authorizer.require(caller, "read", pin.array)

        async def load_state() -> ArrayState | None:
            if pin.version_id:
                return None
            if version_name is None:
                return await load_array(catalog, pin.array)
            return ArrayState(pin.array, await find_version(catalog, pin.array, version_name))

        if pin.version_id and pin.phase != "queued":
            try:
                await require_grant()
            except PermissionDeniedError:
                # No rows are sent without the grant, but they survive until it is restored.
                stored = await load_pin(catalog, pin.id)
                if stored is not None and stored.is_second_copy:
                    await save_pin(catalog, pin, None)
                raise
            return await asyncio.gather(save_pin(catalog, pin, None), self._load_limits(pin.holder))
        state: ArrayState | None
        prepared = self._preparations.pop((pin.id, pin.array), None)
        if prepared is not None and not (pin.version_id or version_name):
            # The pin's transaction fails unless that version is still the current one.
            _, (limits, state) = await asyncio.gather(require_grant(), await_shielded(prepared))
        else:
            _, limits, state = await asyncio.gather(
                require_grant(), self._load_limits(pin.holder), load_state()
            )
        if pin.phase == "queued" and state is not None and state.version is not None:
            await self._compile_long_filter(pin, state.version)
        if pin.phase == "queued" and limits.max_transfers is None:
            pin = replace(pin, phase="sending")
        pin = replace(pin, arrival_revision=await catalog.get_revision(max_age=math.inf))
        if version_name is not None and not pin.version_id:
            return await save_named_pin(catalog, pin, version_name), limits
        return await save_pin(catalog, pin, state), limits

    async def _compile_long_filter(self, pin: Pin, version: Version) -> None:
        """Cache the filter, or raise OverloadedError while its compilation continues."""
        if _has_cheap_texts(pin):
            return
        key = version.schema, pin.columns, pin.where
        if await self._compilations.poll_job(key, partial(_compile_slice, pin, version)) is None:
            raise OverloadedError(
                "the source is still compiling the filter", reason=ErrorReason.COMPILING_FILTER
            )

    async def _build_snapshot(
        self, pin: Pin, version: Version, limits: DestinationLimits, checksum: int
    ) -> Snapshot:
        context = self._context
        columns, row_filter = await _compile_slice(pin, version)
        schema = select_range_indexes(version, columns.schema, pin.where, pin.subset)
        ticket = ScanTicket(
            id=pin.id,
            holder=pin.holder,
            array=version.array,
            version_id=version.id,
            schema=version.schema,
            columns=columns.outputs,
            has_exact_sizes=pin.phase == "planning",
            where=pin.where,
            subset=pin.subset.fold_limit(pin.where),
            bytes_per_second=limits.node_mbit and limits.node_mbit * 1e6 / 8,
        )
        excluded_indices = list_excluded_shards(version.shards, row_filter, ticket.subset)
        excluded_indices |= list_excluded_partitions(version, row_filter)
        # The tags hold row indices, to which the excluded shards count.
        shards = tuple(
            SignedShard(Shard(signed.shard.node), b"")
            if index in excluded_indices
            else replace(signed, shard=replace(signed.shard, bounds=()))
            for index, signed in enumerate(sign_shards(context.signer, pin.id, version))
        )
        members = context.membership.list_members()
        return Snapshot(
            version_id=version.id,
            schema=schema,
            # Another release or tzdata can compute other values.
            column_digest=columns.digest
            and compute_checksum(encode_record((OWN_RELEASE, columns.digest))),
            ticket=context.signer.sign(ticket),
            shards=shards,
            limit=pin.subset.limit,
            layout=compute_checksum(
                encode_record((OWN_RELEASE, [shard.row_count for shard in version.shards]))
            ),
            addresses=tuple(member.address for member in members),
            suspects=tuple(member.node for member in members if not member.is_alive),
            checksum=checksum,
        )

    async def _admit_pin(self, pin: Pin, limits: DestinationLimits) -> int:
        if pin.phase != "queued":
            return 0
        position = (await self._get_queue(pin.holder).fetch_result()).get(pin.id)
        return position or await admit_pin(self._context.catalog, pin, limits.max_transfers)

    async def _load_queue(self, cluster: str) -> dict[str, int]:
        context, limits = self._context, await self._load_limits(cluster)
        caller = Caller(Access.NODE if cluster == context.config.cluster else Access.PEER, cluster)
        may_read = partial(context.authorizer.is_allowed, caller, "read")
        return await load_queue_positions(context.catalog, cluster, limits.max_transfers, may_read)

    async def _load_limits(self, cluster: str) -> DestinationLimits:
        entry = await self._context.catalog.get(_LIMITS_PREFIX + cluster)
        return (
            decode_record(entry.value, DestinationLimits) if entry else DestinationLimits(cluster)
        )


def register_source(context: ControlContext) -> None:
    service = SourceService(context)
    context.server.register(messages.PIN_SNAPSHOT, service.pin_snapshot)
    context.server.register(messages.PREPARE_PULL, service.prepare_pull)
    context.server.register(messages.UNPIN_SNAPSHOT, service.unpin_snapshot)
    context.server.register(messages.RELEASE_JOB, service.release_job)
    # The job's secret proves that it owns the pins.
    context.server.expiry_exemptions |= {messages.UNPIN_SNAPSHOT.name, messages.RELEASE_JOB.name}
    context.server.register(messages.LIST_QUEUE, service.list_queue)
    context.server.register(messages.LIST_OUTBOUND, service.list_outbound)
    context.server.register(messages.CANCEL_OUTBOUND, service.cancel_outbound)
    context.server.register(messages.LIMIT_DESTINATION, service.limit_destination)
