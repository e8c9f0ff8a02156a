"""P1, P2 and P6: every array's history is linearizable against the model.

A transfer is two steps: an observation of the source between the request and its acceptance, and
a write of the same rows at the destination between the request and its commit.
"""

import math
import operator
from collections import defaultdict
from collections.abc import Iterator
from functools import partial

from chaos import model
from chaos.history import FINAL_CLIENT, History, Operation, Request, Violation
from chaos.linearizability import SearchLimitError, Step, find_counterexample
from chaos.model import Contents
from chaos.subsets import SAMPLE_ARGUMENTS, select_subset
from chaos.table_checks import build_table_steps
from chaos.table_model import is_table_name
from chaos.tables import SCHEMA
from chaos.transfer_checks import TransferHistory, group_transfers
from chaos.version_checks import build_pair_steps, convert_observation
from chaos.version_model import get_pair_name, list_pair_names

_MUTATIONS = ("create", "append", "replace", "update", "delete", "drop", "restore")
_OBSERVATIONS = ("read", "select", "query", "totals", "describe", "pin")
_MAX_SAMPLE_DEVIATION = 0.01


def check_arrays(history: History) -> Iterator[Violation]:
    steps, operations, sample = defaultdict(list), defaultdict(list), b""
    pair_steps = defaultdict(list)
    for operation in history.operations:
        request = operation.request
        operations[request.side, request.array].append(operation)
        if pair := get_pair_name(request.array):
            pair_steps[pair] += build_pair_steps(operation, _is_response_possible)
        elif is_table_name(request.array):
            steps[request.side, request.array] += build_table_steps(operation, history.operations)
        elif request.kind in _MUTATIONS + _OBSERVATIONS:
            steps[request.side, request.array] += _build_steps(operation, sample)
        elif operation.response.sample:
            sample = operation.response.sample
            fraction = operation.response.row_count / request.operand
            if abs(fraction - SAMPLE_ARGUMENTS["sample"]) > _MAX_SAMPLE_DEVIATION:
                yield Violation("P2", f"{SAMPLE_ARGUMENTS} selects {fraction:.3f} of the rows")
    for key, array_operations in operations.items():
        yield from _check_read_columns(array_operations)
        steps[key] += _build_version_steps(array_operations)
    for transfer in group_transfers(history):
        key = "destination", transfer.request.array
        delivery = _find_delivery(transfer, operations[key])
        yield from _check_columns(transfer, delivery)
        if history.usages:
            yield from _check_delivery(transfer, delivery)
        steps[key] += _build_commit_steps(transfer, delivery)
        source_steps = steps["source", transfer.request.source_array]
        source_steps += _build_absence_steps(transfer, operations[key])
        source_steps += _build_snapshot_steps(transfer, delivery, sample)
    listings = [o for o in history.operations if o.response.names is not None]
    for pair, own_steps in pair_steps.items():
        source_listings = [listing for listing in listings if listing.request.side == "source"]
        observations = [
            convert_observation(step, name)
            for name in list_pair_names(pair)
            for step in steps["source", name]
            + _build_listing_steps(name, own_steps, source_listings)
        ]
        yield from _check_steps(f"source/{pair}", own_steps + observations)
    for (side, name), array_steps in steps.items():
        if not name or get_pair_name(name):
            continue
        side_listings = [listing for listing in listings if listing.request.side == side]
        array_steps += _build_listing_steps(name, array_steps, side_listings)
        yield from _check_steps(f"{side}/{name}", array_steps)


def _check_steps(array: str, steps: list[Step]) -> Iterator[Violation]:
    try:
        if find_counterexample(steps) is None:
            return
        # If the history is linearizable without the snapshots, then a snapshot is wrong.
        others = [s for s in steps if s.mutate or s.operation.request.kind != "pull"]
        counterexample = find_counterexample(others)
        step, states = counterexample or find_counterexample(steps)
    except SearchLimitError as error:
        yield Violation("error", f"the history of {array} is undecided: {error}")
        return
    is_final = step.operation.client == FINAL_CLIENT
    yield Violation(
        "P2" if counterexample is None else "P6" if is_final else "P1",
        f"{array} is not linearizable at {step.operation.format_summary()}; "
        f"possible contents: {str(states)[:600]}",
    )


