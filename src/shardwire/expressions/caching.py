"""Compiles each SQL text once per process, however many threads ask for it."""

import gc
import threading
from collections.abc import Callable, Hashable
from functools import wraps
from operator import itemgetter
from typing import Any, TypeVar

from cachetools import LRUCache, cached

from shardwire.limits import MAX_FILTER_LENGTH
from shardwire.model.schema import compute_cache_weight

Text = TypeVar("Text")
Schema = TypeVar("Schema")
Result = TypeVar("Result")

# A result's memory is about proportional to the length of its text, and at least this.
_SHORT_TEXT_LENGTH = 4096
_CACHED_TEXT_LENGTH = 8 * MAX_FILTER_LENGTH
# Long texts take turns, so that other threads compete with at most one of them for the GIL.
_long_text_lock = threading.RLock()


def cache_compilation(
    get_schema_key: Callable[[Any], Hashable],
    get_length: Callable[[Any], int] = len,
) -> Callable[[Callable[[Text, Schema], Result]], Callable[[Text, Schema], Result]]:
    """Decorate a function of a text and a schema. Equal concurrent calls wait for the first."""

    def decorate(
        compile_text: Callable[[Text, Schema], Result],
    ) -> Callable[[Text, Schema], Result]:
        @cached(
            LRUCache(_CACHED_TEXT_LENGTH, itemgetter(1)),
            key=lambda text, schema: (text, get_schema_key(schema)),
            condition=threading.Condition(),
        )
        def compile_entry(text: Text, schema: Schema) -> tuple[Result, int]:
            weight = compute_cache_weight(schema, _CACHED_TEXT_LENGTH)
            if get_length(text) <= _SHORT_TEXT_LENGTH:
                return compile_text(text, schema), max(weight, _SHORT_TEXT_LENGTH)
            with _long_text_lock:
                # Collections of the growing syntax tree would take over half of the time.
                was_enabled = gc.isenabled()
                gc.disable()
                try:
                    return compile_text(text, schema), max(weight, get_length(text))
                finally:
                    if was_enabled:
                        gc.enable()

        return wraps(compile_text)(lambda text, schema: compile_entry(text, schema)[0])

    return decorate
