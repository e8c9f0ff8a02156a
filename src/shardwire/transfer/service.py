"""The destination's control endpoints: pull, status, list and cancel."""

import asyncio
import math
import time
from contextlib import suppress

from msgspec.structs import asdict, replace

from shardwire.arrays.access import authorize_array, load_current_version
from shardwire.arrays.commit import check_version
from shardwire.arrays.placement import resolve_replicas
from shardwire.arrays.records import get_array_key, load_array
from shardwire.catalog import Transaction, encode_record
from shardwire.catalog.backend import ABSENT
from shardwire.catalog.serialization import encode_compressed_record
from shardwire.cluster.call_fence import fence_earlier_attempts
from shardwire.cluster.membership import CHANGE_KEY
from shardwire.cluster.periodic import run_periodically
from shardwire.cluster.tasks import run_all
from shardwire.context import ControlContext
from shardwire.errors import (
    ArrayNotFoundError,
    DataUnavailableError,
    InvalidRequestError,
    PermissionDeniedError,
    StaleEpochError,
    TransferConflictError,
    TransferFailedError,
    VersionChangedError,
)
from shardwire.limits import (
    MAX_PULL_COMMIT_BYTES,
    MAX_PULL_REQUEST_BYTES,
    check_limit,
    validate_name,
)
from shardwire.model.column_spec import check_slice_limits
from shardwire.model.metadata import generate_id
from shardwire.rpc.control_server import current_call
from shardwire.rpc.endpoint import Access, Caller, Empty
from shardwire.transfer import messages
from shardwire.transfer.assignment import adapt_partition, validate_partition
from shardwire.transfer.coordinator.driver import get_pull_shape
from shardwire.transfer.coordinator.executor import build_exists_error, list_required_grants
from shardwire.transfer.coordinator.takeover import WATCH_SECONDS, Supervisor, get_supervisor
from shardwire.transfer.discovery import may_read_source
from shardwire.transfer.dry_run import compute_plan
from shardwire.transfer.messages import (
    FINAL_STATES,
    OMITTED_FILTER,
    PullRequest,
    SliceSpec,
    TransferStatus,
    build_pin_request,
)
from shardwire.transfer.records import (
    ACTIVE_PREFIX,
    RECORD_PREFIX,
    Checkpoint,
    TransferRecord,
    adopt_request,
    build_change_intents,
    decode_entry,
    is_record_current,
    list_transfer_ids,
    load_last_status,
    load_record,
    load_records,
    omit_evicted_filter,
    restore_request,
    save_record,
)
from shardwire.transfer.relay import register_relay
from shardwire.transfer.request_budget import RequestBudget
from shardwire.transfer.reuse.search import check_refreshable, decode_pull, hash_spec
from shardwire.transfer.shuffle.arguments import check_arguments, resolve_partitioning
from shardwire.transfer.source import register_source

_MAX_WAIT_SECONDS = 1.0
_POLL_SECONDS = 0.05
# A poll that reaches no milestone ends after this time, and checks for a takeover.
_MIN_POLL_TIMEOUT_SECONDS = 0.7
# With many polls that time grows, so that at most this many end in a second.
_MAX_POLL_RATE = 50
_FORWARD_SECONDS = 1.5
_MAX_CALL_ID_COUNT = 16
_MAX_LISTED_COUNT = 1000
_EXPIRY_SECONDS = 600


