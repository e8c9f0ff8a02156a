"""A worker's roles in a mutation: coordinator, leader of a shard and holder of extents."""

import asyncio
import hashlib
import time
from collections.abc import (
    Awaitable,
    Callable,
    Hashable,
    Iterable,
    Mapping,
    MutableMapping,
    Sequence,
)
from contextlib import ExitStack
from functools import partial
from typing import TypeVar

import numpy as np
from cachetools import TTLCache
from msgspec.structs import replace

from shardwire.arrays.messages import ShardProof, StagedShard, WriteTicket
from shardwire.arrays.placement import get_scatter_offset
from shardwire.cluster.tasks import run_all
from shardwire.concurrency.cancellation import run_cancellable
from shardwire.concurrency.thread_pool import ThreadPool
from shardwire.concurrency.threads import create_bulk_pool
from shardwire.concurrency.working_memory import Reservation, WorkingMemory
from shardwire.context import WorkerContext
from shardwire.encoding import NO_ROWS, Selections
from shardwire.encoding import Indices as RowIndices
from shardwire.errors import DataUnavailableError
from shardwire.expressions.expression import limit_value_bytes
from shardwire.expressions.filters import list_selected_rows
from shardwire.manifest.pruning import select_extents
from shardwire.manifest.storage import load_manifest, save_manifest
from shardwire.manifest.table import Manifest
from shardwire.model.metadata import Extent, Shard
from shardwire.query import messages
from shardwire.query.column_plan import LayoutPlan
from shardwire.query.extent_plan import ExtentPlan, RewrittenBlocks
from shardwire.query.job_plans import load_plan
from shardwire.query.keyed_plan import UpsertPlan
from shardwire.query.messages import MutateExtentsRequest, MutateShardRequest, Rewrite
from shardwire.query.replacement import ReplacementWriter
from shardwire.query.results import QueryMemory
from shardwire.query.rewrite import compile_mutation, count_step_rows
from shardwire.query.scatter import Scatter
from shardwire.rpc.data_server import DataCall
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.dispatcher import BatchResult, Indices
from shardwire.scan.engine import Scan, ShardScan, get_engine, uses_arrow
from shardwire.scan.leases import LeasedBlocks, lease_blocks
from shardwire.scan.messages import ExtentBatch
from shardwire.scan.scheduler import LOCAL_TENANT, Job
from shardwire.scan.selection import select_rows

Result = TypeVar("Result")

_MAX_CACHED_EXTENT_COUNT = 1 << 20
_MAX_CACHED_JOB_COUNT = 1024
# One request to a holder shares extents that have about this many blocks in total.
_MAX_SHARED_BLOCK_COUNT = 2048
_OUTCOME_TTL_SECONDS = 600
# About the memory of one extent's outcome.
_OUTCOME_BYTES = 512


class _Outcomes(dict[str, tuple[Rewrite, float] | None]):
    """By extent ID: the rewrite and the time at which it started, or None if no row matches."""

    def __init__(self) -> None:
        # On the coordinator: each leader's response, and the time at which it was requested.
        self.responses: dict[Shard, tuple[messages.MutateShardResponse, float]] = {}
        # The total size of all matched_rows.
        self.row_bytes = 0


