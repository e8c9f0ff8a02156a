"""The worker's part of compaction."""

import logging
import random
import time
from collections.abc import Callable, Sequence
from contextlib import ExitStack, suppress
from functools import partial

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from shardwire.arrays.layout import partition_sizes
from shardwire.arrays.messages import ExtentProof
from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.arrays.worker import create_uploader
from shardwire.bulk.channel import Callback
from shardwire.concurrency.threads import create_bulk_pool
from shardwire.context import WorkerContext
from shardwire.encoding import (
    SIZE,
    Block,
    BlockTable,
    Indices,
    copy_verified_blocks,
    decode_column,
    encode_column,
    gather_blocks,
    list_blocks,
)
from shardwire.errors import CorruptDataError, DataUnavailableError, InsufficientMemoryError
from shardwire.maintenance.compaction import messages, policy
from shardwire.maintenance.compaction.messages import (
    RewriteRequest,
    RewriteResult,
    RewrittenRun,
    Run,
)
from shardwire.maintenance.jobs import Lease, register_job
from shardwire.maintenance.messages import JOB_POLL_TIMEOUT_SECONDS
from shardwire.manifest.bounds import measure_block_bounds
from shardwire.manifest.deletions import list_live_rows, read_deleted_rows
from shardwire.manifest.lineage import assign_ancestry, concatenate_ancestries
from shardwire.manifest.provenance import concatenate_provenance
from shardwire.manifest.storage import load_manifest, save_manifest
from shardwire.model.metadata import Extent, Shard
from shardwire.model.schema import deserialize_schema, is_string_type
from shardwire.rpc.data_server import DataCall
from shardwire.scan.extent_loading import fetch_extent, load_extent_blocks
from shardwire.scan.scheduler import COMPACTION_TENANT

logger = logging.getLogger(__name__)

# A job starts no further run after this time, so that its results are committed soon.
_MAX_JOB_SECONDS = 2.0
_TASK_STORED_BYTES = 2 << 20


def register_compaction(context: WorkerContext) -> None:
    def rewrite_runs(request: RewriteRequest, lease: Lease) -> RewriteResult:
        return _Rewriter(context, request).rewrite_runs(lease)

    def plan_runs(request: messages.PlanRequest, call: DataCall) -> messages.CompactionPlan:
        manifest = load_manifest(context, request.shard)
        ranges = policy.plan_runs(
            manifest,
            request.target_bytes,
            request.is_growing,
            request.is_pulled,
            request.skipped_count,
        )
        runs = (manifest[each.start : each.stop] for each in ranges)
        return messages.CompactionPlan(
            [tuple(replace(extent, bounds=b"") for extent in run) for run in runs]
        )

    def replace_runs(request: messages.ReplaceRequest, call: DataCall) -> Shard:
        shard, manifest = request.shard, load_manifest(context, request.shard)
        if (compacted := policy.apply_rewrites(manifest, request.rewrites)) is manifest:
            return shard
        return save_manifest(context, request.intent_id, shard.node, compacted, request.replicas)

    context.server.register(messages.PLAN_RUNS, plan_runs)
    register_job(context, messages.REWRITE_RUNS, rewrite_runs)
    context.server.register(messages.REPLACE_RUNS, replace_runs)


