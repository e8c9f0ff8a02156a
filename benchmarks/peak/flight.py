"""One destination's Flight transfer. Each has a coordinator process, so they share no GIL.

In the contiguous layout a source host has one range of rows. In the striped layout each of P source
processes has every P-th batch, so that recent rows are on all hosts. That needs no count, and keeps
no row order.
"""

import time
from functools import cache
from pathlib import Path

import msgspec
from msgspec import Struct

from benchmarks.dataset import Dataset
from benchmarks.peers.fleet import PEERS, PeerSystem
from benchmarks.peers.flight_fleet import PORT, FlightFleet
from benchmarks.peers.messages import LoadStripe, ReceiveStripes, Release
from benchmarks.peers.schedules import split_evenly
from benchmarks.row_summary import RowSummary, combine_summaries, combine_unordered_summaries
from benchmarks.slices import Predicate

STRIPED_PREFIX = "striped-"
VARIANTS = {
    prefix + name: variant
    for name, (_, variant) in PEERS.items()
    for prefix in ("", STRIPED_PREFIX)
    if name.startswith("flight")
}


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
        if self.index:
            return
        fleet.variants = [VARIANTS[name] for name in systems if not name.startswith(STRIPED_PREFIX)]
        if fleet.variants:
            fleet.load_dataset(dataset)
        if variants := [VARIANTS[name] for name in systems if name.startswith(STRIPED_PREFIX)]:
            # Consecutive batches go to different hosts.
            senders = sorted(fleet.senders, key=lambda sender: sender % self.process_counts[0])
            fleet.call_processes(
                {
                    sender: LoadStripe(dataset, index, len(senders), variants)
                    for index, sender in enumerate(senders)
                }
            )

    def transfer_slice(self, system: str) -> float:
        """Return the seconds that the transfer took."""
        start_time, fleet, variant = time.monotonic(), connect_fleet(self), VARIANTS[system]
        if not system.startswith(STRIPED_PREFIX):
            PeerSystem(fleet, variant).transfer_slice(self.predicate)
            return time.monotonic() - start_time
        lane_count = self.process_counts[0]
        # In this order, shares that differ by one sender are spread evenly over the hosts.
        receivers = [each for each in fleet.receivers if each % lane_count < self.process_counts[1]]
        senders = sorted(fleet.senders, key=lambda sender: sender % lane_count)
        shares = split_evenly(0, len(senders), len(receivers))
        fleet.call_processes(
            {
                receiver: ReceiveStripes(
                    [fleet.addresses[sender] for sender in senders[start:stop]],
                    self.predicate,
                    variant,
                )
                for receiver, (start, stop) in zip(receivers, shares, strict=True)
            }
        )
        return time.monotonic() - start_time

    def release_result(self, system: str) -> RowSummary:
        nodes = connect_fleet(self).collect_receipts(Release(has_row_summaries=True))
        digests = [receipt.digest for receipts in nodes for receipt in receipts]
        is_striped = system.startswith(STRIPED_PREFIX)
        combine = combine_unordered_summaries if is_striped else combine_summaries
        return combine([msgspec.json.decode(digest, type=RowSummary) for digest in digests])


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
