"""Coordinates a restore: load the shards, add the missing copies, and publish a new version.

Under the same name, extents keep their IDs. So the copies that are still in memory are neither read
nor stored twice, and the next backup is incremental.
"""

import asyncio
from collections.abc import Sequence
from functools import partial
from itertools import accumulate

from msgspec.structs import replace

from shardwire.arrays import intents, records
from shardwire.arrays.appends import list_writable_nodes
from shardwire.arrays.assembly import verify_staged_shards
from shardwire.arrays.commit import load_commit_state
from shardwire.arrays.layout import MAX_SHARDS_PER_NODE
from shardwire.arrays.messages import MutationRequest, Receipt, StagedShard
from shardwire.arrays.mutations import build_node_ticket
from shardwire.arrays.placement import resolve_replicas
from shardwire.backup import messages
from shardwire.backup.balance import list_runners, plan_holder_moves
from shardwire.backup.health import select_backup
from shardwire.backup.inventory import find_backups, load_inventory, read_record, run_on_nodes
from shardwire.backup.member_views import (
    collect_garbage,
    refresh_member_views,
    wait_for_registrations,
)
from shardwire.backup.messages import (
    Backup,
    BackupRecord,
    RestoreRequest,
    RestoreTarget,
    ShardSection,
)
from shardwire.backup.operations import retry_step
from shardwire.catalog.version_index import PARTITIONED
from shardwire.cluster.holder_fence import load_holder_fence
from shardwire.cluster.placement import choose_partition_node
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext
from shardwire.errors import (
    ArrayExistsError,
    ConflictError,
    CorruptDataError,
    DataUnavailableError,
    InsufficientMemoryError,
)
from shardwire.maintenance.colocation import Colocation
from shardwire.maintenance.exclusive_intent import ExclusiveIntent, Priority, get_copy_intent_id
from shardwire.maintenance.jobs import LEASE_SECONDS, run_job
from shardwire.maintenance.repair import repair_all_shards
from shardwire.maintenance.snapshot import get_snapshot_reader
from shardwire.model.metadata import Shard, Version, generate_id
from shardwire.rpc.endpoint import Caller
from shardwire.security.principals import build_authorization
from shardwire.transfer.reuse.search import copy_pull

_PlannedShard = tuple[int, tuple[ShardSection, ...]]


async def restore_backup(
    context: ControlContext, request: RestoreRequest, caller: Caller
) -> list[Backup]:
    inventory = await load_inventory(context, request.array)
    locations = await find_backups(context, inventory, request.array, request.version)
    errors: dict[tuple[Shard, ...], CorruptDataError] = {}
    # All backups of a version have the same rows, but not always the same files.
    while locations:
        location = await select_backup(context, inventory, locations)
        locations = [each for each in locations if each != location and not each.backup.error]
        record = await read_record(context, location)
        if record.version.shards not in errors:
            try:
                await _restore_record(context, request, caller, location.backup_id, record)
                return [location.backup]
            except CorruptDataError as error:
                errors[record.version.shards] = error
    raise next(iter(errors.values()))


async def _restore_record(
    context: ControlContext,
    request: RestoreRequest,
    caller: Caller,
    backup_id: str,
    record: BackupRecord,
) -> None:
    array, catalog = request.new_name, context.catalog
    authorization = build_authorization(caller, ("admin", request.array), ("admin", array))
    namespace = _choose_namespace(request, record)
    versions = [backup_id.partition("-")[2]]
    build_event = partial(context.audit.build_event, caller, "restore_backup", versions=versions)
    events = build_event(request.array)
    if array != request.array:
        events |= build_event(array, source=request.array)

    async def load_and_publish(intent: ExclusiveIntent) -> None:
        if await _load_commit_base(context, request) is None:
            return
        await wait_for_registrations(context)
        await context.membership.refresh()
        member_revision = context.membership.revision
        await refresh_member_views(context)
        version = await _load_version(context, request, backup_id, record, intent.id)
        receipt = Receipt(version.id, sum(shard.row_count for shard in record.version.shards))
        while base := await _load_commit_base(context, request):
            state, revision = base
            await catalog.commit(
                records.build_publish(state, version)
                | intents.build_commit_intent(array, request.operation_id, revision, receipt)
                | await intent.load_copy_fence(member_revision)
                | await load_holder_fence(context.membership, version, (), member_revision)
                | await context.authorizer.fence_grants(authorization)
                | events
            )

    for is_last_attempt in (False, True):
        intent = ExclusiveIntent(catalog, get_copy_intent_id(namespace), array, Priority.OPERATOR)
        keeps_other_copies = await intent.open()
        try:
            step = retry_step(partial(load_and_publish, intent), request.timeout_seconds)
            return await intent.renew_during(step)
        except InsufficientMemoryError:
            if is_last_attempt or not keeps_other_copies:
                raise
            # The intent keeps the copies of an interrupted repair, whose jobs may still add more.
            await intent.renew_during(asyncio.sleep(LEASE_SECONDS))
        finally:
            await intent.close()
        await collect_garbage(context)


def _choose_namespace(request: RestoreRequest, record: BackupRecord) -> str:
    if request.new_name == request.array:
        return records.get_namespace(replace(record.version, array=request.array))
    return records.build_namespace(request.new_name, request.operation_id)


