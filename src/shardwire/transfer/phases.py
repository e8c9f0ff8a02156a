"""The phases that take an attempt from acceptance to a replicated array.

Each phase starts from the catalog record alone and ends by writing it, so any node can resume.
"""

import asyncio
from functools import partial
from itertools import chain

from msgspec.structs import replace

from shardwire.arrays.records import (
    ArrayState,
    build_close_intent,
    build_publish,
    build_relocate,
    load_array,
    load_version,
)
from shardwire.errors import ArrayExistsError, DataUnavailableError, ShardwireError
from shardwire.maintenance.repair import replicate_shards
from shardwire.model import Version
from shardwire.scan.messages import Size
from shardwire.scan.pieces import sum_sizes
from shardwire.transfer.assignment import assign_parts, compute_reservations, exclude_members
from shardwire.transfer.attempt import Attempt
from shardwire.transfer.delivery import Delivery
from shardwire.transfer.messages import SliceSpec, Snapshot
from shardwire.transfer.receiver.messages import Part
from shardwire.transfer.receivers import connect_in_background, reserve_atomically
from shardwire.transfer.records import TransferRecord
from shardwire.transfer.relay import fetch_relayed_chunks
from shardwire.transfer.tasks import gather_results, run_until_first

_ARRAY_POLL_SECONDS = 0.5
# More count calls than this would delay the reply that accepts the transfer.
_MAX_EARLY_SHARD_COUNT = 16
# Below this size a catalog write takes longer than the rows do.
_SMALL_TRANSFER_BYTES = 256 << 10


def build_exists_error(spec: SliceSpec) -> ArrayExistsError:
    return ArrayExistsError(f"array {spec.name!r} already exists; pass replace=True or --replace")


async def accept_transfer(attempt: Attempt) -> None:
    snapshot = await attempt.get_snapshot()
    attempt.progress.finish_phase("accept")
    record = attempt.record.update_status(state="counting", source_version=snapshot.version_id)
    await attempt.save_record(record)


async def plan_transfer(attempt: Attempt) -> None:
    """Count the slice, partition it and reserve memory. It may run beside accept_transfer."""
    snapshot = await attempt.get_snapshot()
    if sum(bool(shard.shard.row_count) for shard in snapshot.shards) > _MAX_EARLY_SHARD_COUNT:
        await attempt.wait_for_acceptance()
    try:
        with connect_in_background(attempt.context):
            shard_runs = await attempt.counter.count_shards(snapshot)
    except ShardwireError:
        # The error would cancel the write that accepts the transfer.
        await attempt.wait_for_acceptance()
        raise
    await attempt.wait_for_acceptance()
    attempt.progress.finish_phase("count")
    runs = list(chain.from_iterable(shard_runs))
    parts, free_bytes = await _reserve_parts(attempt, snapshot, runs)
    total = sum_sizes(runs)
    record = attempt.record.update_status(
        state="streaming", row_count=total.row_count, logical_bytes=total.logical_bytes
    )
    row_counts = tuple(sum(run.row_count for run in sizes) for sizes in shard_runs)
    record = replace(
        record, source_layout=snapshot.layout, source_row_counts=row_counts, parts=parts
    )
    # Without the record a successor plans again, and the first plan's rows stay until the attempt
    # ends. So streaming precedes the write only if every receiver can hold its part twice.
    if all(part.stored_bytes <= free_bytes.get(part.node, 0) for part in parts):
        attempt.set_record(record)
        attempt.has_unsaved_plan = True
    else:
        await attempt.save_record(record)


async def _reserve_parts(
    attempt: Attempt, snapshot: Snapshot, runs: list[Size]
) -> tuple[tuple[Part, ...], dict[int, int]]:
    """Divide the runs among the reachable nodes. Also return the bytes that those have left."""
    context, record = attempt.context, attempt.record
    excluded: set[int] = set()
    has_retried = False
    while True:
        members = exclude_members(context.membership.list_members(), excluded)
        parts = assign_parts(runs, members, attempt.spec.partition)
        reservations = compute_reservations(parts, members, record.replicas)
        attempt.progress.finish_phase("plan")
        attempt.relayed_chunks, free_bytes = await asyncio.gather(
            fetch_relayed_chunks(context, snapshot, attempt.counter, parts),
            reserve_atomically(context, record.fence, reservations),
        )
        attempt.progress.finish_phase("reserve")
        if not (unreachable := reservations.keys() - free_bytes.keys()):
            return parts, free_bytes
        # If most nodes time out at once, the likelier cause is this node. Ask them once more.
        if has_retried or len(unreachable) <= len(reservations) // 2:
            excluded |= unreachable
        has_retried = True


