"""One destination's Flight transfer. Each has a coordinator process, so they share no GIL."""

import time
from functools import cache
from pathlib import Path

import msgspec
from msgspec import Struct

from benchmarks.dataset import Dataset
from benchmarks.peers.fleet import PEERS, PeerSystem
from benchmarks.peers.flight_fleet import PORT, FlightFleet
from benchmarks.peers.messages import Release
from benchmarks.row_summary import RowSummary, combine_summaries
from benchmarks.slices import Predicate


class FlightPull(Struct, frozen=True):
    index: int
    source_hosts: tuple[str, ...]
    destination_hosts: tuple[str, ...]
    # On each source host and on each destination host.
    process_counts: tuple[int, int]
    tls_directory: Path | None
    predicate: Predicate

    def load_dataset(self, dataset: Dataset, systems: list[str]) -> None:
        fleet = connect_fleet(self)
        if self.index == 0:
            fleet.variants = [PEERS[system][1] for system in systems]
            fleet.load_dataset(dataset)

    def transfer_slice(self, system: str) -> float:
        """Return the seconds that the transfer took."""
        start_time = time.monotonic()
        PeerSystem(connect_fleet(self), PEERS[system][1]).transfer_slice(self.predicate)
        return time.monotonic() - start_time

    def release_result(self) -> RowSummary:
        nodes = connect_fleet(self).collect_receipts(Release(has_row_summaries=True))
        digests = [receipt.digest for receipts in nodes for receipt in receipts]
        return combine_summaries(msgspec.json.decode(digest, type=RowSummary) for digest in digests)


@cache
def connect_fleet(pull: FlightPull) -> FlightFleet:
    lane_count = pull.process_counts[0]
    sources, destinations = (
        [f"{host}:{PORT + lane % process_count}" for host in hosts for lane in range(lane_count)]
        for hosts, process_count in zip(
            (pull.source_hosts, pull.destination_hosts), pull.process_counts, strict=True
        )
    )
    fleet = FlightFleet(sources, destinations, lane_count, pull.tls_directory, lane_count)
    fleet.transfer_index = pull.index
    fleet.wait_until_ready()
    return fleet