async def _choose_partition_owners(
    context: ControlContext, version: Version, nodes: Sequence[int], keeps_layout: bool
) -> list[int]:
    """Return each shard's owner. A partition joins those of the colocated arrays that exist."""
    snapshot = await get_snapshot_reader(context.catalog, frozenset([PARTITIONED])).read_snapshot()
    current = Colocation(snapshot, frozenset(nodes)).get_owners(version)
    owners = []
    for index, indices in enumerate(version.list_published_shards()):
        shards = version.shards[indices]
        if current and version.ordering.colocation_id:
            preferred = current[index]
        else:
            preferred = shards[0].node if keeps_layout else nodes[index % len(nodes)]
        owners += [choose_partition_node(index, nodes, [preferred])] * len(shards)
    return owners


async def _load_commit_base(
    context: ControlContext, request: RestoreRequest
) -> tuple[records.ArrayState, int] | None:
    """Return the array's state and the revision of the client's intent, or None once committed."""
    array, intent_id = request.new_name, request.operation_id
    state, states = await load_commit_state(context, intent := MutationRequest(array, intent_id))
    if states.get_outcome(intent):
        return None
    if state.version is not None and not request.replace:
        raise ArrayExistsError(f"array {array!r} already exists; restore it with replace")
    return state, states.open_revisions[intent_id]


async def _load_version(
    context: ControlContext,
    request: RestoreRequest,
    backup_id: str,
    record: BackupRecord,
    intent_id: str,
) -> Version:
    array, operation_id = request.array, request.operation_id
    target = RestoreTarget(
        generate_id(), intent_id, "" if request.new_name == array else operation_id
    )
    members = context.membership.list_members()
    domain_count = len({member.failure_domain for member in members})
    replicas = resolve_replicas(members, min(record.version.replicas, domain_count))
    nodes = list_writable_nodes(context, replicas)
    saved = record.version.shards
    keeps_layout = record.nodes == tuple(m.node for m in members if not m.is_draining)
    moves = messages.HolderMoves()
    if keeps_layout:
        moves = await plan_holder_moves(context, array, target.attempt_id, saved, nodes, replicas)
    is_partitioned = bool(record.version.ordering.partition_by)
    keeps_shards = keeps_layout or is_partitioned
    owners = [shard.node for shard in saved]
    if is_partitioned:
        owners = await _choose_partition_owners(context, record.version, nodes, keeps_layout)
    whole_sections = [(ShardSection(shard, 0, shard.row_count),) for shard in saved]
    planned: Sequence[_PlannedShard] = list(zip(owners, whole_sections, strict=True))
    planned = planned if keeps_shards else divide_shards(saved, nodes)

    async def load_shard(plan: _PlannedShard) -> StagedShard:
        owner = plan[0] if context.membership.get_member(plan[0]) else nodes[0]
        sections = tuple(section for section in plan[1] if section.start_row < section.stop_row)
        if not sections:
            return StagedShard(owner)
        job = messages.LoadShardRequest(
            array, backup_id, target, owner, replicas, sections, keeps_layout, moves, is_partitioned
        )
        return await run_job(context, list_runners(owner, nodes), messages.LOAD_SHARD, job)

    staged = await map_concurrently(load_shard, planned, MAX_SHARDS_PER_NODE * len(nodes))
    if record.keys is not None:
        # Their ID is their digest. The nodes that will hold them fetch them from any other.
        job = messages.LoadObjectsRequest(array, replace(target, id_salt=""), (record.keys.id,))
        await run_on_nodes(context, messages.LOAD_OBJECTS, job)
    version_id = generate_id()
    version = replace(
        record.version,
        array=request.new_name,
        id=version_id,
        namespace=_choose_namespace(request, record),
        pull=copy_pull(record.version, version_id),
        replicas=replicas,
        pending_transfer=None,
        published_row_counts=record.version.published_row_counts if keeps_shards else (),
    )
    try:
        ticket = build_node_ticket(context, version, intent_id)
        version = replace(version, shards=await verify_staged_shards(context, ticket, staged))
        shards = await repair_all_shards(context, version, intent_id, frozenset(nodes))
    except DataUnavailableError as error:
        # A node has failed since it loaded its files, so the next attempt reads them again.
        raise ConflictError(str(error)) from None
    return replace(version, shards=shards)


def divide_shards(shards: Sequence[Shard], nodes: Sequence[int]) -> list[_PlannedShard]:
    """Give each node consecutive sections of `shards` with about the same stored size."""
    shards = [shard for shard in shards if shard.row_count]
    *offsets, total_bytes = accumulate((shard.stored_bytes for shard in shards), initial=0)

    def find_row(shard: Shard, offset: int, node_index: int) -> int:
        position = total_bytes * node_index // len(nodes) - offset
        return min(max(position, 0), shard.stored_bytes) * shard.row_count // shard.stored_bytes

    def list_sections(index: int) -> tuple[ShardSection, ...]:
        return tuple(
            ShardSection(shard, find_row(shard, offset, index), find_row(shard, offset, index + 1))
            for shard, offset in zip(shards, offsets, strict=True)
        )

    return [(node, list_sections(index)) for index, node in enumerate(nodes)]
