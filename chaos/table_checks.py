"""The steps with which the history of an array of chaos.table_model must be linearizable."""

import math
from collections.abc import Iterator, Sequence
from functools import partial

from chaos.history import Operation
from chaos.linearizability import Step
from chaos.table_model import Table, apply_change, count_matches

_SCHEMA_CHANGES = ("create", "drop", "add_columns", "drop_columns", "alter_column")


def build_table_steps(operation: Operation, operations: Sequence[Operation]) -> Iterator[Step]:
    """A refusal is an observation too: the array must have had a state that explains it."""
    build_step = partial(Step, operation, operation.start)
    if operation.has_error("ArrayNotFoundError", "ArrayExistsError"):
        is_absent = operation.has_error("ArrayNotFoundError")
        yield build_step(operation.end, lambda state: (state is None) == is_absent)
    elif operation.has_error("InvalidRequestError"):
        if not operation.has_error("StatementTimeoutError"):
            is_racing = operation.request.kind == "append" and _is_racing(operation, operations)
            explains_refusal = _has_other_columns if is_racing else _is_refused
            yield build_step(operation.end, partial(explains_refusal, operation))
    elif operation.request.kind == "read":
        if operation.is_successful:
            yield build_step(operation.end, lambda state: state == operation.response.table)
    elif operation.is_successful or operation.is_unknown:
        end = math.inf if operation.is_unknown else operation.end
        yield build_step(end, partial(_is_accepted, operation), partial(_apply_request, operation))


def _apply_request(operation: Operation, state: Table | None) -> Table | None:
    kind, argument = operation.request.kind, operation.request.table
    return argument if kind in ("create", "drop") else apply_change(state, kind, argument)


def _is_refused(operation: Operation, state: Table | None) -> bool:
    is_change = operation.request.kind not in ("create", "drop", "read")
    return is_change and state is not None and _apply_request(operation, state) is None


def _is_racing(operation: Operation, operations: Sequence[Operation]) -> bool:
    """Return whether the array's schema may have changed during `operation`."""
    return any(
        other.start <= operation.end
        and (other.is_unknown or (other.is_successful and operation.start <= other.end))
        for other in operations
        if other.request.kind in _SCHEMA_CHANGES
        and (other.request.side, other.request.array)
        == (operation.request.side, operation.request.array)
    )


def _has_other_columns(operation: Operation, state: Table | None) -> bool:
    """An append is converted before its commit, which refuses it if a type changed meanwhile."""
    return state is not None and not set(operation.request.table.columns) <= set(state.columns)


def _is_accepted(operation: Operation, state: Table | None) -> bool:
    request, response = operation.request, operation.response
    if request.kind in ("create", "drop") or state is None:
        return (state is None) == (request.kind == "create")
    # An append reports the types to which it was converted, which must still apply.
    sent = response.table or request.table
    is_committed_append = request.kind == "append" and operation.is_successful
    if is_committed_append and not set(sent.columns) <= set(state.columns):
        return False
    counts = count_matches(state, request.table)
    has_counts = response.totals in (None, counts) and response.row_count in (None, counts[0])
    return has_counts and not _is_refused(operation, state)