class MutationService:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._engine = get_engine(context)
        self._max_value_bytes = QueryMemory(context.config.memory_bytes).query_limit
        # For blocks that wait for other holders. No scheduler task waits for this memory.
        self._output_memory = WorkingMemory(context.config.memory_bytes)
        # These threads wait for other holders. One batch takes at most an eighth of them.
        self._batch_thread_count = context.config.core_count // 2 + 1
        self._writers = create_bulk_pool(8 * self._batch_thread_count)
        # These have normal priority, and serve short jobs.
        self._short_writers = ThreadPool(8 * self._batch_thread_count, "writer")
        # After a commit conflict the mutation runs again under the same intent, and scans only the
        # shards and extents that the other writer added.
        self._outcomes: MutableMapping[messages.MutationJob, _Outcomes] = TTLCache(
            _MAX_CACHED_EXTENT_COUNT, _OUTCOME_TTL_SECONDS, getsizeof=_measure_outcomes
        )
        self._inserted_shards: MutableMapping[Hashable, tuple[StagedShard | None, float]] = (
            TTLCache(_MAX_CACHED_JOB_COUNT, _OUTCOME_TTL_SECONDS)
        )

    def run_mutation(
        self, request: messages.RunMutationRequest, call: DataCall
    ) -> Awaitable[messages.RunMutationResponse]:
        return self._run_with_plan(request.job, partial(self._mutate_shards, request))

    def mutate_shard(
        self, request: MutateShardRequest, call: DataCall
    ) -> Awaitable[messages.MutateShardResponse]:
        manifest = load_manifest(self._context, request.assignment.shard)
        return self._run_with_plan(request.job, partial(self._lead_shard, request, manifest))

    def mutate_extents(
        self, request: MutateExtentsRequest, call: DataCall
    ) -> Awaitable[messages.MutateExtentsResponse]:
        return self._run_with_plan(request.job, partial(self._rewrite_batch, request))

    def _run_with_plan(
        self, job: messages.MutationJob, run: Callable[[ExtentPlan], Awaitable[Result]]
    ) -> Awaitable[Result]:
        """Compile on this thread. Staged rows load on another, so the caller gets heartbeats."""
        if job.mutation.rows is None:
            return run(load_plan(self._context, job))

        async def load_and_run() -> Result:
            while True:
                try:
                    plan = await run_cancellable(partial(load_plan, self._context, job))
                except SenderBusyError as error:
                    await asyncio.sleep(error.retry_seconds)
                else:
                    return await run(plan)

        return load_and_run()

    async def _mutate_shards(
        self, request: messages.RunMutationRequest, plan: ExtentPlan
    ) -> messages.RunMutationResponse:
        peers = self._engine.peers
        await peers.verify_suspects(request.suspects)
        job, scatter = request.job, Scatter(peers, request.version, plan.filter)
        build_request = partial(MutateShardRequest, job, suspects=peers.list_live_suspects())
        outcomes, start_time = self._outcomes.setdefault(job, _Outcomes()), time.monotonic()

        async def call_leader(assignment: messages.ShardAssignment) -> messages.MutateShardResponse:
            if earlier := outcomes.responses.get(assignment.shard):
                age_seconds = earlier[0].reused_age_seconds + start_time - earlier[1]
                return replace(earlier[0], reused_age_seconds=age_seconds, core_seconds=0.0)
            message = build_request(assignment)
            response = await scatter.call_leader(assignment, messages.MUTATE_SHARD, message)
            outcomes.responses[assignment.shard] = response, start_time
            outcomes.row_bytes += len(response.matched_rows)
            self._outcomes[job] = outcomes
            return response

        async with scatter.limit_time(request.timeout):
            responses = await run_all(map(call_leader, scatter.assignments.values()))
            inserted, insert_time = None, start_time
            if isinstance(plan, UpsertPlan):
                matched_rows = _unite_rows(response.matched_rows for response in responses)
                inserted, insert_time = await self._stage_inserted_rows(job, plan, matched_rows)
        shards = zip(scatter.assignments, (each.shard for each in responses), strict=True)
        return messages.RunMutationResponse(
            {index: shard for index, shard in shards if shard is not None},
            sum(response.row_count for response in responses),
            max(0.0, start_time - insert_time, *(each.reused_age_seconds for each in responses)),
            _sum_step_counts(response.step_row_counts for response in responses),
            inserted,
            max((response.core_seconds for response in responses), default=0.0),
        )

    async def _stage_inserted_rows(
        self, job: messages.MutationJob, plan: UpsertPlan, matched_rows: bytes
    ) -> tuple[StagedShard | None, float]:
        """Return the shard and when it was stored. An attempt with equal matches reuses it."""
        assert job.mutation.rows is not None
        owner, key = job.mutation.rows.shard.node, (job, hashlib.sha256(matched_rows).digest())

        def stage_rows() -> StagedShard | None:
            blocks = plan.gather_unmatched_rows(np.frombuffer(matched_rows, np.int32))
            if blocks is None:
                return None
            writer = ReplacementWriter(self._context, job.ticket, owner, plan.schema)
            index = get_scatter_offset(job.ticket.intent_id)
            extents, incarnations = writer.upload_rows(blocks, None, index, is_insert=True)
            return self._stage_shard(job.ticket, owner, extents, incarnations)

        if (result := self._inserted_shards.get(key)) is None:
            start_time = time.monotonic()
            shard = await asyncio.wrap_future(self._short_writers.submit(stage_rows))
            result = self._inserted_shards[key] = shard, start_time
        return result

    async def _lead_shard(
        self, request: MutateShardRequest, manifest: Manifest, plan: ExtentPlan
    ) -> messages.MutateShardResponse:
        await self._engine.peers.verify_suspects(request.suspects)
        indices = select_extents(manifest, plan.filter)
        job, assignment, start_time = request.job, request.assignment, time.monotonic()
        outcomes = self._outcomes.setdefault(job, _Outcomes())

        async def run_batch(node: int, batch: ExtentBatch, batch_indices: Indices) -> BatchResult:
            suspects = self._engine.peers.list_live_suspects()
            message = MutateExtentsRequest(job, assignment, suspects, batch, batch_indices.tolist())
            if node == self._context.config.node:
                response = await self._rewrite_batch(message, plan)
            else:
                response = await self._engine.peers.call_node(
                    node, messages.MUTATE_EXTENTS, message
                )

            async def accept_rewrites() -> None:
                for position in set(range(len(batch.ids))).difference(response.report.missing):
                    rewrite = response.rewrites.get(position)
                    outcomes[batch.ids[position]] = (rewrite, start_time) if rewrite else None
                    outcomes.row_bytes += len(rewrite.matched_rows) if rewrite else 0

            return BatchResult(response.report, accept_rewrites)

        extent_ids = manifest.ids[indices].tolist()
        is_scanned = np.fromiter(map(outcomes.__contains__, extent_ids), np.bool_)
        scan = self._get_scan(request, plan)
        shard_scan = ShardScan(
            scan, manifest, indices[~is_scanned], assignment.start_row, run_batch
        )
        await shard_scan.run(assignment.array)
        self._outcomes[job] = outcomes
        pairs = zip(indices.tolist(), map(outcomes.__getitem__, extent_ids), strict=True)
        changes = {index: outcome for index, outcome in pairs if outcome}
        if not changes:
            return messages.MutateShardResponse(None, 0, 0.0, core_seconds=scan.core_seconds)
        rewrites = {index: rewrite for index, (rewrite, _) in changes.items()}
        return messages.MutateShardResponse(
            await self._run_writer(
                scan, partial(self._replace_extents, request, manifest, rewrites)
            ),
            sum(rewrite.row_count for rewrite in rewrites.values()),
            max(start_time - rewrite_time for _, rewrite_time in changes.values()),
            _sum_step_counts(rewrite.step_row_counts for rewrite in rewrites.values()),
            _unite_rows(rewrite.matched_rows for rewrite in rewrites.values()),
            scan.core_seconds,
        )

    async def _rewrite_batch(
        self, request: MutateExtentsRequest, plan: ExtentPlan
    ) -> messages.MutateExtentsResponse:
        await self._engine.peers.verify_suspects(request.suspects)
        if isinstance(plan, LayoutPlan):
            return await self._share_batch(request, plan)
        context, scan = self._context, self._get_scan(request, plan)
        writer = self._create_writer(request, plan)
        matches: dict[str, tuple[Selections, int]] = {}
        rewrites: dict[int, Rewrite] = {}
        writer_slots = asyncio.Semaphore(self._batch_thread_count)

        def find_matches(extents: ExtentBatch) -> None:
            with lease_blocks(context.store, extents, len(plan.schema), plan.filter) as blocks:
                if request.job.mutation.rows is None:
                    arguments = blocks, request.job.mutation, request.job.ticket.schema
                    selections = scan.select_runner(extents)(_apply_filter, *arguments)
                else:
                    # Only the worker has compiled the staged rows.
                    selections = blocks.apply_filter(plan.filter)
            for position in np.flatnonzero(selections.offsets != NO_ROWS).tolist():
                matches[extents.ids[position]] = selections, position

        def select_step_rows(position: int) -> list[tuple[ExtentPlan, RowIndices | None]]:
            extent, steps = request.batch.take_extents([position]), []
            for mutation in request.job.steps:
                step = compile_mutation(mutation, request.job.ticket.schema)
                selections = select_rows(context.store, extent, len(plan.schema), step.filter)
                steps.append((step, list_selected_rows(selections, 0)))
            return steps

        def rewrite_extent(position: int) -> None:
            index = request.extent_indices[position]
            base = load_manifest(context, request.assignment.shard)[index]
            rows = list_selected_rows(*matches[base.id])
            compute_blocks = limit_value_bytes(self._max_value_bytes)(plan.rewrite_extent)
            try:
                select_steps = partial(select_step_rows, position)
                steps = scan.job.run_task(select_steps) if request.job.steps else []
            except DataUnavailableError:
                report.missing.append(position)
                return
            with ExitStack() as resources:
                output = resources.enter_context(Reservation(self._output_memory, scan.job))
                try:
                    stored = resources.enter_context(context.store.open(base.id))
                    blocks = _compute_output(
                        scan.job,
                        output,
                        partial(compute_blocks, base, stored.get_block, rows, steps),
                    )
                except DataUnavailableError:
                    report.missing.append(position)
                    return
                row_count = base.row_count if rows is None else len(rows)
                extents, incarnations = writer.write_extents(base, index, blocks, stored.get_block)
                rewrites[position] = Rewrite(
                    row_count,
                    None if blocks.is_unchanged else extents,
                    incarnations,
                    count_step_rows(base, steps),
                    b"" if blocks.matched_rows is None else blocks.matched_rows.tobytes(),
                )

        async def run_rewrite(position: int) -> None:
            async with writer_slots:
                await self._run_writer(scan, partial(rewrite_extent, position))

        report = await scan.run_batch(request.batch, find_matches)
        positions = [i for i, extent_id in enumerate(request.batch.ids) if extent_id in matches]
        await run_all(map(run_rewrite, positions))
        return messages.MutateExtentsResponse(report, rewrites)

    async def _share_batch(
        self, request: MutateExtentsRequest, plan: LayoutPlan
    ) -> messages.MutateExtentsResponse:
        """Like _rewrite_batch, with one call to each holder for many extents."""
        context, scan = self._context, self._get_scan(request, plan)
        writer = self._create_writer(request, plan)
        dropped_bytes: dict[str, int] = {}
        rewrites: dict[int, Rewrite] = {}

        def measure_extents(extents: ExtentBatch) -> None:
            sizes = plan.measure_dropped_bytes(context.store, extents)
            dropped_bytes.update(zip(extents.ids, sizes, strict=True))

        def share_extents(positions: Sequence[int]) -> None:
            manifest = load_manifest(context, request.assignment.shard)
            indices = [request.extent_indices[position] for position in positions]
            bases = [(base, dropped_bytes[base.id]) for base in map(manifest.__getitem__, indices)]
            shared = writer.share_extents(plan.derive_extents(bases), len(plan.schema))
            for position, index, (base, _), result in zip(
                positions, indices, bases, shared, strict=True
            ):
                if result is None:
                    scan.job.require_active()
                    try:
                        with context.store.open(base.id) as stored:
                            copy = plan.rewrite_extent(base, stored.get_block, None)
                    except DataUnavailableError:
                        report.missing.append(position)
                        continue
                    assert copy.all_columns is not None
                    with Reservation(self._output_memory, scan.job):
                        result = writer.upload_rows(
                            copy.all_columns, copy.live_indices, index, copy.ancestry
                        )
                rewrites[position] = Rewrite(base.row_count, *result)

        report = await scan.run_batch(request.batch, measure_extents)
        positions = [i for i, key in enumerate(request.batch.ids) if key in dropped_bytes]
        step = _MAX_SHARED_BLOCK_COUNT // max(len(plan.next_schema), 32) + 1
        for start in range(0, len(positions), step):
            await self._run_writer(scan, partial(share_extents, positions[start : start + step]))
        return messages.MutateExtentsResponse(report, rewrites)

    def _create_writer(self, request: MutateShardRequest, plan: ExtentPlan) -> ReplacementWriter:
        owner = request.assignment.shard.node
        return ReplacementWriter(self._context, request.job.ticket, owner, plan.next_schema)

    def _get_scan(self, request: MutateShardRequest, plan: ExtentPlan) -> Scan:
        job = self._context.scheduler.get_job(LOCAL_TENANT, request.assignment.scan_id)
        return self._engine.get_scan(job, uses_arrow(plan.filter), has_side_effects=True)

    def _run_writer(self, scan: Scan, function: Callable[[], Result]) -> asyncio.Future[Result]:
        writers = self._short_writers if scan.job.is_short else self._writers
        return asyncio.wrap_future(writers.submit(function))

    def _replace_extents(
        self, request: MutateShardRequest, manifest: Manifest, rewrites: Mapping[int, Rewrite]
    ) -> StagedShard:
        extents = manifest.replace_extents(
            {index: each.extents for index, each in rewrites.items() if each.extents is not None}
        )
        incarnations = {pair for rewrite in rewrites.values() for pair in rewrite.incarnations}
        owner = request.assignment.shard.node
        return self._stage_shard(request.job.ticket, owner, extents, incarnations)

    def _stage_shard(
        self,
        ticket: WriteTicket,
        owner: int,
        extents: Sequence[Extent],
        incarnations: set[tuple[int, str]],
    ) -> StagedShard:
        shard = save_manifest(self._context, ticket.intent_id, owner, extents, ticket.replicas)
        proof = ShardProof(ticket.intent_id, shard, sorted(incarnations))
        return StagedShard(owner, self._context.signer.sign(proof))