class TransferService:
    def __init__(self, context: ControlContext, supervisor: Supervisor) -> None:
        self._context = context
        self._supervisor = supervisor
        self._open_poll_count = 0
        self._request_budget = RequestBudget(context.catalog)

    async def start_pull(self, request: PullRequest, caller: Caller) -> TransferStatus:
        """Start or join the transfer. The client repeats the call while it is "accepting"."""
        context, spec = self._context, request.spec
        await self._authorize_slice(spec, caller)
        validate_name("transfer", request.transfer_id)
        _validate_seconds("stall_timeout", request.stall_timeout)
        _validate_seconds("deadline", request.deadline)
        if request.if_version is not None and not spec.replace:
            raise InvalidRequestError("if_version needs replace=True")
        shape = get_pull_shape(self._supervisor.get_source(spec.source_cluster), spec)
        # Callers wait for acceptances, so a burst is accepted before more of its pulls start.
        with context.server.queue.charge_flow(caller.name, shape, current_call.get().start_time):
            return await self._start_or_join(request, caller)

    async def _start_or_join(self, request: PullRequest, caller: Caller) -> TransferStatus:
        context, spec = self._context, request.spec
        if not request.has_joined and (record := await self._start_if_new(request, caller)):
            return await self._wait_for_acceptance(record)
        while True:
            fence = await fence_earlier_attempts(context.catalog)
            # One snapshot, or this transfer's own commit could look like a name collision.
            keys = [get_array_key(spec.name), RECORD_PREFIX + request.transfer_id]
            (pointer, entry), _ = await asyncio.gather(
                context.catalog.get_many(keys), context.membership.refresh()
            )
            previous = (
                await restore_request(context.catalog, decode_entry(entry)) if entry else None
            )
            if previous is not None:
                await self._require_owner(previous, caller)
                previous = adopt_request(previous, spec)
                # A refresh has taken all but its filter from the record.
                is_refresh = request.refreshed_spec is not None
                compared = omit_evicted_filter(previous, spec) if is_refresh else spec
                _require_same_request(previous, compared, request.if_version)
                is_repeated = request.has_joined or request.call_id in previous.call_ids
                if previous.status.state != "failed" or is_repeated:
                    return await self._wait_for_acceptance(previous)
            if pointer is not None and not spec.replace:
                raise build_exists_error(spec)
            with suppress(StaleEpochError):
                record = await self._start_attempt(request, caller, previous, fence)
                return await self._wait_for_acceptance(record)

    async def get_pull(
        self, request: messages.StoredPullRequest, caller: Caller
    ) -> messages.StoredPull:
        return messages.StoredPull(await self._load_pull_spec(request, caller))

    async def _load_pull_spec(
        self, request: messages.StoredPullRequest, caller: Caller
    ) -> SliceSpec:
        context, name = self._context, request.name
        await authorize_array(context, caller, "write", name)
        if request.transfer_id is not None:
            validate_name("transfer", request.transfer_id)
            if record := await load_record(context.catalog, request.transfer_id):
                await self._require_owner(record, caller)
                if record.status.request.where != OMITTED_FILTER:
                    return record.status.request
                # The array may still have the evicted request. Only a retry cannot do without it.
                if record.status.state != "failed":
                    with suppress(ArrayNotFoundError, InvalidRequestError):
                        spec = await self._load_array_spec(name, caller)
                        where = spec.where if request.where is None else request.where
                        spec = replace(spec, name=name, where=where, replace=True)
                        record = adopt_request(record, spec)
                    return record.status.request
        return await self._load_array_spec(name, caller)

    async def _load_array_spec(self, name: str, caller: Caller) -> SliceSpec:
        context = self._context
        version = await load_current_version(context, caller, name)
        if (pull := decode_pull(version)) is None:
            raise InvalidRequestError(
                f"array {name!r} has no recorded pull to repeat; pull it with replace=True first"
            )
        spec = pull.spec
        if not await may_read_source(context, caller, spec) or (
            spec.colocate_with
            and not await context.authorizer.is_allowed(caller, "read", spec.colocate_with)
        ):
            context.audit.record(caller, "denied", name, permission="read")
            raise PermissionDeniedError(
                f"user {caller.name!r} has no read grant on an array that the pull of {name!r} read"
            )
        check_refreshable(version)
        await context.membership.refresh()
        node_count = len(context.membership.list_members())
        return replace(spec, partition=adapt_partition(spec.partition, node_count))

    async def plan_pull(self, spec: SliceSpec, caller: Caller) -> messages.PullPlan:
        await self._authorize_slice(spec, caller)
        replicas = self._resolve_placement(spec)
        source = self._supervisor.get_source(spec.source_cluster)
        partitioning = await resolve_partitioning(self._context, spec, caller)
        return await compute_plan(self._context, source, spec, replicas, partitioning, caller.name)

    async def get_transfer(self, request: messages.StatusRequest, caller: Caller) -> TransferStatus:
        timeout = max(_MIN_POLL_TIMEOUT_SECONDS, self._open_poll_count / _MAX_POLL_RATE)
        wait_seconds = min(max(request.wait_seconds, 0.0), timeout)
        self._open_poll_count += 1
        try:
            return await self._poll_status(replace(request, wait_seconds=wait_seconds), caller)
        finally:
            self._open_poll_count -= 1

    async def _poll_status(self, request: messages.StatusRequest, caller: Caller) -> TransferStatus:
        wait_seconds = request.wait_seconds
        coordinator = self._supervisor.coordinators.get(request.transfer_id)
        if coordinator is not None:
            await self._require_owner(coordinator.record, caller)
            await coordinator.wait_for_milestone(request.milestone, wait_seconds)
            status = coordinator.record.status
            # Any other state may be stale, because another epoch may have taken over.
            is_waiting = request.milestone == "finished" and wait_seconds > 0
            if status.is_replicated or (status.state == "committed" and is_waiting):
                return status
            if await is_record_current(self._context.catalog, coordinator.record):
                return coordinator.get_status()
        record = await self._require_record(request.transfer_id, caller)
        if coordinator is not None and coordinator.record.revision == record.revision:
            return coordinator.get_status()
        if caller.kind is Access.USER and record.is_active and coordinator is None:
            return await fetch_live_status(self._context, record, request)
        return await _load_stale_status(self._context, record)

    async def list_transfers(self, request: Empty, caller: Caller) -> messages.TransferList:
        """Return the caller's transfers among the most recent ones, oldest first."""
        catalog = self._context.catalog
        transfer_ids = await list_transfer_ids(catalog, _MAX_LISTED_COUNT)
        records = [
            restored
            for record in await load_records(catalog, transfer_ids)
            if await may_access_transfer(self._context, record, caller)
            and (restored := await restore_request(catalog, record))
        ]
        statuses = await fetch_live_statuses(self._context, records)
        return messages.TransferList(tuple(sorted(statuses, key=lambda status: status.start_time)))

    async def cancel_transfer(
        self, request: messages.TransferReference, caller: Caller
    ) -> TransferStatus:
        context = self._context
        await self._require_record(request.transfer_id, caller)
        while True:
            fence = await fence_earlier_attempts(context.catalog)
            previous = await self._require_record(request.transfer_id, caller)
            if previous.status.state in FINAL_STATES:
                return previous.status
            if previous.status.state == "queued":
                # The checkpoint of a queued pull can be minutes old.
                status_request = messages.StatusRequest(request.transfer_id)
                last = await fetch_live_status(context, previous, status_request)
            else:
                last = await _load_stale_status(context, previous)
            elapsed_seconds, active_key = last.elapsed_seconds, ACTIVE_PREFIX + request.transfer_id
            if last.is_stale and (entry := await context.catalog.get(active_key)):
                elapsed_seconds = self._supervisor.estimate_elapsed_seconds(entry)
            record = previous.assign_coordinator(context.config.node).update_status(
                state="cancelled",
                error=f"cancelled by user {caller.name!r}",
                progress=last.progress,
                wire_bytes=last.wire_bytes,
                elapsed_seconds=elapsed_seconds,
            )
            with suppress(StaleEpochError):
                intents = build_change_intents(previous, record)
                name = record.status.request.name
                event = context.audit.build_event(
                    caller, "cancel", name, transfer_id=request.transfer_id
                )
                record = await save_record(
                    context.catalog, record, Checkpoint(), intents | fence | event
                )
                coordinator = self._supervisor.start_coordinator(record, Checkpoint())
                await coordinator.wait_for_milestone("finished", _MAX_WAIT_SECONDS)
                return record.status

    async def list_coordinated(self, request: Empty, caller: Caller) -> messages.TransferIds:
        return messages.TransferIds(tuple(await self._supervisor.list_current_transfers()))

    async def get_live_statuses(
        self, request: messages.TransferIds, caller: Caller
    ) -> messages.LiveStatuses:
        coordinators = filter(None, map(self._supervisor.coordinators.get, request.transfer_ids))
        return messages.LiveStatuses(
            {c.record.status.id: (c.record.revision, c.get_status()) for c in coordinators}
        )

    async def _authorize_slice(self, spec: SliceSpec, caller: Caller) -> None:
        context = self._context
        validate_name("array", spec.name)
        validate_name("array", spec.source_array)
        for permission, array in list_required_grants(context, spec):
            await context.authorizer.require(caller, permission, array)
        context.config.get_peer_addresses(spec.source_cluster)
        check_slice_limits(spec.columns, spec.where)
        check_arguments(spec)
        request_bytes = len(encode_record(spec))
        check_limit(
            "byte count of a pull's columns, where and other arguments",
            request_bytes,
            MAX_PULL_REQUEST_BYTES,
        )
        check_limit(
            "uncompressed plus compressed byte count of a pull's arguments",
            request_bytes + len(encode_compressed_record(spec)),
            MAX_PULL_COMMIT_BYTES,
        )

    def _resolve_placement(self, spec: SliceSpec, weighted_nodes: tuple[int, ...] = ()) -> int:
        """Validate the partition, and return the number of copies."""
        members = self._context.membership.list_members()
        validate_partition(spec.partition, len(weighted_nodes or members))
        return resolve_replicas(members, spec.replicas)

    async def _start_if_new(self, request: PullRequest, caller: Caller) -> TransferRecord | None:
        """Start without a catalog read, if the ID and name are unused and the view is current."""
        expected = {CHANGE_KEY: self._context.membership.revision}
        if not request.spec.replace:
            expected[get_array_key(request.spec.name)] = ABSENT
        conditions = Transaction(expected) | await fence_earlier_attempts(self._context.catalog)
        try:
            return await self._start_attempt(request, caller, None, conditions)
        except (StaleEpochError, InvalidRequestError, ArrayNotFoundError, VersionChangedError):
            return None

    async def _start_attempt(
        self,
        request: PullRequest,
        caller: Caller,
        previous: TransferRecord | None,
        conditions: Transaction,
    ) -> TransferRecord:
        context, spec = self._context, request.spec
        record = self._build_record(request, caller, previous)
        if request.if_version is not None:
            current = (await load_array(context.catalog, spec.name)).version
            check_version(spec.name, current, request.if_version)
        partitioning = await resolve_partitioning(context, spec, caller, bool(record.base_hashes))
        record = replace(record, partitioning=partitioning)
        if request.upload_error is not None:
            record = replace(record, pin_keys=record.pin_keys[:-1]).update_status(
                state="failed",
                error=request.upload_error,
                error_type=TransferFailedError.__name__,
                elapsed_seconds=request.upload_seconds,
            )
        elif previous is None:
            self._prepare_source(record)
        # A retry that keeps the first attempt's snapshot or time also keeps its order.
        if previous is not None and (previous.snapshot_id is not None or spec.reads_clock):
            record = replace(
                record,
                start_revision=previous.start_revision,
                source_revision=previous.source_revision,
            )
        elif spec.replace or spec.reads_clock:
            record = replace(record, start_revision=await context.catalog.get_revision())
        intents = build_change_intents(previous, record)
        event = context.audit.build_event(
            caller, "pull", spec.name, transfer_id=request.transfer_id, request=asdict(spec)
        )
        checkpoint = Checkpoint(request.upload_seconds)
        record = await save_record(
            context.catalog, record, checkpoint, conditions | intents | event
        )
        if record.is_active:
            self._supervisor.start_coordinator(record, checkpoint)
        if record.request_key and self._request_budget.record_write(record.request_key):
            context.start_task(self._request_budget.evict_requests())
        return record

    def _prepare_source(self, record: TransferRecord) -> None:
        """Overlap the source's reads and count with the record, unless other pulls are starting."""
        spec, coordinators = record.status.request, self._supervisor.coordinators.values()
        if spec.version is not None:
            return
        if not any(each.record.is_running and not each.record.parts for each in coordinators):
            fields = {"pin_key": record.pin_keys[-1], "transfer_id": record.status.id}
            pin = build_pin_request(spec, record.statement_time, version_id=None, ttl=1, **fields)
            self._supervisor.get_source(spec.source_cluster).prepare_pull(pin)

    def _build_record(
        self, request: PullRequest, caller: Caller, previous: TransferRecord | None
    ) -> TransferRecord:
        context, now, intent_id = self._context, time.time(), generate_id()
        status = TransferStatus(
            id=request.transfer_id,
            request=request.spec,
            owner=previous.status.owner if previous else caller.name,
            attempt=previous.status.attempt + 1 if previous else 1,
            coordinator=context.config.node,
            start_time=now - request.upload_seconds,
            # A retry never delivers newer rows than the first accepted attempt.
            source_version=previous.status.source_version if previous else None,
        )
        pin_key = f"{context.catalog.cluster_uuid}/{status.id}/{status.attempt}/{intent_id[:8]}"
        call_ids = previous.call_ids[1 - _MAX_CALL_ID_COUNT :] if previous else ()
        base_specs = (request.refreshed_spec, request.spec) if request.refreshed_spec else ()
        earlier_hashes = previous.base_hashes if previous and base_specs else ()
        nodes = tuple(member.node for member in context.membership.list_members())
        if previous is not None and previous.weighted_nodes:
            nodes = previous.weighted_nodes
        return TransferRecord(
            status=status,
            owner_id=previous.owner_id if previous else caller.user_id,
            creation_time=previous.creation_time if previous else int(now),
            statement_time=previous.statement_time if previous else now,
            snapshot_id=previous.snapshot_id if previous else None,
            stall_timeout=request.stall_timeout,
            deadline=request.deadline,
            if_version=request.if_version,
            base_hashes=earlier_hashes or tuple(map(hash_spec, base_specs)),
            replicas=self._resolve_placement(request.spec, nodes),
            weighted_nodes=() if isinstance(request.spec.partition, str) else nodes,
            call_ids=(*call_ids, request.call_id),
            intent_id=intent_id,
            epoch=previous.epoch + 1 if previous else 1,
            pin_keys=(*(previous.pin_keys if previous else ()), pin_key),
            revision=previous.revision if previous else 0,
        )

    async def _wait_for_acceptance(self, record: TransferRecord) -> TransferStatus:
        if record.status.has_reached("accepted"):
            return record.status
        coordinator = self._supervisor.coordinators.get(record.status.id)
        if coordinator is None or coordinator.record.fence != record.fence:
            await asyncio.sleep(_POLL_SECONDS)
            return record.status
        await coordinator.wait_for_milestone("accepted", _MAX_WAIT_SECONDS)
        if coordinator.rejection is not None:
            raise coordinator.rejection
        return coordinator.get_status()

    async def _require_record(self, transfer_id: str, caller: Caller) -> TransferRecord:
        validate_name("transfer", transfer_id)
        record = await load_record(self._context.catalog, transfer_id)
        if record is None:
            raise InvalidRequestError(f"transfer {transfer_id!r} does not exist")
        await self._require_owner(record, caller)
        return record

    async def _require_owner(self, record: TransferRecord, caller: Caller) -> None:
        if not await may_access_transfer(self._context, record, caller):
            name = record.status.request.name
            self._context.audit.record(caller, "denied", name, permission="admin")
            raise PermissionDeniedError(
                f"user {caller.name!r} is neither the owner of transfer {record.status.id!r} "
                "nor an admin"
            )


