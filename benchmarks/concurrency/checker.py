"""Checks every answer against the generated rows and the history of writes."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from benchmarks.concurrency.commands import (
    SMALL_ROW_COUNT,
    UPDATE_INCREMENT,
    Outcome,
    build_appended_rows,
)
from benchmarks.concurrency.deployment import UNREPLICATED_ARRAY, Deployment
from benchmarks.dataset import map_shard
from benchmarks.oracle import (
    Oracle,
    RowRange,
    WrongResultError,
    check_equal,
    compute_stream_digests,
)
from benchmarks.shardwire_system import SOURCE_CLUSTER, get_worker_client
from benchmarks.slices import Predicate

THREAD_COUNT = 12


def revert_updates(batch: pa.RecordBatch, update_counts: Counter[int]) -> pa.RecordBatch:
    """Return the rows as generated, and count each row's updates by event_id."""
    counts, sensor_ids = np.divmod(batch["sensor_id"].to_numpy(), UPDATE_INCREMENT)
    for index in np.flatnonzero(counts):
        update_counts[batch["event_id"][index].as_py()] += int(counts[index])
    return batch.set_column(
        batch.schema.names.index("sensor_id"), "sensor_id", pa.array(sensor_ids)
    )


def digest_result_shard(
    profile_path: Path, array: str, index: int, ranges: list[RowRange]
) -> tuple[list[tuple[RowRange, str]], Counter[int]]:
    update_counts: Counter[int] = Counter()
    batches = get_worker_client(profile_path).read(array, shard=index)
    reverted = (revert_updates(batch, update_counts) for batch in batches)
    return compute_stream_digests(reverted, ranges), update_counts


def check_visible_count(
    count: float, writes: Sequence[Outcome], start_time: float, end_time: float
) -> None:
    """A read sees each write acknowledged before it started, and none started after it ended."""
    minimum = sum(write.error is None and write.end_time < start_time for write in writes)
    maximum = sum(write.start_time < end_time for write in writes)
    if count not in range(minimum, maximum + 1):
        raise WrongResultError(f"expected {minimum} to {maximum} visible writes, got {count}")


def get_first_row(outcome: Outcome) -> int:
    return outcome.command.predicate[0].start


def check_write_counts(
    counts: Counter[int],
    writes: Sequence[Outcome],
    start_time: float = np.inf,
    end_time: float = np.inf,
) -> None:
    """`counts` has the number of visible writes for each first row."""
    for row in {*counts, *map(get_first_row, writes)}:
        row_writes = [write for write in writes if get_first_row(write) == row]
        check_visible_count(counts[row], row_writes, start_time, end_time)


