"""Other nodes take the stripes whose holders cannot reach the source."""

from tests.support.cases import with_control
from tests.support.platforms import (
    requires_etcd,
    requires_root,
    start_shaped_platform,
    wait_for_outcome,
    wait_until,
)
from tests.transfer.pull_scenarios import connect_to_node, cut_from_source, write_ids

pytestmark = [requires_etcd, with_control]


@requires_root
def test_single_replica_pull_commits_if_one_receiver_lacks_source(has_trigger):
    """P4.b, T3: other nodes take the rows, as they do if the receiver is dead (the control)."""
    with start_shaped_platform({"mother": 2, "lab": 3}) as platform:
        write_ids(platform)
        cut_from_source(platform, 1) if has_trigger else platform.get_node("lab", 1).isolate()

        transfer = connect_to_node(platform, 0).pull(
            "mother", "events", replicas=1, stall_timeout=15
        )
        assert wait_for_outcome(transfer, 60) == "succeeded"


@requires_root
def test_pull_is_replicated_if_two_receivers_lack_source(has_trigger):
    """P4.b, T3: a stripe gets further holders if both of its holders are cut from the source."""
    with start_shaped_platform({"mother": 2, "lab": 4}) as platform:
        write_ids(platform)
        cut_from_source(platform, *((1, 2) if has_trigger else (1,)))

        lab = connect_to_node(platform, 0)
        transfer = lab.pull("mother", "events", stall_timeout=15)
        assert wait_for_outcome(transfer, 60, replicated=True) == "succeeded"
        assert lab.read("events").read_all()["id"].to_pylist() == list(range(100_000))


@requires_root
def test_pull_commits_if_one_receiver_lacks_source_with_a_failed_node(has_trigger):
    """P4.b, T3: every row has a live holder. In the control no source node is down."""
    with start_shaped_platform({"mother": 3, "lab": 3}) as platform:
        mother = write_ids(platform)
        if has_trigger:
            platform.get_node("mother", 2).kill()
            assert wait_until(lambda: not mother.get_status().nodes[2].is_alive, 30)
        cut_from_source(platform, 1)

        lab = connect_to_node(platform, 0)
        transfer = lab.pull("mother", "events", replicas=1, stall_timeout=15)
        assert wait_for_outcome(transfer, 60) == "succeeded"
        assert lab.read("events").read_all()["id"].to_pylist() == list(range(100_000))
