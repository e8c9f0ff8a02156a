"""The call policy against modelled workers."""

import asyncio
import time
from collections import Counter

import pytest

from shardwire.cluster import calls, silence
from shardwire.cluster.calls import PROBE_WORKER, PeerCaller, call_any_holder
from shardwire.cluster.members import Member, MemberView
from shardwire.errors import DataUnavailableError, NodeUnreachableError, OverloadedError
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.suspects import Suspects
from shardwire.scan.admission import SenderBusyError
from shardwire.scan.holders import try_holders

FOREVER = 1e6


class ModelledWorker(MemberView):
    """Node 0, and the client that calls it. A request is the seconds that its reply takes."""

    def __init__(self, probe_seconds=0.0, reported_node=None):
        self._reported_node = reported_node
        self.suspects, self.probe_count, self._probe_seconds = Suspects(), 0, probe_seconds

    def _get_members(self):
        return {
            node: Member(NodeAddress("lab", node, str(node), 1, 2), "", node != self._reported_node)
            for node in range(2)
        }

    async def call_data(self, address, endpoint, request, timeout):
        self.probe_count += endpoint is PROBE_WORKER
        await asyncio.sleep(self._probe_seconds if endpoint is PROBE_WORKER else request)
        return request


@pytest.fixture(autouse=True)
def shorten_ticks(monkeypatch):
    for module in (calls, silence):
        monkeypatch.setattr(module, "TICK_SECONDS", 0.005)


def test_slow_calls_share_probes_and_have_no_timeout():
    worker = ModelledWorker()
    peers = PeerCaller(worker, worker)

    async def call_slowly():
        return await asyncio.gather(*(peers.call_node(0, None, 1.0) for _ in range(100)))

    assert asyncio.run(call_slowly()) == [1.0] * 100
    assert 1 <= worker.probe_count <= 1.0 / 0.005 / 8 + 3
    assert not peers.is_suspect(0)


def test_worker_that_answers_other_calls_is_not_probed():
    worker = ModelledWorker(probe_seconds=FOREVER)
    peers = PeerCaller(worker, worker)

    async def call_repeatedly():
        slow_call = asyncio.create_task(peers.call_node(0, None, 0.5))
        while not slow_call.done():
            await peers.call_node(0, None, 0)
        return slow_call.result()

    assert asyncio.run(call_repeatedly()) == 0.5
    assert worker.probe_count == 0


def test_silent_worker_becomes_a_suspect_and_fails_its_calls():
    worker = ModelledWorker(probe_seconds=FOREVER)
    peers = PeerCaller(worker, worker)

    with pytest.raises(NodeUnreachableError, match="node 0 answered no probe"):
        asyncio.run(peers.call_node(0, None, FOREVER))

    assert peers.list_suspects() == {0}


@pytest.mark.parametrize("reported_node", [0, 1], ids=["callee", "caller"])
@pytest.mark.parametrize("is_host_silent", [True, False], ids=["cut", "pause"])
def test_reported_suspect_fails_at_once_if_its_host_is_silent(
    monkeypatch, reported_node, is_host_silent
):
    worker = ModelledWorker(probe_seconds=FOREVER, reported_node=reported_node)
    monkeypatch.setattr(
        silence, "is_host_reachable", lambda _: asyncio.sleep(FOREVER * is_host_silent, True)
    )

    with pytest.raises(NodeUnreachableError, match="answered no probe") as raised:
        asyncio.run(PeerCaller(worker, worker, own_node=1).call_node(0, None, FOREVER))

    # The message counts ticks, so it does not depend on this machine's load.
    seconds = float(str(raised.value).split()[-2])
    assert seconds < 0.1 if is_host_silent else seconds == 0.38


def test_node_that_answers_probes_is_awaited_despite_a_failure_report(monkeypatch):
    monkeypatch.setattr(silence, "is_host_reachable", lambda _: asyncio.sleep(FOREVER))
    worker = ModelledWorker(reported_node=0)

    assert asyncio.run(PeerCaller(worker, worker, own_node=1).call_node(0, None, 0.2)) == 0.2


@pytest.mark.parametrize(("probe_seconds", "expected"), [(0, set()), (FOREVER, {0})])
def test_reported_suspect_is_adopted_only_if_it_misses_a_probe(
    monkeypatch, probe_seconds, expected
):
    monkeypatch.setattr(silence, "TICK_SECONDS", 0.1)
    worker = ModelledWorker(probe_seconds)
    peers = PeerCaller(worker, worker, own_node=1)

    async def verify_suspects():
        await peers.verify_suspects({0, 1})
        # A probe that a busy machine has delayed ends the suspicion later.
        await asyncio.sleep(0.01)

    asyncio.run(verify_suspects())

    assert (peers.list_live_suspects(), worker.probe_count) == (expected, 1)


def test_stall_of_the_caller_makes_no_suspect():
    worker = ModelledWorker()
    peers = PeerCaller(worker, worker)

    async def call_and_stall():
        asyncio.get_running_loop().call_later(0.011, time.sleep, 0.5)
        await peers.call_node(0, None, 0.6)

    asyncio.run(call_and_stall())

    assert not peers.is_suspect(0)


def test_next_holder_is_called_when_the_first_becomes_a_suspect():
    suspects = set()

    async def call_holder(node):
        if node == 0:
            suspects.add(node)
            await asyncio.sleep(FOREVER)
        if node == 1:
            raise DataUnavailableError("no manifest")
        return node

    assert asyncio.run(call_any_holder([0, 1, 2], call_holder, suspects.__contains__)) == 2
    with pytest.raises(DataUnavailableError, match="no manifest"):
        asyncio.run(call_any_holder([1], call_holder, suspects.__contains__))


def test_busy_holders_take_turns_until_the_timeout():
    call_counts = Counter()

    def call_holder(node):
        call_counts[node] += 1
        if node != 3:
            raise SenderBusyError("deferred", 0.05)
        return node

    assert try_holders([0, 3], set(), call_holder) == 3
    with pytest.raises(OverloadedError, match=r"stayed busy for 0\.5 s"):
        try_holders([0, 1, 2], {2}, call_holder, busy_timeout_seconds=0.5)
    assert 1 <= call_counts[1] <= 12
    assert call_counts[2] == 0
