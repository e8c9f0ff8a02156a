"""Tries the holders of an object in turn."""

import time
from collections.abc import Callable, Iterable
from typing import TypeVar

from shardwire.errors import DataUnavailableError, NodeUnreachableError
from shardwire.scan.admission import SenderBusyError

Result = TypeVar("Result")


def try_holders(
    holders: Iterable[int], suspects: set[int], call_holder: Callable[[int], Result]
) -> Result:
    """Return the first result, or raise DataUnavailableError with each holder's error.

    Nodes in `suspects` are tried last, and nodes that do not answer are added to it.
    """
    causes = []
    remaining = sorted(holders, key=suspects.__contains__)
    while remaining:
        try:
            return call_holder(remaining[0])
        except SenderBusyError as error:
            time.sleep(error.retry_seconds)
        except DataUnavailableError as error:
            causes.append(str(error))
            node = remaining.pop(0)
            if isinstance(error, NodeUnreachableError):
                suspects.add(node)
    raise DataUnavailableError("; ".join(causes) or "none of its holders is available")