def _build_steps(operation: Operation, sample: bytes) -> Iterator[Step]:
    kind, start, end = operation.request.kind, operation.start, operation.end
    if kind == "restore" and operation.has_error("ArrayNotFoundError"):
        return  # The error concerns the backup.
    if operation.has_error("ArrayNotFoundError", "ArrayExistsError"):
        is_absent = operation.has_error("ArrayNotFoundError")
        yield Step(operation, start, end, lambda state: (state is None) == is_absent)
    elif kind in _MUTATIONS and (operation.is_successful or operation.is_unknown):
        yield Step(
            operation,
            start,
            math.inf if operation.is_unknown else end,
            lambda state: _is_response_possible(operation, state),
            partial(model.apply_mutation, operation.request),
        )
    elif operation.is_successful and operation.request.subset:
        request, contents = operation.request, operation.response.contents
        yield Step(operation, start, end, lambda s: _select_slice(s, request, sample) == contents)
    elif operation.is_successful:
        yield Step(operation, start, end, lambda state: _is_response_possible(operation, state))


def _build_version_steps(operations: list[Operation]) -> Iterator[Step]:
    """The rows of a version were the array's at one instant of each pin or backup that names it."""
    reads = defaultdict(dict)
    for read in operations:
        if read.request.kind == "read_pinned" and read.is_successful:
            reads[read.request.version][read.response.contents] = read
    for operation in operations:
        if operation.request.kind in ("pin", "backup"):
            for contents, read in reads[operation.response.version].items():
                yield Step(read, operation.start, operation.end, partial(operator.eq, contents))


def _select_slice(state: Contents | None, request: Request, sample: bytes) -> Contents | None:
    if state is None:
        return None
    selected = model.select_rows(state, request.selection)
    return select_subset(state, selected, request.subset, sample) if request.subset else selected


def _is_response_possible(operation: Operation, state: Contents | None) -> bool:
    request, response = operation.request, operation.response
    if request.kind in ("create", "replace", "restore"):
        return state is None or request.kind == "replace" or request.replace
    if state is None:
        return False
    if request.kind in ("describe", "pin"):
        return response.row_count == model.count_rows(state)
    selected = model.select_rows(state, request.selection)
    if request.kind in ("read", "select"):
        return response.contents == selected
    if request.kind == "totals":
        return response.totals == model.compute_totals(selected)
    if request.kind == "query":
        return response.contents == tuple(sorted(selected, key=lambda batch: batch.id))
    return response.row_count in (None, model.count_rows(selected))


def _find_delivery(transfer: TransferHistory, operations: list[Operation]) -> Operation | None:
    """Return the first result that is not from the replaced array. Aggregates lack row order.

    The workload reads an array before it refreshes it, and before it changes a pulled one.
    """
    start = transfer.pulls[0].start
    operations = [operation for operation in operations if operation.request.kind != "read_pinned"]
    earlier = [operation for operation in operations if operation.start < start]
    known_ids = {transfer.request.id, *(operation.request.id for operation in earlier)}
    end = min(
        (
            o.start
            for o in operations[len(earlier) :]
            if o.request.id not in known_ids or o.request.kind in set(_MUTATIONS) - {"drop"}
        ),
        default=math.inf,
    )
    results = [o for o in operations if o.response.contents is not None and o.end < end]
    if transfer.request.refresh_id:
        own_reads = (o for o in results if o.end < start and o.request.kind == "read")
        previous = max(own_reads, key=lambda operation: operation.start)
        results = [result for result in results if result.start > previous.start]
        replaced = [previous.response.contents]
    else:
        replaced = [o.request.contents for o in earlier if o.request.kind == "create"]
    # From then on, the replaced array is gone.
    reports = [r for r in transfer.reports if r.response.status.state == "committed"]
    drops = [o for o in operations if o.request.kind == "drop" and o.is_successful]
    removal_time = min((operation.end for operation in reports + drops), default=math.inf)
    candidates = [
        result
        for result in results
        if result.start > removal_time
        or not any(_is_response_possible(result, c) for c in replaced)
    ]
    if transfer.request.replace and reports and all(o.request.kind == "query" for o in candidates):
        candidates += _list_dropped_reads(operations, start)
    return min(candidates, key=lambda o: (o.request.kind == "query", o.end), default=None)


