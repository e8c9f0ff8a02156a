"""One timed pull, the summary of its rows, and its removal."""

import time
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from uuid import uuid4

import shardwire
from benchmarks.concurrency.commands import RESULT_PREFIX
from benchmarks.oracle import WrongResultError
from benchmarks.peak.deployment import Cluster, Deployment
from benchmarks.peak.loading import LoadedArray
from benchmarks.peak.tasks import SORT_KEYS, PulledRows, SummarizeRows, SummarizeSortedRows
from benchmarks.peers.schedules import split_evenly
from benchmarks.row_summary import RowSummary, combine_summaries, combine_unordered_summaries
from benchmarks.shardwire_system import COLLECTION_TIMEOUT, TRANSFER_TIMEOUT, get_used_bytes
from benchmarks.slices import Predicate, format_new_where
from shardwire.transfer.messages import TransferStatus

POLL_SECONDS = 0.25
# Of a destination's memory. Commands change its usage while its result is freed.
USAGE_TOLERANCE = 0.01
PARTITIONS_PER_NODE = 8


@dataclass
class Pull:
    """All times are from time.monotonic."""

    cluster: Cluster
    predicate_index: int
    # Partitioned by the first of SORT_KEYS, and sorted by all.
    is_sorted: bool = False
    name: str = field(default_factory=lambda: RESULT_PREFIX + uuid4().hex)
    start_time: float = 0.0
    accept_time: float = 0.0
    visible_time: float = 0.0
    replicated_time: float = 0.0
    visible_wire_bytes: int = 0
    status: TransferStatus | None = None
    summary: RowSummary | None = None
    update_counts: dict[int, int] = field(default_factory=dict)

    @property
    def partition_count(self) -> int:
        return PARTITIONS_PER_NODE * len(self.cluster.hosts)

    def wait_until_visible(
        self,
        source: LoadedArray,
        predicate: Predicate,
        record_progress: Callable[[float], None] | None = None,
    ) -> None:
        self.start_time, where = time.monotonic(), format_new_where(predicate)
        order = {
            "partition_by": SORT_KEYS[:1],
            "partition_count": self.partition_count,
            "sort_by": SORT_KEYS,
        }
        transfer = self.cluster.client.pull(
            source.cluster.name,
            source.name,
            name=self.name,
            where=where,
            **(order if self.is_sorted else {}),
        )
        self.accept_time = time.monotonic()
        while record_progress and not self.status:
            with suppress(TimeoutError, shardwire.OutcomeUnknownError):
                self.status = transfer.wait(POLL_SECONDS)
            record_progress((self.status or transfer.get_status()).progress)
            if time.monotonic() > self.start_time + TRANSFER_TIMEOUT:
                raise TimeoutError(f"{self.name} is not visible after {TRANSFER_TIMEOUT} s")
        self.status = self.status or transfer.wait(TRANSFER_TIMEOUT)
        self.visible_time, self.visible_wire_bytes = time.monotonic(), self.status.wire_bytes

    def wait_until_replicated(self) -> None:
        transfer = self.cluster.client.get_transfer(self.status.id)
        status = transfer.wait(TRANSFER_TIMEOUT, replicated=True)
        if not status.is_replicated:
            raise shardwire.TransferFailedError(f"replication failed: {status.error}")
        self.status, self.replicated_time = status, time.monotonic()

    def summarize_rows(self, deployment: Deployment, watched_ids: Collection[int]) -> None:
        """Read each row on its owner's host. `watched_ids` are the rows that commands update."""
        cluster, workers, ids = self.cluster, deployment.workers, sorted(watched_ids)
        process_count = workers.count_processes(cluster.hosts[0])
        shares = [
            (cluster.hosts[shard.node], (cluster.profile, self.name, *rows))
            for shard in cluster.client.describe(self.name).shards
            for rows in split_evenly(shard.start, shard.stop, process_count)
        ]
        if self.is_sorted:
            tasks = [(host, SummarizeSortedRows(*share)) for host, share in shares]
            summaries, counts = zip(
                *workers.run_on_hosts(tasks, tuple[RowSummary, int]), strict=True
            )
            if (descent_count := sum(counts)) >= self.partition_count:
                raise WrongResultError(f"{descent_count=} in {self.partition_count} partitions")
            self.summary = combine_unordered_summaries(summaries)
            return
        tasks = [(host, SummarizeRows(*share, ids)) for host, share in shares]
        results = workers.run_on_hosts(tasks, PulledRows)
        self.summary = combine_summaries(summary for summary, _ in results)
        self.update_counts = {row: count for _, counts in results for row, count in counts.items()}


def drop_results(cluster: Cluster) -> None:
    """Drop the pulled arrays, and wait until their memory is free."""
    client, kept_bytes = cluster.client, USAGE_TOLERANCE * cluster.budget_bytes
    for name in client.list_arrays():
        if name.startswith(RESULT_PREFIX):
            client.drop(name)
        else:
            array = client.describe(name)
            kept_bytes += 2 * array.replicas * array.stored_bytes
    deadline = time.monotonic() + COLLECTION_TIMEOUT
    while (used_bytes := get_used_bytes(client)) > kept_bytes:
        if time.monotonic() > deadline:
            raise TimeoutError(f"{used_bytes=} remain {COLLECTION_TIMEOUT} s after the drop")
        time.sleep(POLL_SECONDS)
