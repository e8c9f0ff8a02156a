"""Which answers show a node that it is not the one that is cut off."""

import pytest

from shardwire.cluster.members import Member
from shardwire.management.failure_detector import may_be_isolated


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
