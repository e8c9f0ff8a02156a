import math
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from shardwire.rpc.sockets import get_delivery_rate, has_queued_packets
from shardwire.scan import admission, bandwidth
from shardwire.scan.admission import FairGate, SenderBusyError, Slot
from shardwire.scan.bandwidth import BandwidthLimiter, ThrottledError
from tests.polling import wait_until


@pytest.fixture
def link(monkeypatch):
    """The state that every slot's socket reports. It starts congested."""
    monkeypatch.setattr(admission, "has_queued_packets", lambda link: link.has_queue)
    monkeypatch.setattr(admission, "get_delivery_rate", lambda link: link.stream_rate)
    return SimpleNamespace(has_queue=True, stream_rate=1e6)


def start_payloads(gate, link, count, destination="bulk"):
    stacks = [ExitStack() for _ in range(count)]
    for stack in stacks:
        slot = Slot(destination, destination, link, max_load=math.inf)
        stack.enter_context(gate.acquire_slot(slot))
        gate.record_payload(slot, 1 << 20)
        slot.send_time = 0
    return stacks


@pytest.mark.parametrize("max_load", [2, math.inf])
def test_a_congested_link_defers_bulk_requests(link, max_load):
    gate = FairGate(2)
    payloads = start_payloads(gate, link, 3)
    with pytest.raises(SenderBusyError), gate.acquire_slot(Slot("a", "a", link, max_load=max_load)):
        pass
    payloads[0].close()
    assert start_payloads(gate, link, 1)


@pytest.mark.parametrize("options", [{"is_interactive": True, "max_load": 0}, {"max_load": None}])
def test_interactive_replies_and_copies_are_never_deferred(link, options):
    gate = FairGate(2)
    payloads = start_payloads(gate, link, 3)
    with gate.acquire_slot(slot := Slot("a", "a", link, **options)), payloads[0]:
        assert slot.is_admitted


@pytest.mark.parametrize(("has_queue", "stream_rate"), [(False, 0), (True, 1e8)])
def test_stalled_receivers_and_fast_links_are_not_congestion(link, has_queue, stream_rate):
    link.has_queue, link.stream_rate = has_queue, stream_rate
    gate = FairGate(2)
    payloads = start_payloads(gate, link, 16)
    assert (len(payloads), gate.get_load()) == (16, 0)


def test_the_destination_with_the_fewest_bytes_goes_first(link, monkeypatch):
    monkeypatch.setattr(admission, "DEFERRAL_SECONDS", 60)
    gate, order = FairGate(2), []
    payloads = start_payloads(gate, link, 3)

    def send_chunk(destination):
        with gate.acquire_slot(Slot(destination, destination, link)):
            order.append(destination)

    with ThreadPoolExecutor() as executor, payloads[0]:
        executor.submit(send_chunk, "bulk")
        wait_until(lambda: gate.get_load() == 4)
        executor.submit(send_chunk, "new")
        wait_until(lambda: gate.get_load() == 5)
    assert order == ["new", "bulk"]


def test_a_long_wait_for_the_bandwidth_cap_is_deferred_without_a_charge(monkeypatch):
    monkeypatch.setattr(bandwidth, "time", SimpleNamespace(monotonic=lambda: 0, sleep=bool))
    limiter = BandwidthLimiter()
    assert limiter.wait_for_budget("a", 1000, 1000, can_defer=True) == 0
    with pytest.raises(ThrottledError):
        limiter.wait_for_budget("a", 1000, 1000, can_defer=True)
    assert limiter.wait_for_budget("a", 1000, 1000, can_defer=False) == 1
    assert limiter.wait_for_budget("b", 1000, 1000, can_defer=True) == 0


def test_an_idle_connection_has_a_delivery_rate_and_no_queue():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        sender.sendall(bytes(10_000))
        receiver.recv(10_000, socket.MSG_WAITALL)
        wait_until(lambda: get_delivery_rate(sender) > 0)
        assert not has_queued_packets(sender)
