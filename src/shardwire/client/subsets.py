"""Checks the arguments that select rows by position, keys, chance or count."""

from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from typing import Any, NamedTuple

from msgspec.structs import replace

from shardwire.client.arguments import RangeIndexOption, build_message, require_instance
from shardwire.client.fork_guard import check_fork_imports
from shardwire.client.session import Session
from shardwire.errors import InvalidRequestError
from shardwire.model.subset import MAX_ROW_INDEX, Subset

# See KeyUpload.stage_keys. The array's nodes have the keys until the context exits.
StageKeys = Callable[..., AbstractContextManager[None]]


class PullLimits(NamedTuple):
    """The limits of a pull, which also apply to the upload of its keys."""

    stall_timeout: float
    # Monotonic.
    deadline_time: float


class KeyUploadError(Exception):
    """An upload has exceeded its PullLimits. The pull's record gets the message."""


def build_subset(
    session: Session,
    rows: range | None,
    keys: Any,
    sample: float | None,
    seed: int,
    limit: int | None,
    range_index: RangeIndexOption = None,
) -> tuple[Subset, StageKeys]:
    subset = build_message(Subset, rows=_convert_rows(rows), sample=sample, seed=seed, limit=limit)
    if keys is None:
        return subset, lambda **_: nullcontext()
    check_fork_imports()
    # This module needs pyarrow, which other pulls do not import.
    from shardwire.client.keys import KeyUpload

    upload = KeyUpload(session, keys, range_index)
    return replace(subset, keys=upload.key_set), upload.stage_keys


def _convert_rows(rows: range | None) -> list[int] | None:
    if rows is None:
        return None
    require_instance("rows", rows, range)
    if min(rows.start, rows.stop, rows.step) < 0:
        raise InvalidRequestError(
            f"invalid argument rows: {rows} has a negative start, stop or step"
        )
    return [min(value, MAX_ROW_INDEX) for value in (rows.start, rows.stop, rows.step)]
