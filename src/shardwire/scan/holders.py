"""Tries the holders of an object in turn, for callers that block."""

import time
from collections import Counter, deque
from collections.abc import Callable, Iterable
from typing import TypeVar

from shardwire.cluster.holder_errors import combine_holder_errors
from shardwire.concurrency import fibers
from shardwire.errors import DataUnavailableError, NodeUnreachableError, OverloadedError
from shardwire.rpc.streams import StreamInterruptedError
from shardwire.scan.admission import SenderBusyError

Result = TypeVar("Result")

# The exit of a bulk process at either end says nothing about the holder or its copy.
_MAX_INTERRUPTION_COUNT = 4


def try_holders(
    holders: Iterable[int],
    suspects: set[int],
    call_holder: Callable[[int], Result],
    busy_timeout_seconds: float = 60.0,
    subject: str = "",
) -> Result:
    """Return the first result, or raise the `combine_holder_errors` of `subject`.

    Busy holders take turns, and OverloadedError ends that after `busy_timeout_seconds`. Nodes in
    `suspects` are tried only once all others have failed. A silent node is added to it, and a
    result removes its node. A holder whose stream was interrupted gets a few more turns.
    """
    errors: dict[int, Exception] = {}
    deadline = time.monotonic() + busy_timeout_seconds
    interruption_counts = Counter[int]()
    ordered = sorted(holders, key=suspects.__contains__)
    last_resorts = deque(node for node in ordered if node in suspects)
    # Each entry has the time at which the node may be called again.
    turns = deque((node, 0.0) for node in ordered[: len(ordered) - len(last_resorts)])
    while turns or last_resorts:
        node, retry_time = turns.popleft() if turns else (last_resorts.popleft(), 0.0)
        if (delay := retry_time - time.monotonic()) > 0:
            fibers.sleep(delay)
        try:
            result = call_holder(node)
            suspects.discard(node)
            return result
        except SenderBusyError as error:
            if (now := time.monotonic()) > deadline:
                raise OverloadedError(
                    f"the holders stayed busy for {busy_timeout_seconds:g} s: {error}"
                ) from None
            turns.append((node, now + error.retry_seconds))
        except DataUnavailableError as error:
            if isinstance(error, StreamInterruptedError):
                interruption_counts[node] += 1
                if interruption_counts[node] < _MAX_INTERRUPTION_COUNT:
                    turns.append((node, 0.0))
                    continue
            errors[node] = error
            if isinstance(error, NodeUnreachableError):
                suspects.add(node)
    raise combine_holder_errors(errors, subject)