async def _load_stale_status(context: ControlContext, record: TransferRecord) -> TransferStatus:
    supervisor = get_supervisor(context)
    return await load_last_status(context.catalog, record, supervisor.estimate_elapsed_seconds)


async def fetch_live_status(
    context: ControlContext, record: TransferRecord, request: messages.StatusRequest
) -> TransferStatus:
    """Return the live status, or the last known one if the coordinator does not answer."""
    node = record.status.coordinator
    if not (record.is_running or request.wait_seconds):
        return record.status
    status = None
    # A pull that the source rejects meanwhile no longer exists on its coordinator.
    with suppress(DataUnavailableError, InvalidRequestError):
        if context.membership.is_alive(node):
            status = await context.rpc.call_control(
                context.membership.get_address(node),
                messages.GET_TRANSFER,
                request,
                timeout=request.wait_seconds + _FORWARD_SECONDS,
            )
    status = status or await _load_stale_status(context, record)
    if request.wait_seconds and not status.has_reached(request.milestone):
        # Without a coordinator the reply is immediate, and the client would spin.
        await asyncio.sleep(_POLL_SECONDS / 5)
    return status


async def fetch_live_statuses(
    context: ControlContext, records: list[TransferRecord]
) -> list[TransferStatus]:
    """Like fetch_live_status, with one call to each coordinating node, whatever its pull count."""
    statuses = {record.status.id: record.status for record in records}
    running = [record for record in records if record.is_running]

    async def fetch_from_node(node: int) -> None:
        revisions = {r.status.id: r.revision for r in running if r.status.coordinator == node}
        reply = None
        with suppress(DataUnavailableError):
            if context.membership.is_alive(node):
                reply = await context.rpc.call_control(
                    context.membership.get_address(node),
                    messages.GET_LIVE_STATUSES,
                    messages.TransferIds(tuple(revisions)),
                    timeout=_FORWARD_SECONDS,
                )
        for transfer_id, (revision, status) in reply.statuses.items() if reply else ():
            if revision >= revisions[transfer_id]:
                statuses[transfer_id] = status
                del revisions[transfer_id]
        # The others have ended or changed since they were read, or have no coordinator.
        reloaded = await load_records(context.catalog, list(revisions))
        for status in await run_all(
            fetch_live_status(context, record, messages.StatusRequest(record.status.id))
            if reply
            else _load_stale_status(context, record)
            for record in reloaded
        ):
            statuses[status.id] = replace(status, request=statuses[status.id].request)

    await run_all(map(fetch_from_node, {record.status.coordinator for record in running}))
    return list(statuses.values())


