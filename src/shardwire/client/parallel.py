"""Ordered parallel iteration in bounded memory."""

from collections import deque
from collections.abc import Callable, Generator, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import chain, islice
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")


def map_parallel(
    function: Callable[[Item], Result], items: Iterable[Item], thread_count: int
) -> Generator[Result, None, None]:
    """Like `map`, with at most `thread_count + 1` items started but not yet yielded."""
    iterator = iter(items)
    head = list(islice(iterator, 2))
    if len(head) < 2:
        yield from map(function, head)
        return
    # The list iterator drops its items once it is exhausted.
    iterator = chain(iter(head), iterator)
    del head
    pending: deque[Future[Result]] = deque()
    pool = ThreadPoolExecutor(thread_count, "shardwire-client")
    try:
        for item in iterator:
            pending.append(pool.submit(function, item))
            while pending and (len(pending) > thread_count or pending[0].done()):
                yield pending.popleft().result()
        while pending:
            yield pending.popleft().result()
    finally:
        pool.shutdown(wait=False, cancel_futures=True)


def prefetch_items(items: Iterable[Item], item_count: int) -> Iterator[Item]:
    """Start a thread that stays `item_count` items ahead of the returned iterator."""
    iterator = iter(items)
    # No task waits for the consumer, so an abandoned iterator cannot block the interpreter's exit.
    pool = ThreadPoolExecutor(1, "shardwire-prefetch")

    def request_item() -> Future[list[Item]]:
        return pool.submit(list, islice(iterator, 1))

    def iterate_results() -> Iterator[Item]:
        try:
            while result := pending.popleft().result():
                pending.append(request_item())
                yield result.pop()
        finally:
            pool.shutdown(wait=False, cancel_futures=True)

    pending = deque(request_item() for _ in range(item_count))
    return iterate_results()
