"""The interface through which the benchmark drives Shardwire and each peer configuration."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

from benchmarks.oracle import Oracle
from benchmarks.slices import Predicate
from shardwire.local.network import Host, ShapedNetwork


@dataclass(frozen=True)
class Topology:
    """The hosts that every system runs on."""

    network: ShapedNetwork
    sources: Sequence[Host]
    destinations: Sequence[Host]

    @property
    def hosts(self) -> list[Host]:
        return [*self.sources, *self.destinations]


class System(Protocol):
    """One run calls each method once, in this order."""

    def list_node_pids(self) -> list[list[int]]:
        """Return the process IDs of each node, sources first."""

    def prepare_run(self) -> None:
        """Wait until the previous result's memory is free."""

    def transfer_slice(self, predicate: Predicate) -> None:
        """Return when the selected rows are usable on the destination nodes."""

    def scan_result(self) -> None: ...

    def collect_details(self) -> dict[str, object]:
        """Wait for background work and return the measurements that only this system has."""

    def verify_result(self, oracle: Oracle) -> list[int]:
        """Check and free the result. Return the bytes that each destination node held."""