class _Rewriter:
    def __init__(self, context: WorkerContext, request: RewriteRequest) -> None:
        self._context = context
        self._runs = request.runs
        self._thread_count = 1 if request.is_sequential else context.config.core_count
        self._schema = request.ticket.schema
        self._job = context.scheduler.get_job(COMPACTION_TENANT, "compaction")
        self._uploader = create_uploader(context, request.ticket, 3 * JOB_POLL_TIMEOUT_SECONDS)
        self._result = RewriteResult()

    def rewrite_runs(self, lease: Lease) -> RewriteResult:
        deadline, result = time.monotonic() + _MAX_JOB_SECONDS, self._result

        def rewrite_run(run: Run) -> None:
            if result.lacks_memory or lease.is_expired() or time.monotonic() > deadline:
                return
            try:
                extent = self._rewrite_run(run)
                result.rewrites.append(RewrittenRun([each.id for each in run], extent))
            except InsufficientMemoryError:
                result.lacks_memory = True
            except DataUnavailableError as error:
                logger.info("cannot compact extent %s: %s", run[0].id, error)

        with create_bulk_pool(min(self._thread_count, len(self._runs))) as pool:
            list(pool.map(rewrite_run, self._runs))
        return result

    def _rewrite_run(self, run: Run) -> Extent:
        context = self._context
        byte_count = 3 * sum(extent.stored_bytes for extent in run)
        with context.scheduler.memory.reserve_bytes(byte_count, _MAX_JOB_SECONDS):
            keeps_holders = len(run) == 1 and not run[0].is_misplaced
            if keeps_holders and not (run[0].deleted_count or run[0].has_gaps):
                blocks = load_extent_blocks(context, run[0])
                return replace(run[0], bounds=measure_block_bounds(blocks))
            # A merge scatters its further copies, so that many nodes can serve appended rows.
            staged = self._uploader.upload_extent(
                self._merge_run(run),
                context.config.node,
                random.randrange(SCATTER_WIDTH * len(context.directory.list_members())),
                preferred_nodes=run[0].holders if keeps_holders else (),
            )
        if staged.extent.row_count != sum(extent.row_count for extent in run):
            raise CorruptDataError("the blocks do not have the manifest's row counts")
        for proof in (context.signer.verify(each, ExtentProof) for each in staged.proofs):
            self._result.incarnations.add((proof.extent.holders[0], proof.incarnation))
        provenance = concatenate_provenance(staged.extent.id, run)
        extent = replace(staged.extent, provenance=provenance)
        return assign_ancestry(extent, concatenate_ancestries(run))

    def _merge_run(self, run: Run) -> list[Block]:
        with suppress(CorruptDataError):
            return self._merge_copies(run)
        # The store no longer has the corrupt copies, so other holders supply them.
        return self._merge_copies(run)

    def _merge_copies(self, run: Run) -> list[Block]:
        with ExitStack() as resources:
            tables = [self._open_extent(extent, resources) for extent in run]
            run_function = self._context.bulk.select_runner(sum(e.stored_bytes for e in run))
            return run_function(
                _merge_extents, run, tables, self._schema, Callback(self._job.run_task)
            )

    def _open_extent(self, extent: Extent, resources: ExitStack) -> BlockTable:
        store = self._context.store
        if self._context.config.node in extent.holders and store.contains(extent.id):
            with suppress(DataUnavailableError):
                indices = np.arange(store.count_blocks([extent.id])[0])
                return resources.enter_context(store.open_table([extent.id], indices))
        return fetch_extent(self._context, extent)


def _merge_extents(
    run: Run,
    tables: Sequence[BlockTable],
    schema: bytes,
    run_task: Callable[[Callable[[], None]], None],
) -> list[Block]:
    """`run_task` gives each few columns a turn on the worker's scheduler."""
    types, gathered = deserialize_schema(schema).types, list[Block]()
    live_rows = list(map(partial(_read_live_rows, len(types)), run, tables))

    def merge_columns(columns: slice) -> None:
        sources = (BlockTable(memory, entries[:, columns]) for memory, entries in tables)
        copies = [list_blocks(copy_verified_blocks(source), 0) for source in sources]
        gathered.extend(_merge_blocks(list(zip(copies, live_rows, strict=True)), types[columns]))

    sizes = np.sum([table.entries[0, : len(types), SIZE] for table in tables], axis=0).tolist()
    for columns in partition_sizes(sizes, sum(sizes) // _TASK_STORED_BYTES + 1):
        if columns.start < columns.stop:
            run_task(Callback(partial(merge_columns, columns)))
    return gathered


def _merge_blocks(
    pieces: Sequence[tuple[list[Block], Indices | None]], types: Sequence[pa.DataType]
) -> list[Block]:
    blocks = gather_blocks(pieces)
    for index, data_type in enumerate(types if len(pieces) > 1 else ()):
        # A gather keeps the prefixes and exponents that were chosen for a few rows each.
        is_plain_string = is_string_type(data_type) and not pa.types.is_dictionary(data_type)
        if is_plain_string or data_type in (pa.float32(), pa.float64()):
            encoded = encode_column(decode_column(blocks[index], data_type))
            blocks[index] = min(encoded, blocks[index], key=len)
    return blocks


def _read_live_rows(column_count: int, extent: Extent, table: BlockTable) -> Indices | None:
    """Return None if all rows are live."""
    if not extent.deleted_count:
        return None

    def get_block(index: int) -> Block:
        source = BlockTable(table.memory, table.entries[:, index : index + 1])
        return list_blocks(copy_verified_blocks(source), 0)[0]

    row_count = extent.row_count + extent.deleted_count
    return list_live_rows(read_deleted_rows(get_block, column_count, row_count))