def _list_dropped_reads(operations: list[Operation], start: float) -> Iterator[Operation]:
    """Yield the read that precedes each drop with `if_version` that may apply after `start`.

    It has the rows of the dropped version, which are the pull's if no later read found the array.
    """
    for drop in operations:
        if drop.request.if_version and (
            drop.is_unknown or (drop.is_successful and drop.end > start)
        ):
            reads = (
                o
                for o in operations
                if o.request.kind == "read" and o.is_successful
                if o.client == drop.client and o.end <= drop.start
            )
            yield max(reads, key=lambda read: read.start)


def _check_columns(transfer: TransferHistory, delivery: Operation | None) -> Iterator[Violation]:
    expected = transfer.request.columns or tuple(SCHEMA.names)
    if delivery is not None and delivery.response.columns not in (None, expected):
        yield Violation("P1", f"expected columns {expected}: {delivery.format_summary()}")


def _check_delivery(transfer: TransferHistory, delivery: Operation | None) -> Iterator[Violation]:
    """A run that reached its end has read every committed pull. A row count proves no contents."""
    commit = transfer.find_first_report(lambda status: status.state == "committed")
    if commit is not None and (delivery is None or delivery.request.kind == "query"):
        yield Violation("error", f"the pulled rows were never read: {commit.format_summary()}")


def _check_read_columns(operations: list[Operation]) -> Iterator[Violation]:
    """Only a pull with `columns` gives an array fewer than all columns."""
    pulled = {each.request.columns for each in operations if each.request.kind == "pull"}
    for operation in operations:
        if operation.response.columns not in (None, tuple(SCHEMA.names), *pulled):
            yield Violation("P1", f"unexpected columns: {operation.format_summary()}")


def _build_commit_steps(transfer: TransferHistory, delivery: Operation | None) -> Iterator[Step]:
    if commit := transfer.find_first_report(lambda status: status.state == "committed"):
        row_count, is_refresh = commit.response.status.row_count, bool(transfer.request.refresh_id)
        contents = (
            delivery.response.contents if delivery else model.build_opaque_contents(row_count)
        )
        yield Step(
            commit,
            transfer.pulls[0].start,
            commit.end,
            # A refresh never creates its array.
            lambda state: transfer.request.replace if state is not None else not is_refresh,
            lambda state: contents,
        )


def _build_absence_steps(transfer: TransferHistory, operations: list[Operation]) -> Iterator[Step]:
    """A refresh also raises ArrayNotFoundError once the destination's array has been dropped."""
    drops = [o for o in operations if o.request.kind == "drop" and transfer.request.refresh_id]
    first_pull = transfer.pulls[0]
    refusals = [
        pull
        for pull in transfer.pulls
        if pull.has_error("ArrayNotFoundError") and all(pull.end < drop.start for drop in drops)
    ]
    failure = transfer.find_first_report(
        lambda status: status.source_version is None and status.error_type == "ArrayNotFoundError"
    )
    for operation in filter(None, [*refusals, failure]):
        yield Step(first_pull, first_pull.start, operation.end, lambda state: state is None)


def _build_snapshot_steps(
    transfer: TransferHistory, delivery: Operation | None, sample: bytes
) -> Iterator[Step]:
    first_pull = transfer.pulls[0]
    commit = transfer.find_first_report(lambda status: status.state == "committed")
    acceptance = transfer.find_first_report(lambda status: status.source_version is not None)
    if commit is None or acceptance is None:
        return

    def is_snapshot(state: Contents | None) -> bool:
        if (selected := _select_slice(state, transfer.request, sample)) is None:
            return False
        has_row_count = model.count_rows(selected) == commit.response.status.row_count
        return has_row_count and (delivery is None or _is_response_possible(delivery, selected))

    yield Step(first_pull, first_pull.start, acceptance.end, is_snapshot)


def _build_listing_steps(name: str, steps: list[Step], listings: list[Operation]) -> list[Step]:
    def build_step(listing: Operation) -> Step:
        is_absent = name not in listing.response.names
        return Step(listing, listing.start, listing.end, lambda state: (state is None) == is_absent)

    first_start = min((step.start for step in steps), default=math.inf)
    return [build_step(o) for o in listings if o.end >= first_start or name in o.response.names]
