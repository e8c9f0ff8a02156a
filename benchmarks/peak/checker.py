"""Checks every answer against the expected values and the history of writes."""

from collections import Counter
from collections.abc import Sequence

from benchmarks.concurrency.checker import check_visible_count, check_write_counts, get_first_row
from benchmarks.concurrency.commands import LIMIT_ROW_COUNT, SMALL_ROW_COUNT, Outcome
from benchmarks.oracle import WrongResultError, check_equal
from benchmarks.peak.loading import LoadedArray
from benchmarks.peak.pulls import Pull


class Checker:
    """Checks the commands on one array, and the pulls from it."""

    def __init__(self, array: LoadedArray):
        self._array = array
        self._writes: dict[str, list[Outcome]] = {"append": [], "update": []}

    def check_commands(self, outcomes: Sequence[Outcome]) -> None:
        outcomes = [each for each in outcomes if each.command.cluster == self._array.cluster.name]
        for operation, writes in self._writes.items():
            writes += [outcome for outcome in outcomes if outcome.command.operation == operation]
        for outcome in outcomes:
            try:
                if outcome.error is None:
                    self._check_answer(outcome)
            except WrongResultError as error:
                raise WrongResultError(f"{outcome.command}: {str(error)[:1000]}") from None

    def check_pull(self, pull: Pull) -> None:
        """Check every row, and that the snapshot has exactly the updates that preceded it."""
        check_equal(pull.summary, self._array.expectation.pulls[pull.predicate_index])
        counts = Counter(pull.update_counts)
        updates = [write for write in self._writes["update"] if get_first_row(write) in counts]
        check_write_counts(counts, updates, pull.start_time, pull.accept_time)

    def _check_answer(self, outcome: Outcome) -> None:
        command, answer = outcome.command, outcome.answer
        match command.operation:
            case "list":
                check_equal(command.array in answer, True)
            case "describe":
                append_count = (answer - self._array.dataset.row_count) / SMALL_ROW_COUNT
                times = (outcome.start_time, outcome.end_time)
                check_visible_count(append_count, self._writes["append"], *times)
            case "limit":
                start = get_first_row(outcome)
                check_equal(answer, list(range(start, start + LIMIT_ROW_COUNT)))
            case "update":
                check_equal(answer, 1)
            case "aggregate" | "full scan":
                check_equal(answer, self._array.expectation.groups[command.operation])
