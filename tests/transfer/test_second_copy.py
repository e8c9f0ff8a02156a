"""Committed rows survive the loss of any one machine, wherever the source's copies are."""

from contextlib import suppress

import pytest
from msgspec.structs import replace

import shardwire
from shardwire.cluster.members import Member
from shardwire.model.metadata import NodeAddress, Shard
from shardwire.transfer.redundancy import is_pin_independent, list_critical_domains
from tests.polling import wait_until
from tests.transfer.support import build_noise

TABLE = build_noise(6_000_000)


def start_slow_platform(clusters):
    """A pull of TABLE onto three nodes then needs over 1 s for its copies."""
    return shardwire.LocalPlatform(
        clusters,
        catalog="etcd",
        node_memory_bytes=256 << 20,
        core_count=2,
        poll_interval_scale=1,
        link_mbit=100,
    )


def assert_readable_after_loss(client, name, expected, *nodes):
    for node in nodes:
        node.kill(wipe=True)
    for node in nodes:
        node.start()

    def is_readable():
        with suppress(shardwire.DataUnavailableError):
            assert client.read(name).read_all().equals(expected)
            return True

    wait_until(is_readable, 20)


@pytest.mark.requires_root
@pytest.mark.parametrize("source_replicas", [1, 2])
def test_local_pull_survives_loss_of_one_machine(source_replicas):
    with start_slow_platform({"lab": 3}) as platform:
        lab = platform.connect("lab")
        lab.write("scratch", TABLE, replicas=source_replicas)
        lab.pull("lab", "scratch", name="results").wait()
        assert_readable_after_loss(lab, "results", TABLE, platform.get_node("lab", 1))


@pytest.mark.requires_root
def test_local_refresh_that_reuses_rows_survives_loss_of_one_machine():
    with start_slow_platform({"lab": 3}) as platform:
        lab = platform.connect("lab")
        lab.write("scratch", TABLE[:3_000_000], replicas=1)
        lab.pull("lab", "scratch", name="results").wait(replicated=True)
        lab.write("scratch", TABLE[3_000_000:], mode="append")
        status = lab.refresh("results").wait()
        assert_readable_after_loss(lab, "results", TABLE, platform.get_node("lab", 1))
        assert status.reused_row_count > 0


@pytest.mark.requires_root
def test_pull_between_clusters_on_the_same_machines_survives_loss_of_one():
    with start_slow_platform({"mother": 3, "lab": 3}) as platform:
        for node in platform.list_nodes("mother"):
            node.kill()
            domain = platform.get_node("lab", node.config.node).config.failure_domain
            node.config = replace(node.config, failure_domain=domain)
            node.start()
        lab = platform.connect("lab")
        platform.connect("mother").write("events", TABLE, replicas=1)
        lab.pull("mother", "events").wait()
        nodes = platform.get_node("lab", 1), platform.get_node("mother", 1)
        assert_readable_after_loss(lab, "events", TABLE, *nodes)


def build_members(domains, dead_nodes=(), host_prefix="host"):
    return {
        node: Member(NodeAddress("", node, f"{host_prefix}-{node}", 0, 0), domain, is_alive)
        for node, domain in enumerate(domains)
        for is_alive in [node not in dead_nodes]
    }


def build_shard(holders, copy_count):
    return Shard(0, 1, 1, 1, "manifest", (0, 1, 2), holders, copy_count)


@pytest.mark.parametrize(
    ("shard", "members", "incomplete_nodes", "expected_nodes"),
    [
        (build_shard((0, 1), 2), build_members("abcd"), [], []),
        (build_shard((0,), 1), build_members("abcd"), [], [0]),
        (build_shard((0,), 1), build_members("abca"), [], [0, 3]),
        (build_shard((0, 1), 2), build_members("aacd"), [], [0, 1]),
        (build_shard((0, 1), 2), build_members("abcd"), [1], [0, 1]),
        (build_shard((0, 1), 2), build_members("abcd", dead_nodes=[1]), [], [0, 1]),
        (build_shard((0, 1, 2), 3), build_members("abcd", dead_nodes=[1]), [], []),
        (build_shard((0,), 1), build_members("abcd", dead_nodes=[0]), [], [0, 1, 2, 3]),
        (Shard(0), build_members("abcd"), [], []),
    ],
)
def test_receivers_that_the_pin_does_not_protect(shard, members, incomplete_nodes, expected_nodes):
    domains = list_critical_domains([shard], members, incomplete_nodes)
    assert [n for n in members if not is_pin_independent(domains, members, [n])] == expected_nodes


def test_clusters_share_a_machine_whatever_their_domains_are_called():
    domains = list_critical_domains([build_shard((0,), 1)], build_members("abc"), [])
    assert not is_pin_independent(domains, build_members("xyz"), [0])
    assert is_pin_independent(domains, build_members("xyz", host_prefix="other"), [0])
