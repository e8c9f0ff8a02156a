"""The successors of a lost receiver are told that the owners alone cannot fill their links."""

from random import Random

import pytest
from msgspec.structs import replace

from shardwire.model import NodeAddress
from shardwire.transfer.receiver.messages import ReceiveRequest
from tests.transfer.simulation import faults
from tests.transfer.simulation.model import Catalog, Source, Worker
from tests.transfer.simulation.platform import Platform
from tests.transfer.simulation.schedule import Schedule

SOURCE_NODE_COUNT, DESTINATION_NODE_COUNT, SHARD_ROW_COUNT = 8, 4, 1_000_000


class AddressedSource(Source):
    def pin_snapshot(self, request, now):
        addresses = [NodeAddress("mother", n, "host", 1, 2) for n in range(SOURCE_NODE_COUNT)]
        return replace(super().pin_snapshot(request, now), addresses=tuple(addresses))


@pytest.mark.parametrize(("fault_time", "expected_state"), [(1.8, "streaming"), (2.3, "committed")])
def test_only_successors_of_an_even_plan_are_sender_bound(fault_time, expected_state):
    record = replace(Schedule(0).record, replicas=2)
    record = record.update_status(request=replace(record.status.request, partition="rows"))
    platform = Platform(
        Random(0),
        Catalog(record, DESTINATION_NODE_COUNT),
        AddressedSource([SHARD_ROW_COUNT] * SOURCE_NODE_COUNT, admission_time=0.0),
        [Worker(1 << 40) for _ in range(DESTINATION_NODE_COUNT)],
        rows_per_second=SHARD_ROW_COUNT,
    )
    platform.trace, platform.count_seconds = [], 0.01
    platform.start_coordinator(0)
    platform.run_until(fault_time, lambda: False)
    assert platform.catalog.record.status.state == expected_state
    original_ids = {part.id for part in platform.catalog.record.parts}
    fault = faults.wipe_node(platform, 1)
    next(fault)
    platform.run_until(60, lambda: platform.catalog.record.status.is_replicated)

    commands = [getattr(event, "command", None) for _, _, event in platform.trace]
    requests = [getattr(command, "request", None) for command in commands]
    assert {
        (request.part.id in original_ids, request.is_sender_bound)
        for request in requests
        if isinstance(request, ReceiveRequest)
    } == {(True, False), (False, True)}