async def may_access_transfer(
    context: ControlContext, record: TransferRecord, caller: Caller
) -> bool:
    is_owner = (caller.name, caller.user_id) == (record.status.owner, record.owner_id)
    if caller.kind is Access.NODE or is_owner:
        return True
    return await context.authorizer.is_allowed(caller, "admin", record.status.request.name)


def _validate_seconds(name: str, seconds: float | None) -> None:
    if seconds is not None and not 0 < seconds < math.inf:
        raise InvalidRequestError(f"{name}={seconds} must be a positive, finite number of seconds")


def _require_same_request(record: TransferRecord, spec: SliceSpec, if_version: str | None) -> None:
    status = record.status
    is_joining = status.request == spec and status.state != "failed"
    if status.request.where == OMITTED_FILTER and not is_joining:
        raise TransferConflictError(f"transfer {status.id!r} already has another request")
    recorded = asdict(status.request) | {"if_version": record.if_version}
    for name, value in (asdict(spec) | {"if_version": if_version}).items():
        if value != recorded[name]:
            raise TransferConflictError(
                f"transfer {status.id!r} already has {name}={recorded[name]!r}, not {value!r}"
            )


def register_control(context: ControlContext) -> None:
    supervisor = get_supervisor(context)
    service = TransferService(context, supervisor)
    context.server.register(messages.PULL, service.start_pull)
    context.server.register(messages.GET_PULL, service.get_pull)
    context.server.register(messages.PLAN_PULL, service.plan_pull)
    context.server.register(messages.GET_TRANSFER, service.get_transfer)
    context.server.register(messages.LIST_TRANSFERS, service.list_transfers)
    context.server.register(messages.CANCEL_TRANSFER, service.cancel_transfer)
    context.server.register(messages.LIST_COORDINATED, service.list_coordinated)
    context.server.register(messages.GET_LIVE_STATUSES, service.get_live_statuses)
    register_source(context)
    register_relay(context)
    context.start_task(supervisor.resume_own_transfers())
    context.start_task(run_periodically(supervisor.take_over_transfers, WATCH_SECONDS))
    context.start_task(run_periodically(supervisor.expire_records, _EXPIRY_SECONDS))
