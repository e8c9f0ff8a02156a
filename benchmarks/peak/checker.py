"""Checks every answer against the expected values and the history of writes."""

from collections import Counter
from collections.abc import Sequence

from benchmarks.concurrency.checker import check_visible_count, check_write_counts, get_first_row
from benchmarks.concurrency.commands import LIMIT_ROW_COUNT, SMALL_ROW_COUNT, Outcome
from benchmarks.dataset import Dataset
from benchmarks.oracle import WrongResultError, check_equal
from benchmarks.peak.deployment import Deployment
from benchmarks.peak.tasks import Expectation, SummarizeShard
from benchmarks.row_summary import RowSummary, combine_summaries


class Checker:
    def __init__(self, deployment: Deployment, dataset: Dataset, expectation: Expectation):
        self._deployment = deployment
        self._row_count = dataset.row_count
        self._expectation = expectation
        self._writes: dict[str, list[Outcome]] = {"append": [], "update": []}

    def check_commands(self, outcomes: Sequence[Outcome]) -> None:
        for operation, writes in self._writes.items():
            writes += [outcome for outcome in outcomes if outcome.command.operation == operation]
        for outcome in outcomes:
            try:
                if outcome.error is None:
                    self._check_answer(outcome)
            except WrongResultError as error:
                raise WrongResultError(f"{outcome.command}: {str(error)[:1000]}") from None

    def check_summary(self, pull_index: int, summary: RowSummary) -> None:
        check_equal(summary, self._expectation.pulls[pull_index])

    def check_pull(self, pull_index: int, pull: Outcome) -> None:
        """Check every row, and that the snapshot has exactly the updates that preceded it."""
        cluster, name = self._deployment.destinations[pull_index], pull.command.result_name
        tasks = [
            (cluster.hosts[shard.node], SummarizeShard(cluster.profile, name, index))
            for index, shard in enumerate(cluster.client.describe(name).shards)
        ]
        results = self._deployment.workers.run_on_hosts(tasks, tuple[RowSummary, dict[int, int]])
        self.check_summary(pull_index, combine_summaries(summary for summary, _ in results))
        ids = ", ".join(map(str, [-1, *map(get_first_row, self._writes["update"])]))
        rows = cluster.client.query(f"SELECT event_id FROM {name} WHERE event_id IN ({ids})")
        pulled_ids = set(rows["event_id"].to_pylist())
        updates = [write for write in self._writes["update"] if get_first_row(write) in pulled_ids]
        update_counts = sum((Counter(counts) for _, counts in results), Counter())
        check_write_counts(update_counts, updates, pull.start_time, pull.accept_time)

    def _check_answer(self, outcome: Outcome) -> None:
        command, answer = outcome.command, outcome.answer
        match command.operation:
            case "list":
                check_equal(
                    command.array in answer, command.cluster == self._deployment.source.name
                )
            case "describe":
                append_count = (answer - self._row_count) / SMALL_ROW_COUNT
                times = (outcome.start_time, outcome.end_time)
                check_visible_count(append_count, self._writes["append"], *times)
            case "limit":
                start = get_first_row(outcome)
                check_equal(answer, list(range(start, start + LIMIT_ROW_COUNT)))
            case "update":
                check_equal(answer, 1)
            case "aggregate" | "full scan":
                check_equal(answer, self._expectation.groups[command.operation])
