"""The status of a sorted pull whose links become slow, and are then cut, in one of its phases."""

from itertools import combinations

import pytest

from tests.polling import wait_until
from tests.support.platforms import FAST_LINK_MBIT, requires_etcd, start_shaped_platform
from tests.transfer.test_phase_faults import build_documents

pytestmark = [pytest.mark.requires_root, requires_etcd]

SLOW_LINK_MBIT = 2
NODE_COUNT = 3


def wait_for_status(transfer, condition):
    wait_until(lambda: not (status := transfer.get_status()).is_stale and condition(status), 60)
    return transfer.last_status


def list_increases(transfer, phase, field):
    statuses = [wait_for_status(transfer, lambda status: status.phase == phase)]
    for _ in range(3):
        statuses.append(wait_for_status(transfer, lambda s: field(s) > field(statuses[-1])))
    return statuses


@pytest.mark.parametrize(("phase", "gate_name"), [("staging", "stream"), ("sorting", "sort")])
def test_status_follows_slow_and_cut_links(phase, gate_name):
    preload = ["tests.transfer.phase_gates", "tests.transfer.shuffle_gates"]
    clusters = {"source": 1, "lab": NODE_COUNT}
    with start_shaped_platform(clusters, core_count=1, preload=preload) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        source.write("rows", rows := build_documents())
        network, directory = platform.network, platform.directory
        (gate := directory / f"gate-{gate_name}").touch()
        # Only arriving fragments can raise the progress of the sort.
        (sort_gate := directory / "suspend-fetched").touch()
        transfer = lab.pull("source", "rows", sort_by=["id"])
        wait_until((directory / "reached").exists, 60)

        network.set_link_rate(SLOW_LINK_MBIT, queue_bytes=100_000)
        gate.unlink()

        if phase == "staging":
            statuses = list_increases(transfer, phase, lambda status: status.wire_bytes)
            peak_rate = max(status.bytes_per_second for status in statuses)
            assert 0 < peak_rate < 2 * NODE_COUNT * SLOW_LINK_MBIT * 1e6 / 8
        else:
            statuses = list_increases(transfer, phase, lambda status: status.progress)
            assert (statuses[0].bytes_per_second, statuses[0].bottleneck) == (0, None)
        assert all(0 <= status.progress < 1 for status in statuses)

        for pair in combinations(platform.list_nodes("source") + platform.list_nodes("lab"), 2):
            network.cut(*([node.host.index] for node in pair))
        network.set_link_rate(FAST_LINK_MBIT)
        sort_gate.unlink()

        stalled = wait_for_status(transfer, lambda s: s.idle_seconds > 1 and s.stall_cause)
        assert (stalled.state, stalled.phase, stalled.bottleneck) == ("streaming", phase, None)

        network.heal()

        final = transfer.wait(60)
        assert final.progress == 1 and lab.read("rows").read_all().equals(rows.sort_by("id"))
