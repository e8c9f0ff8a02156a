"""The I/O of each command. Every call has a timeout, and only the state machine retries."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from shardwire.arrays.commit import check_version
from shardwire.arrays.messages import LEASE_TTL_SECONDS, build_source_changed_error
from shardwire.arrays.ordering import build_ordering
from shardwire.arrays.pins import list_pins
from shardwire.arrays.records import (
    ArrayState,
    build_namespace,
    build_publish,
    build_relocate,
    load_array,
    load_version,
)
from shardwire.catalog import Transaction
from shardwire.cluster.holder_fence import list_holders, load_holder_fence
from shardwire.cluster.tasks import run_all
from shardwire.context import ControlContext
from shardwire.errors import (
    ArrayExistsError,
    ArrayNotFoundError,
    DataUnavailableError,
    ShardwireError,
    StaleEpochError,
)
from shardwire.maintenance.losses.abandonment import is_abandonment_requested
from shardwire.maintenance.messages import JOB_POLL_TIMEOUT_SECONDS
from shardwire.model.metadata import Shard, Version, get_original_id
from shardwire.model.schema import deserialize_schema
from shardwire.rpc.endpoint import Endpoint, Request, Response
from shardwire.security.principals import Authorization, Permission
from shardwire.transfer import records
from shardwire.transfer.coordinator import events
from shardwire.transfer.key_resending import resend_keys
from shardwire.transfer.messages import SliceSpec, Snapshot
from shardwire.transfer.receiver import messages
from shardwire.transfer.records import TransferRecord
from shardwire.transfer.reuse.messages import Reuse
from shardwire.transfer.reuse.search import ReuseSearch, check_refresh_base, encode_pull
from shardwire.transfer.shuffle.messages import MEASURE_BUCKETS
from shardwire.transfer.shuffle.sampling import fetch_sample
from shardwire.transfer.slice_counter import SliceCounter
from shardwire.transfer.source_client import SourceClient

_CALL_TIMEOUT_SECONDS = 2.0


def build_exists_error(spec: SliceSpec) -> ArrayExistsError:
    return ArrayExistsError(f"array {spec.name!r} already exists; pass replace=True or --replace")


def list_required_grants(context: ControlContext, spec: SliceSpec) -> list[tuple[Permission, str]]:
    """Another cluster checks this cluster's grant. Within one, the user needs their own."""
    if spec.source_cluster == context.config.cluster:
        return [("write", spec.name), ("read", spec.source_array)]
    return [("write", spec.name)]


async def call_worker(
    context: ControlContext,
    node: int,
    endpoint: Endpoint[Request, Response],
    request: Request,
    timeout: float = _CALL_TIMEOUT_SECONDS,
) -> Response:
    address, scale = context.membership.get_address(node), context.config.poll_interval_scale
    return await context.rpc.call_data(address, endpoint, request, timeout=timeout * scale)