class Checker:
    def __init__(self, deployment: Deployment):
        self._deployment = deployment
        shard_count, directory = deployment.dataset.shard_count, deployment.directory
        self._rows = pa.concat_tables(map_shard(directory, i) for i in range(shard_count))
        self._get_oracle = cache(partial(Oracle, deployment.pool, directory, shard_count))
        self._get_scan_answer = cache(self._compute_scan_answer)
        self._writes: dict[tuple[str, str, str], list[Outcome]] = defaultdict(list)

    def check_outcomes(self, outcomes: Sequence[Outcome]) -> None:
        """Check the answers, and drop the pulled arrays. No command may be running."""
        for outcome in outcomes:
            command = outcome.command
            if command.operation in ("append", "update"):
                self._writes[command.operation, command.cluster, command.array].append(outcome)
            elif command.operation == "scan":
                self._get_scan_answer()
        with ThreadPoolExecutor(THREAD_COUNT) as threads:
            list(threads.map(self._check_outcome, outcomes))

    def check_final_state(self) -> None:
        """Check that the arrays contain each acknowledged write exactly once."""
        first_appended = self._deployment.dataset.row_count
        for cluster, arrays in self._deployment.row_counts.items():
            client = self._deployment.clients[cluster]
            for array in arrays:
                update_counts: Counter[int] = Counter()
                for batch in client.read(array, where=f"sensor_id >= {UPDATE_INCREMENT}"):
                    revert_updates(batch, update_counts)
                check_write_counts(update_counts, self._writes["update", cluster, array])

                appends = self._writes["append", cluster, array]
                commands = {get_first_row(append): append.command for append in appends}
                rows = client.read(array, where=f"event_id >= {first_appended}").read_all()
                starts = rows["event_id"].to_pylist()[::SMALL_ROW_COUNT]
                check_write_counts(Counter(starts), appends)
                expected = [build_appended_rows(commands[start]) for start in starts]
                check_equal(rows, pa.Table.from_batches(expected, rows.schema))

    def _check_outcome(self, outcome: Outcome) -> None:
        try:
            if outcome.error is None:
                self._check_answer(outcome)
        except WrongResultError as error:
            raise WrongResultError(f"{outcome.command}: {error}") from None

    def _check_answer(self, outcome: Outcome) -> None:
        command, answer = outcome.command, outcome.answer
        cluster, array = command.cluster, command.array
        row_counts = self._deployment.row_counts[cluster]
        times = (outcome.start_time, outcome.end_time)
        match command.operation:
            case "describe":
                append_count = (answer - row_counts[array]) / SMALL_ROW_COUNT
                check_visible_count(append_count, self._writes["append", cluster, array], *times)
            case "list":
                others = [UNREPLICATED_ARRAY] if cluster == SOURCE_CLUSTER else []
                check_equal(answer, sorted([*row_counts, *others]))
            case "status":
                check_equal(answer, len(self._deployment.platform.list_nodes(cluster)))
            case "update":
                check_equal(answer, 1)
            case "scan":
                check_equal(answer, self._get_scan_answer())
            case "query":
                rows = self._slice_rows(command.predicate)
                check_equal(answer[:2], (rows.num_rows, pc.sum(rows["channel"]).as_py()))
                update_count = (answer[2] - pc.sum(rows["sensor_id"]).as_py()) / UPDATE_INCREMENT
                updates = self._list_updates(cluster, array, command.predicate)
                check_visible_count(update_count, updates, *times)
            case "pull" | "bulk pull":
                self._check_pull(outcome)

    def _check_pull(self, outcome: Outcome) -> None:
        command, deployment = outcome.command, self._deployment
        client, name = deployment.clients[command.cluster], command.result_name
        update_counts: Counter[int] = Counter()
        if command.operation == "pull":
            batches = [revert_updates(batch, update_counts) for batch in client.read(name)]
            check_equal(pa.Table.from_batches(batches), self._slice_rows(command.predicate))
        else:
            oracle, shards = self._get_oracle(command.predicate), client.describe(name).shards
            digests = []
            for shard_digests, shard_counts in deployment.pool.map(
                partial(digest_result_shard, deployment.profile_paths[command.cluster], name),
                range(len(shards)),
                [oracle.locate_rows(shard.start, shard.stop) for shard in shards],
            ):
                digests += shard_digests
                update_counts += shard_counts
            oracle.check_digests(digests)
        updates = self._list_updates(SOURCE_CLUSTER, command.array, command.predicate)
        check_write_counts(update_counts, updates, outcome.start_time, outcome.accept_time)
        client.drop(name)

    def _list_updates(self, cluster: str, array: str, predicate: Predicate) -> list[Outcome]:
        def is_selected(row: int) -> bool:
            return all(
                (interval.start or 0) <= self._rows[interval.column][row].as_py() < interval.stop
                for interval in predicate
            )

        updates = self._writes["update", cluster, array]
        return [update for update in updates if is_selected(get_first_row(update))]

    def _slice_rows(self, predicate: Predicate) -> pa.Table:
        [interval] = predicate
        return self._rows[interval.start : interval.stop]

    def _compute_scan_answer(self) -> tuple[int, str]:
        def scan_chunk(messages: pa.Array) -> tuple[int, str]:
            selected = messages.filter(pc.match_substring(messages, "e"))
            return len(selected), pc.max(selected).as_py() or ""

        with ThreadPoolExecutor(THREAD_COUNT) as threads:
            answers = list(threads.map(scan_chunk, self._rows["message"].chunks))
        return sum(count for count, _ in answers), max(maximum for _, maximum in answers)