def _apply_filter(blocks: LeasedBlocks, mutation: messages.Mutation, schema: bytes) -> Selections:
    return blocks.apply_filter(compile_mutation(mutation, schema).filter)


def _compute_output(
    job: Job, output: Reservation, compute_blocks: Callable[[], RewrittenBlocks]
) -> RewrittenBlocks:
    """Blocks for which `output` has no room are discarded, and computed again once it has."""

    def compute_or_measure() -> RewrittenBlocks | int:
        blocks = compute_blocks()
        byte_count = sum(map(len, blocks.changed.values()))
        return blocks if output.try_reserve_bytes(byte_count) else byte_count

    while isinstance(result := job.run_task(compute_or_measure), int):
        output.reserve_bytes(result)
    return result


def _sum_step_counts(counts: Iterable[tuple[int, ...]]) -> tuple[int, ...]:
    """A shard without matching rows has no counts."""
    return tuple(map(sum, zip(*filter(None, counts), strict=True)))


def _unite_rows(parts: Iterable[bytes]) -> bytes:
    """Return the sorted, distinct indices of several `matched_rows`."""
    indices = np.sort(np.frombuffer(b"".join(parts), np.int32))
    return indices[np.diff(indices, prepend=-1) > 0].tobytes()


def _measure_outcomes(outcomes: _Outcomes) -> int:
    min_size = _MAX_CACHED_EXTENT_COUNT // _MAX_CACHED_JOB_COUNT
    size = len(outcomes) + len(outcomes.responses) + outcomes.row_bytes // _OUTCOME_BYTES
    return min(max(size, min_size), _MAX_CACHED_EXTENT_COUNT)