class Executor:
    def __init__(
        self,
        context: ControlContext,
        source: SourceClient,
        record: TransferRecord,
        report_event: Callable[[events.Event], None],
    ) -> None:
        self._context = context
        self._source = source
        # Only the fields that are constant during an attempt are read from this.
        self._record = record
        self._spec = record.status.request
        grants = tuple(list_required_grants(context, self._spec))
        self._authorization = Authorization(record.status.owner, record.owner_id, grants)
        self._report_event = report_event
        self._counter = SliceCounter(context, self._record_scan)
        self._may_lack_keys, self._has_tried_keys = True, False

    async def execute_command(self, command: events.Command) -> object:
        context = self._context
        match command:
            case events.PollReceiver(_, node, messages.PollRequest() as poll):
                timeout = _CALL_TIMEOUT_SECONDS + poll.wait_seconds
                reply = await call_worker(context, node, messages.POLL_RECEIVER, poll, timeout)
                return reply.status
            case events.PollReceiver(_, node, messages.Assignment() as request):
                return (await call_worker(context, node, messages.ASSIGN_STRIPES, request)).status
            case events.ReserveMemory(_, node, reservation):
                return await call_worker(context, node, messages.RESERVE, reservation)
            case events.AssembleShard(_, node, _, assembly):
                arguments = (messages.ASSEMBLE_SHARD, assembly, JOB_POLL_TIMEOUT_SECONDS)
                return (await call_worker(context, node, *arguments)).result
            case events.PinSnapshot():
                return await self._source.pin_snapshot(command.request)
            case events.ReleasePin():
                await self._source.release_pin(command.request)
                return None
            case events.CountSlice():
                try:
                    return await self._count_slice(command)
                except DataUnavailableError:
                    await self._resend_keys(command.snapshot)
                    raise
            case events.SizeStripes(_, snapshot, stripes, capacities):
                return await self._counter.size_stripes(snapshot, stripes, capacities)
            case events.MeasureBuckets(_, requests):
                calls = (call_worker(context, n, MEASURE_BUCKETS, r) for n, r in requests.items())
                return await run_all(calls)
            case events.AuthorizeOwner():
                return await context.authorizer.fence_grants(self._authorization)
            case events.SaveCheckpoint(_, record, checkpoint):
                return await records.save_checkpoint(context.catalog, record, checkpoint)
            case events.SaveRecord():
                return await self._save_record(command)
            case events.LoadRecord():
                return await self._load_transfer()
            case events.DeleteRecord(_, record):
                intents = records.build_change_intents(record, record.update_status(state="failed"))
                deletion = records.build_delete_record(record) | intents
                return await records.commit_change(context.catalog, record, deletion)
        raise TypeError(f"unknown command {command!r}")

    async def check_revocation(self) -> None:
        await self._context.authorizer.recheck_grants(self._authorization)

    def _record_scan(self, age_seconds: float) -> None:
        self._report_event(events.Scanned(age_seconds))

    async def _resend_keys(self, snapshot: Snapshot) -> None:
        """Do so once, if the upload's pin can have expired before the pull had its own."""
        spec, context = self._spec, self._context
        is_late = time.time() - self._record.status.start_time > LEASE_TTL_SECONDS / 2
        is_remote = spec.source_cluster != context.config.cluster
        if not (spec.subset.keys and is_late and is_remote and self._may_lack_keys):
            return
        # A repeated attempt is no progress.
        is_first, self._has_tried_keys = not self._has_tried_keys, True

        def record_progress() -> None:
            if is_first:
                self._record_scan(0.0)

        with suppress(ShardwireError):
            arguments = spec.source_array, snapshot.version_id, spec.subset.keys
            await resend_keys(context, self._source, *arguments, record_progress)
            self._may_lack_keys = False

    async def _count_slice(self, command: events.CountSlice) -> events.SliceCount:
        snapshot, counter = command.snapshot, self._counter
        if command.finds_reuse:
            search = ReuseSearch(self._context, self._record, snapshot, counter, self._record_scan)
            runs, reuse = await search.count_slice()
        else:
            runs, reuse = await counter.count_shards(snapshot), Reuse()
        pieces, suspects = dict(counter.pieces), frozenset(counter.suspects)
        sample = None
        if command.takes_sample and (partitioning := self._record.partitioning):
            arguments = (snapshot, runs, self._spec, partitioning, counter)
            sample = await fetch_sample(self._context, *arguments)
        counter.discard_responses()
        return events.SliceCount(snapshot.layout, runs, pieces, suspects, reuse, sample)

    async def _load_transfer(self) -> events.StoredTransfer:
        context = self._context
        record, _ = await asyncio.gather(
            records.load_record(context.catalog, self._record.status.id),
            context.membership.refresh(),
        )
        if record is None or not record.is_replicating:
            return events.StoredTransfer(record, None)
        catalog, name, version_id = context.catalog, self._spec.name, record.intent_id
        version = (await load_array(catalog, name)).version
        if version is not None and version.id == version_id:
            is_abandoned = record.is_stalled and await is_abandonment_requested(catalog, version_id)
            return events.StoredTransfer(record, version.shards, is_abandoned=is_abandoned)
        # A retired version can be pinned, and then needs its copies, until its record is deleted.
        if (loaded := await load_version(catalog, name, version_id)) is None:
            return events.StoredTransfer(record, None)
        is_pinned = any(pin.version_id == version_id for pin in await list_pins(catalog))
        return events.StoredTransfer(record, loaded[0].shards, is_pinned)

    async def _save_record(self, command: events.SaveRecord) -> TransferRecord:
        catalog, record, spec = self._context.catalog, command.record, self._spec
        transaction = records.build_change_intents(command.previous, record)
        transaction |= command.conditions or Transaction()
        transaction |= await self._build_version_change(command)
        try:
            return await records.save_record(catalog, record, command.checkpoint, transaction)
        except StaleEpochError:
            if command.schema is not None and not spec.replace:
                version = (await load_array(catalog, spec.name)).version
                if version is not None and version.id != record.intent_id:
                    raise build_exists_error(spec) from None
            raise

    async def _build_version_change(self, command: events.SaveRecord) -> Transaction:
        catalog, record, name = self._context.catalog, command.record, self._spec.name
        pending_transfer = record.status.id if record.is_replicating else None
        if command.schema is not None:
            version = Version(
                array=name,
                id=record.intent_id,
                namespace=build_namespace(name, record.intent_id),
                schema=command.schema,
                replicas=record.replicas,
                shards=command.shards or (),
                pending_transfer=pending_transfer,
                pull=encode_pull(record),
                key_digest=keys.digest if (keys := self._spec.subset.keys) else None,
            )
            if record.shuffle is not None and record.partitioning is not None:
                colocation_id = record.partitioning.colocation_id or record.intent_id
                schema = deserialize_schema(command.schema)
                ordering = build_ordering(schema, record.shuffle.order, colocation_id)
                version = replace(version, ordering=ordering)
            # The transaction compares the name, so a name that must be unused needs no read.
            state = await load_array(catalog, name) if self._spec.replace else ArrayState(name)
            if record.base_hashes:
                if state.version is None:
                    raise ArrayNotFoundError(
                        f"array {name!r} was dropped or renamed during its refresh"
                    )
                check_refresh_base(record, state.version)
            check_version(name, state.version, record.if_version)
            self._check_source_is_current(record, state.version)
            return build_publish(state, version) | await self._load_fence(command, version, ())
        is_changed = command.shards or command.previous.is_replicating != record.is_replicating
        if not is_changed or not (loaded := await load_version(catalog, name, record.intent_id)):
            return Transaction()
        version, revision = loaded
        shards = command.shards or version.shards
        relocated = replace(version, shards=shards, pending_transfer=pending_transfer)
        fence = await self._load_fence(command, relocated, version.shards)
        return build_relocate(relocated, revision) | fence

    def _check_source_is_current(self, record: TransferRecord, current: Version | None) -> None:
        """A pull replaces its own source only as it read it, unless it names a version to read."""
        spec = self._spec
        source = spec.source_cluster, spec.source_array, spec.version
        is_current = current and get_original_id(current.id) == record.status.source_version
        if source == (self._context.config.cluster, spec.name, None) and not is_current:
            raise build_source_changed_error(spec.name)

    async def _load_fence(
        self, command: events.SaveRecord, version: Version, published: tuple[Shard, ...]
    ) -> Transaction:
        if not command.shards:
            return Transaction()
        nodes = command.previous.list_nodes() | list_holders(published)
        return await load_holder_fence(
            self._context.membership, version, (), command.members_revision, nodes
        )
