import math
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from shardwire.rpc.sockets import has_queued_packets
from shardwire.scan import admission
from shardwire.scan.admission import FairGate, SenderBusyError, Slot
from shardwire.scan.bandwidth import BandwidthLimiter, ThrottledError
from tests.polling import wait_until

SLOT_COUNT = 7


@pytest.fixture
def link(monkeypatch):
    """The state that every slot's socket reports. It starts busy."""
    monkeypatch.setattr(admission, "has_queued_packets", lambda link: link.has_queue)
    return SimpleNamespace(has_queue=True)


def start_payloads(gate, link, count, destination="bulk", max_load=math.inf):
    stacks = [ExitStack() for _ in range(count)]
    for stack in stacks:
        slot = Slot(destination, destination, link)
        stack.enter_context(gate.acquire_slot(slot, max_load))
        gate.record_payload(slot, 1 << 20)
        slot.send_time = 0
    return stacks


def test_a_busy_link_defers_bulk_requests_but_not_a_new_transfer(link):
    gate = FairGate(1)
    payloads = start_payloads(gate, link, SLOT_COUNT)
    with pytest.raises(SenderBusyError):
        start_payloads(gate, link, 1)
    payloads[0].close()
    payloads += start_payloads(gate, link, 1) + start_payloads(gate, link, 1, "new")
    assert gate.get_load() == SLOT_COUNT + 1


def test_a_request_is_deferred_above_its_max_load(link):
    gate = FairGate(1)
    payloads = start_payloads(gate, link, 3, max_load=2)
    with pytest.raises(SenderBusyError, match="load=3"), payloads[0]:
        start_payloads(gate, link, 1, max_load=2)


def test_stalled_receivers_occupy_no_slots_up_to_a_hard_limit(link):
    link.has_queue = False
    gate = FairGate(1)
    payloads = start_payloads(gate, link, 4 * SLOT_COUNT)
    with pytest.raises(SenderBusyError), payloads[0]:
        start_payloads(gate, link, 1, "new")


def test_the_destination_with_the_fewest_bytes_goes_first(link, monkeypatch):
    monkeypatch.setattr(admission, "MAX_SILENCE_SECONDS", 60)
    gate, order = FairGate(1), []
    payloads = start_payloads(gate, link, SLOT_COUNT - 1) + start_payloads(gate, link, 1, "new")

    def send_chunk(destination):
        with gate.acquire_slot(Slot(destination, destination, link)):
            order.append(destination)

    with ThreadPoolExecutor() as executor, payloads[0]:
        executor.submit(send_chunk, "bulk")
        wait_until(lambda: gate.get_load() == SLOT_COUNT + 1)
        executor.submit(send_chunk, "new")
        wait_until(lambda: gate.get_load() == SLOT_COUNT + 2)
    assert order == ["new", "bulk"]


def test_a_long_wait_for_the_bandwidth_cap_is_deferred_without_a_charge():
    limiter = BandwidthLimiter()
    assert limiter.schedule_payload("a", 0.1, now=0) == 0
    limiter.correct_charge("a", 0.9)
    with pytest.raises(ThrottledError):
        limiter.schedule_payload("a", 1, now=0)
    assert limiter.schedule_payload("a", 1, now=0.9) == 1
    assert limiter.schedule_payload("b", 1, now=0) == 0


def test_an_idle_connection_has_no_queue():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        sender.sendall(bytes(10_000))
        receiver.recv(10_000, socket.MSG_WAITALL)
        wait_until(lambda: not has_queued_packets(sender))
