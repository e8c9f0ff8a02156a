"""Which answers show a node that it is not the one that is cut off."""

import asyncio
import os
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shardwire.catalog import Catalog, Transaction, encode_record
from shardwire.catalog.identity import MEMBER_PREFIX
from shardwire.catalog.sqlite import SqliteBackend
from shardwire.cluster.directory import create_view_file
from shardwire.cluster.members import Member
from shardwire.cluster.membership import CHANGE_KEY, Membership
from shardwire.management.failure_detector import FailureDetector, _ProbeResult, may_be_isolated
from shardwire.model.metadata import NodeAddress


@pytest.mark.parametrize(
    ("peer_domains", "responder_domains", "expected"),
    [
        ("abc", "a", True),
        ("abc", "ab", False),
        ("abc", "ac", False),
        ("ab", "a", False),
        ("ab", "", True),
        ("", "", False),
    ],
)
def test_node_in_domain_a_probes_one_in_domain_b(peer_domains, responder_domains, expected):
    peers, responders = (
        [Member(None, domain) for domain in domains]
        for domains in (peer_domains, responder_domains)
    )
    assert may_be_isolated("a", Member(None, "b"), peers, responders) == expected


async def probe_from_cut_domain(directory, domain_size, reported_nodes):
    """Probe from the last node of a domain that is cut from two others. Return its reports.

    The other domains report the nodes of `reported_nodes[index]` during probe round `index`.
    """
    catalog = await Catalog.open(SqliteBackend(directory / "catalog"), directory)
    members = [
        Member(NodeAddress("lab", node, "host", 1, 2), f"domain{node // domain_size}")
        for node in range(3 * domain_size)
    ]
    address = members[domain_size - 1].address
    config = SimpleNamespace(
        node=address.node, address=address, failure_domain="domain0", state_directory=directory
    )
    view_descriptor = create_view_file()
    membership = Membership(config, catalog, view_descriptor, rpc=None)
    pending_members = list(members)

    async def save_pending_members():
        records = {f"{MEMBER_PREFIX}{item.node}": encode_record(item) for item in pending_members}
        pending_members.clear()
        if records:
            await catalog.commit(Transaction(puts=records | {CHANGE_KEY: b""}))
            await membership.refresh()

    async def run_probe(address, witness=None):
        await save_pending_members()
        if (witness or address).node >= domain_size:
            return _ProbeResult.SILENT
        return _ProbeResult.ALIVE if address.node < domain_size else _ProbeResult.FAILED

    membership.is_started, server = True, SimpleNamespace(refusal=None)
    detector = FailureDetector(SimpleNamespace(config=config, membership=membership, server=server))
    detector._run_probe = run_probe
    try:
        await save_pending_members()
        for nodes in reported_nodes:
            pending_members += [replace(members[node], is_alive=False) for node in nodes]
            await detector.probe_successors()
    finally:
        await catalog.close()
        os.close(view_descriptor)
    return [item.node for item in membership.list_members()[domain_size:] if not item.is_alive]


def test_reports_of_the_cut_domain_do_not_shorten_the_delay_of_its_last_node(tmp_path):
    assert asyncio.run(probe_from_cut_domain(tmp_path, 4, [[0], [1, 2], [], []])) == []


def test_node_that_no_other_domain_reports_ends_its_delay(tmp_path, caplog):
    assert asyncio.run(probe_from_cut_domain(tmp_path, 4, [[]] * 5)) == [4]
    assert "node 4 does not answer heartbeats" in caplog.text


def test_fenced_report_is_not_logged(tmp_path, caplog):
    assert asyncio.run(probe_from_cut_domain(tmp_path, 1, [[], [], [0]])) == []
    assert "does not answer heartbeats" not in caplog.text
