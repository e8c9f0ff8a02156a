"""Remembers the nodes that recently failed a call, so that later calls try others first."""

import time
from collections.abc import Collection, Iterable

from shardwire.model.metadata import NodeAddress

# A blocking call cannot probe its node as cluster/silence.py does. Where it has an alternative, its
# first attempt has this inactivity timeout, after which the node is a suspect.
FIRST_TIMEOUT_SECONDS = 0.6
_SUSPICION_SECONDS = 5.0


class Suspects:
    """Thread-safe. Keys are hosts and ports, because a seed address has no node ID."""

    def __init__(self) -> None:
        self._deadlines: dict[tuple[str, int], float] = {}

    def add(self, address: NodeAddress) -> None:
        self._deadlines[address.host, address.control_port] = time.monotonic() + _SUSPICION_SECONDS

    def discard(self, address: NodeAddress) -> None:
        self._deadlines.pop((address.host, address.control_port), None)

    def list_keys(self) -> frozenset[tuple[str, int]]:
        now = time.monotonic()
        return frozenset(key for key, deadline in self._deadlines.copy().items() if now < deadline)

    def add_reported(
        self, keys: Collection[tuple[str, int]], addresses: Iterable[NodeAddress]
    ) -> None:
        """Suspect those of `addresses` that are among a caller's `list_keys`."""
        for address in addresses if keys else ():
            if (address.host, address.control_port) in keys:
                self.add(address)

    def __contains__(self, address: NodeAddress) -> bool:
        return time.monotonic() < self._deadlines.get((address.host, address.control_port), 0)

    def __bool__(self) -> bool:
        return time.monotonic() < max(self._deadlines.copy().values(), default=0)
