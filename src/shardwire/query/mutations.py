"""A worker's two roles in an update or delete: rewriting its extents, and assembling shards."""

import threading
import time
from collections import ChainMap, defaultdict
from collections.abc import Mapping, MutableMapping, Sequence
from dataclasses import dataclass

from cachetools import TTLCache

from shardwire.arrays.messages import ShardProof, StagedShard, WriteTicket
from shardwire.context import WorkerContext
from shardwire.manifest.storage import load_manifest, save_manifest
from shardwire.model import Extent, NodeAddress, Shard
from shardwire.query import messages
from shardwire.query.messages import MutationTaskRequest, MutationTaskResponse, Task
from shardwire.query.replacement import ReplacementWriter
from shardwire.query.rewrite import compile_mutation
from shardwire.query.scatter import Scan, Scatter, TaskResult
from shardwire.query.tasks import Match, TaskRunner
from shardwire.rpc.data_server import DataCall

_MAX_CACHED_REWRITE_COUNT = 65_536
_REWRITE_TTL_SECONDS = 600


@dataclass(frozen=True, slots=True)
class _Rewrite:
    row_count: int
    extents: list[Extent]
    incarnations: set[tuple[int, str]]
    start_time: float


class MutationService:
    def __init__(self, context: WorkerContext, scatter: Scatter, runner: TaskRunner) -> None:
        self._context = context
        self._scatter = scatter
        self._runner = runner
        self._lock = threading.Lock()
        # After a commit conflict the mutation runs again under the same intent. Extents that the
        # other writer left alone keep their rewrite, which takes no further time or memory.
        self._rewrites: MutableMapping[tuple[messages.MutationJob, str], _Rewrite] = TTLCache(
            _MAX_CACHED_REWRITE_COUNT, _REWRITE_TTL_SECONDS
        )

    def run_mutation(
        self, message: messages.RunMutationRequest, call: DataCall
    ) -> messages.RunMutationResponse:
        job, version = message.job, message.version
        plan = compile_mutation(job.mutation, version.schema)
        responses: dict[Shard, list[MutationTaskResponse]] = defaultdict(list)

        async def send_task(address: NodeAddress, task: Task) -> TaskResult:
            task_request = MutationTaskRequest(task, job)
            response = await self._scatter.call_worker(address, messages.MUTATE_SHARD, task_request)

            async def accept_response() -> None:
                responses[task.shard].append(response)

            return TaskResult(response.report, accept_response)

        self._scatter.run_scan(Scan(version, plan.filter, message.timeout, send_task))
        changed_shards = {
            index: self._stage_shard(job, shard, responses[shard])
            for index, shard in enumerate(version.shards)
            if any(response.row_count for response in responses[shard])
        }
        accepted = [response for group in responses.values() for response in group]
        return messages.RunMutationResponse(
            changed_shards,
            sum(response.row_count for response in accepted),
            max((response.reused_age_seconds for response in accepted), default=0.0),
        )

    def mutate_shard(self, message: MutationTaskRequest, call: DataCall) -> MutationTaskResponse:
        job, task = message.job, message.task
        plan = compile_mutation(job.mutation, job.ticket.schema)
        writer = ReplacementWriter(self._context, message)
        start_time = time.monotonic()
        rewrites: dict[int, _Rewrite] = {}

        def rewrite_match(match: Match) -> bool:
            key = (job, match.extent.id)
            with self._lock:
                rewrite = self._rewrites.get(key)
            if rewrite is None:
                extents, incarnations = writer.write_extents(match, plan)
                rewrite = _Rewrite(match.row_count, extents, incarnations, start_time)
                with self._lock:
                    self._rewrites[key] = rewrite
            rewrites[match.extent_index] = rewrite
            return True

        report = self._runner.run_task(task, plan.filter, rewrite_match)
        row_count = sum(rewrite.row_count for rewrite in rewrites.values())
        replacements = {index: rewrite.extents for index, rewrite in rewrites.items()}
        incarnations = {pair for rewrite in rewrites.values() for pair in rewrite.incarnations}
        age = max((start_time - rewrite.start_time for rewrite in rewrites.values()), default=0.0)
        if task.extent_indices is not None or report.missing:
            return MutationTaskResponse(report, row_count, None, replacements, incarnations, age)
        shard = self._replace_extents(job.ticket, task.shard, replacements)
        return MutationTaskResponse(report, row_count, shard, {}, incarnations, age)

    def _stage_shard(
        self, job: messages.MutationJob, shard: Shard, responses: Sequence[MutationTaskResponse]
    ) -> StagedShard:
        ticket = job.ticket
        replacements = ChainMap(*(response.replacements for response in responses))
        changed = responses[0].shard or self._replace_extents(ticket, shard, replacements)
        incarnations = {pair for response in responses for pair in response.incarnations}
        proof = ShardProof(ticket.intent_id, changed, sorted(incarnations))
        return StagedShard(shard.node, self._context.signer.sign(proof))

    def _replace_extents(
        self, ticket: WriteTicket, shard: Shard, replacements: Mapping[int, Sequence[Extent]]
    ) -> Shard:
        if not replacements:
            return shard
        extents = load_manifest(self._context, shard).replace_extents(replacements)
        return save_manifest(self._context, ticket.intent_id, shard.node, extents, ticket.replicas)
