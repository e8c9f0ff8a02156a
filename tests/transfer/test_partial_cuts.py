"""Pulls beside cuts, drains and unreachable sources."""

import time

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.support.platforms import (
    capture_error,
    generate_random_table,
    measure_seconds,
    requires_etcd,
    requires_root,
    start_shaped_platform,
    wait_for_outcome,
    wait_until,
)

pytestmark = requires_etcd

KEYS = pa.table({"id": [1, 5, 7]})
# Longer than the maximum interval between two collection passes, which copy and free key sets.
COLLECTION_SECONDS = 12


def write_event_ids(client):
    client.write("events", {"id": np.arange(100_000)})


def drain_and_stop_nodes(client, nodes, delay_seconds):
    """Stop the nodes delay_seconds after the last drain_node call has returned."""
    for node in nodes:
        client.drain_node(node.config.node)
    time.sleep(delay_seconds)
    assert wait_until(lambda: client.get_status().under_replicated_bytes == 0, 30)
    for node in nodes:
        node.kill(wipe=True)


@pytest.mark.parametrize("delay_seconds", [0, pytest.param(COLLECTION_SECONDS, id="control")])
def test_drain_moves_keys_of_queued_pull(delay_seconds):
    """O2, O3, T16: an accepted pull with keys survives the removal of drained source nodes."""
    with shardwire.LocalPlatform({"mother": 4, "lab": 2}, catalog="etcd") as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        write_event_ids(mother)
        mother.limit_destination("lab", max_transfers=0)
        # The digest of a key set determines its two holders, so several sets cover nodes 0 and 1.
        transfers = [
            lab.pull("mother", "events", name=f"slice{key}", keys={"id": [key]}, stall_timeout=10)
            for key in range(32)
        ]
        time.sleep(COLLECTION_SECONDS)
        drain_and_stop_nodes(mother, platform.list_nodes("mother")[:2], delay_seconds)
        mother.limit_destination("lab")

        outcomes = [wait_for_outcome(transfer, 30) for transfer in transfers]
        assert [outcome for outcome in outcomes if outcome != "succeeded"] == []


def pull_across_cut(select_nodes, *, node_mbit=None, first_receiver_mbit=40):
    """Return the outcome and progress of a pull whose network is cut at 20% progress.

    select_nodes(senders, coordinator, other_receivers) returns the two sides of the cut.
    """
    with start_shaped_platform({"mother": 2, "lab": 3}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", generate_random_table(48))
        mother.limit_destination("lab", node_mbit=node_mbit)
        platform.network.set_link_rate(40)
        transfer = lab.pull("mother", "events", stall_timeout=20)
        receivers = list(platform.list_nodes("lab"))
        coordinator = receivers.pop(transfer.get_status().coordinator)
        platform.network.set_link_rate(first_receiver_mbit, hosts=[receivers[0].host.index])
        assert wait_until(lambda: transfer.get_status().progress > 0.2, 30)
        sides = select_nodes(platform.list_nodes("mother"), coordinator, receivers)
        platform.network.cut(*([node.host.index for node in side] for side in sides))
        outcome = wait_for_outcome(transfer, 60)
        return outcome, transfer.get_status().progress


@requires_root
@pytest.mark.parametrize("is_complete_cut", [False, pytest.param(True, id="control")])
def test_stripe_moves_from_receiver_without_source(is_complete_cut):
    """T5, P4.b: another holder takes the started stripe of a receiver that receives nothing."""

    def select_nodes(senders, coordinator, receivers):
        peers = [coordinator, receivers[1]] if is_complete_cut else []
        return receivers[:1], [*senders, *peers]

    assert pull_across_cut(select_nodes, node_mbit=15) == ("succeeded", 1.0)


@requires_root
@pytest.mark.parametrize("is_complete_cut", [False, pytest.param(True, id="control")])
def test_pull_commits_across_cut_between_two_receivers(is_complete_cut):
    """P4.b, T5: the commit needs only one copy of each stripe, and no link between receivers."""

    def select_nodes(senders, coordinator, receivers):
        others = [coordinator, *senders] if is_complete_cut else []
        return receivers[:1], [receivers[1], *others]

    # The slower link makes the second receiver take stripes of the first.
    assert pull_across_cut(select_nodes, first_receiver_mbit=10) == ("succeeded", 1.0)


@requires_root
@pytest.mark.parametrize("is_complete_cut", [False, pytest.param(True, id="control")])
def test_pull_commits_if_only_coordinator_loses_source(is_complete_cut):
    """P4.b, T4: a pull whose rows have all arrived commits while other nodes reach the source."""

    def select_nodes(senders, coordinator, receivers):
        return [coordinator], [*senders, *(receivers if is_complete_cut else [])]

    assert pull_across_cut(select_nodes) == ("succeeded", 1.0)


@pytest.mark.parametrize("keys", [KEYS, None], ids=["keys", "control"])
def test_repeated_refresh_joins_promptly_after_drop(keys):
    """T15, P5.a: joining a finished refresh does not wait for the client's timeout."""
    with shardwire.LocalPlatform({"mother": 2, "lab": 2}, catalog="etcd") as platform:
        write_event_ids(platform.connect("mother"))
        lab = shardwire.connect(platform.get_profile_path("lab"), timeout=15)
        lab.pull("mother", "events", keys=keys).wait(30, replicated=True)
        lab.refresh("events", transfer_id="nightly").wait(30, replicated=True)
        lab.drop("events")
        assert wait_until(lambda: not any(node.used_bytes for node in lab.get_status().nodes), 30)

        assert measure_seconds(lambda: lab.refresh("events", transfer_id="nightly")) < 5


@pytest.mark.parametrize("keys", [KEYS, None], ids=["keys", "control"])
def test_deadline_bounds_pull_from_unreachable_source(keys):
    """P4.g, T7: stall_timeout and deadline bound a pull whose source is down."""
    with shardwire.LocalPlatform({"mother": 2, "lab": 2}, catalog="etcd") as platform:
        write_event_ids(platform.connect("mother"))
        lab = shardwire.connect(platform.get_profile_path("lab"), timeout=20)
        for node in platform.list_nodes("mother"):
            node.kill()

        start_time = time.monotonic()
        error = capture_error(
            lambda: lab.pull("mother", "events", keys=keys, stall_timeout=3, deadline=3)
        )
        seconds = time.monotonic() - start_time
        assert seconds < 8, f"{error!r} after {seconds=:.1f}"
        assert isinstance(error, shardwire.TransferFailedError)
