"""Decides whether the streams that an iterator yields may be read in turns.

Advancing an iterator can overwrite or close its previous stream, so a lazy iterator's streams are
read in order. Streams that one producer feeds block then. See journal/ambiguous-input.md.
"""

import inspect
import logging
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from copy import copy
from types import GeneratorType
from typing import Any, TypeVar, cast

logger = logging.getLogger(__name__)

Item = TypeVar("Item")

_EMPTY_COLLECTIONS: list[Iterable[object]] = [[], (), deque(), {}.values()]
COLLECTION_TYPES = tuple(map(type, _EMPTY_COLLECTIONS))
_COLLECTION_ITERATOR_TYPES = {type(iter(each)) for each in _EMPTY_COLLECTIONS}

# The bytecode of that generator expression, with a global function and with a local one.
_MAPPING_CODES = {
    cast(Any, generator).gi_code.co_code
    for generator in (
        (iter(item) for item in _EMPTY_COLLECTIONS),
        (lambda function: (function(item) for item in _EMPTY_COLLECTIONS))(iter),
    )
}


def has_independent_streams(shards: object) -> bool:
    """Return whether advancing `shards` runs no user code, and each stream has its own source."""
    if type(shards) is map:
        function, *iterators = cast(Any, shards).__reduce__()[1]
    elif isinstance(shards, GeneratorType) and shards.gi_code.co_name == "<genexpr>":
        function, iterators = _find_mapped_function(shards)
    else:
        return type(shards) in _COLLECTION_ITERATOR_TYPES
    if not inspect.isgeneratorfunction(function):
        return False
    if any(type(each) not in _COLLECTION_ITERATOR_TYPES for each in iterators):
        return False
    return any(_are_distinct_sources(list(copy(each))) for each in iterators)


def _find_mapped_function(generator: Any) -> tuple[object, list[Any]]:
    """Return the arguments of the `map` that equals `(function(item) for item in items)`."""
    frame, code = generator.gi_frame, generator.gi_code
    names = code.co_names + code.co_freevars
    if frame is None or len(names) != 1 or code.co_code not in _MAPPING_CODES:
        return None, []
    scope = frame.f_locals if code.co_freevars else frame.f_globals
    return scope.get(names[0]), [frame.f_locals[".0"]]


def _are_distinct_sources(arguments: list[Any]) -> bool:
    """Any other argument than a queue, a pipe or a socket may select from one cursor."""
    are_channels = all(hasattr(each, "put") or hasattr(each, "fileno") for each in arguments)
    return are_channels and len(set(map(id, arguments))) == len(arguments)


@contextmanager
def report_stall(timeout: float) -> Iterator[Callable[[Iterable[Item]], Iterator[Item]]]:
    """Log the remedy after `timeout` without progress, which the yielded function records.

    The write cannot fail instead, because only the thread that reads a stream could interrupt it.
    """
    has_ended, progress_time = threading.Event(), time.monotonic()

    def record_progress(batches: Iterable[Item]) -> Iterator[Item]:
        nonlocal progress_time
        for batch in batches:
            progress_time = time.monotonic()
            yield batch

    def wait_for_stall() -> None:
        while (remaining_seconds := progress_time + timeout - time.monotonic()) > 0:
            if has_ended.wait(min(remaining_seconds, threading.TIMEOUT_MAX)):
                return
        logger.warning(
            "write_shards has read no rows for %g s. It reads each stream of an iterator to its "
            "end before the next: if one producer feeds them all, pass list(shards)",
            timeout,
        )

    threading.Thread(target=wait_for_stall, name="shardwire-stall", daemon=True).start()
    try:
        yield record_progress
    finally:
        has_ended.set()