def _is_small(record: TransferRecord) -> bool:
    return sum(part.stored_bytes for part in record.parts) < _SMALL_TRANSFER_BYTES


async def stream_and_commit(attempt: Attempt, delivery: Delivery) -> None:
    spec = attempt.spec
    needs_copies = attempt.record.replicas > 1 and attempt.record.status.row_count > 0

    async def save_plan() -> None:
        if attempt.has_unsaved_plan:
            await attempt.save_record(attempt.record)

    async def prepare_commit() -> None:
        if not _is_small(attempt.record):
            await attempt.retry_operation(save_plan)
            await delivery.nearly_delivered.wait()
        # Until the copies exist, the pinned snapshot is the second copy, so it must not expire.
        # The call overlaps the last rows. Earlier, a lost destination would strand more pins.
        if needs_copies:
            await attempt.retry_operation(partial(attempt.pin_snapshot, is_expiring=False))

    snapshot = await attempt.get_snapshot()
    await gather_results([prepare_commit(), delivery.deliver_parts()])
    attempt.progress.finish_phase("stream")
    # The commit compares the name, so a name that was unused at the start needs no read.
    state = ArrayState(spec.name)
    if spec.replace or attempt.has_tried_commit:
        state = await load_array(attempt.context.catalog, spec.name)
    if state.version is not None and not spec.replace:
        raise build_exists_error(spec)
    shards = await delivery.confirm_shards()
    attempt.has_tried_commit = True
    record = attempt.record
    version = Version(
        array=spec.name,
        id=record.intent_id,
        schema=snapshot.schema,
        replicas=record.replicas,
        shards=shards,
        pending_transfer=record.status.id if needs_copies else None,
    )
    transaction = build_publish(state, version)
    if not needs_copies:
        transaction |= build_close_intent(record.intent_id)
    status = replace(
        delivery.add_statistics(record.status),
        state="committed",
        progress=1.0,
        logical_bytes=sum(shard.logical_bytes for shard in shards),
        is_replicated=not needs_copies,
    )
    attempt.progress.finish_phase("commit")
    await attempt.save_record(replace(record, status=status), transaction)


async def replicate_array(attempt: Attempt, delivery: Delivery) -> None:
    """Make the destination's copies, unless the array is dropped or replaced first."""
    await run_until_first(_make_copies(attempt, delivery), _wait_for_retirement(attempt))
    if attempt.record.is_replicating:
        await finish_replication(attempt, is_replicated=True)


async def finish_replication(attempt: Attempt, **status_changes: object) -> None:
    """End replication without new copies, and leave the version to background repair."""
    record = attempt.record
    transaction = build_close_intent(record.intent_id)
    if loaded := await load_version(attempt.context.catalog, attempt.spec.name, record.intent_id):
        transaction |= build_relocate(replace(loaded[0], pending_transfer=None), loaded[1])
    await attempt.save_record(record.update_status(**status_changes), transaction)


async def _wait_for_retirement(attempt: Attempt) -> None:
    while True:
        await asyncio.sleep(_ARRAY_POLL_SECONDS)
        if await _load_current_version(attempt) is None:
            return


async def _load_current_version(attempt: Attempt) -> tuple[Version, int] | None:
    state = await load_array(attempt.context.catalog, attempt.spec.name)
    if state.version is None or state.version.id != attempt.record.intent_id:
        return None
    return state.version, state.version_revision


async def _make_copies(attempt: Attempt, delivery: Delivery) -> None:
    intent_id = attempt.record.intent_id
    while loaded := await _load_current_version(attempt):
        version, revision = loaded
        try:
            shards = await replicate_shards(attempt.context, version, intent_id)
        except DataUnavailableError:
            # A receiver may be lost. Its rows come again from the pinned snapshot.
            await delivery.deliver_parts()
            shards = await delivery.confirm_shards()
            if shards == version.shards:
                raise
            record = replace(attempt.record, status=delivery.add_statistics(attempt.record.status))
            await attempt.save_record(
                record, build_relocate(replace(version, shards=shards), revision)
            )
            continue
        attempt.progress.finish_phase("replicate")
        relocation = build_relocate(
            replace(version, shards=shards, pending_transfer=None), revision
        )
        await attempt.save_record(
            attempt.record.update_status(is_replicated=True),
            relocation | build_close_intent(intent_id),
        )
        return
