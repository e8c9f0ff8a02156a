"""Ordered parallel iteration in bounded memory."""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from functools import partial
from itertools import chain, islice
from typing import TypeVar

from shardwire.client.thread_pool import Task, ThreadPool

Item = TypeVar("Item")
Result = TypeVar("Result")

MAX_PENDING_BYTES = 128 << 20


def map_parallel(
    function: Callable[[Item], Result],
    items: Iterable[Item],
    thread_count: int,
    measure_item: Callable[[Item], float] = lambda item: 0,
    max_bytes: int = MAX_PENDING_BYTES,
) -> Generator[Result, None, None]:
    """Like `map`, with at most `thread_count + 1` items started but not yet yielded.

    No item starts while the sizes that `measure_item` returns for those exceed `max_bytes`.
    """
    iterator = iter(items)
    head = list(islice(iterator, 2))
    if len(head) < 2:
        yield from map(function, head)
        return
    # The list iterator drops its items once it is exhausted.
    iterator = chain(iter(head), iterator)
    del head
    pending: deque[tuple[Task[Result], float]] = deque()
    pending_bytes = 0.0
    pool = ThreadPool(thread_count, "shardwire-client")
    try:
        for item in iterator:
            pending.append((pool.submit_task(partial(function, item)), measure_item(item)))
            pending_bytes += pending[-1][1]
            while pending and (
                len(pending) > thread_count or pending_bytes > max_bytes or pending[0][0].is_done()
            ):
                pending_bytes -= pending[0][1]
                yield pending.popleft()[0].wait_for_result()
        while pending:
            yield pending.popleft()[0].wait_for_result()
    finally:
        pool.close()


def prefetch_items(items: Iterable[Item], item_count: int) -> Iterator[Item]:
    """Start a thread that stays `item_count` items ahead of the returned iterator."""
    iterator = iter(items)
    # No task waits for the consumer, so an abandoned iterator cannot block the interpreter's exit.
    pool = ThreadPool(1, "shardwire-prefetch")

    def request_item() -> Task[list[Item]]:
        return pool.submit_task(lambda: list(islice(iterator, 1)))

    def iterate_results() -> Iterator[Item]:
        try:
            while result := pending.popleft().wait_for_result():
                pending.append(request_item())
                yield result.pop()
        finally:
            pool.close()

    pending = deque(request_item() for _ in range(item_count))
    return iterate_results()
