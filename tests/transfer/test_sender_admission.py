import math
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import accumulate, product
from types import SimpleNamespace

import pytest

from shardwire.rpc.sockets import has_queued_packets, is_waiting_for_receiver
from shardwire.scan import admission
from shardwire.scan.admission import MAX_SILENCE_SECONDS, FairGate, SenderBusyError, Slot
from shardwire.scan.bandwidth import BandwidthLimiter, ThrottledError
from tests.polling import wait_until

SLOT_COUNT = 7


@pytest.fixture
def link(monkeypatch):
    """The state that every slot's socket reports. It starts busy."""
    monkeypatch.setattr(admission, "is_waiting_for_receiver", lambda link: not link.has_queue)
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


def list_send_times(payload_seconds, charged_share=1.0):
    """Send payloads one after another, and return when each was sent."""
    limiter, now, send_times = BandwidthLimiter(), 0.0, []
    for seconds in payload_seconds:
        while True:
            try:
                now = limiter.schedule_payload("a", seconds / charged_share, now)
                break
            except ThrottledError as error:
                now += error.retry_seconds
        limiter.correct_charge("a", seconds - seconds / charged_share)
        send_times.append(now)
    return send_times


@pytest.mark.parametrize("charged_share", [1.0, 0.5])
@pytest.mark.parametrize("payload_seconds", [[0.001, 5, 5, 0.001, 20], [0.01] * 500, [1, 0.1] * 20])
def test_a_capped_destination_is_never_ahead_of_its_rate_and_reaches_it(
    payload_seconds, charged_share
):
    send_times = list_send_times(payload_seconds, charged_share)

    for send_time, total in zip(send_times, accumulate(payload_seconds), strict=True):
        assert total <= send_time + MAX_SILENCE_SECONDS + 1e-9
    overestimate = max(payload_seconds) * (1 / charged_share - 1)
    assert send_times[-1] <= 1.02 * sum(payload_seconds) + overestimate


def test_idle_time_and_other_destinations_do_not_change_the_credit():
    limiter = BandwidthLimiter()
    for now in (0, 100):
        with pytest.raises(ThrottledError):
            limiter.schedule_payload("a", 1, now)
    assert limiter.schedule_payload("b", 0.1, now=100) == 100


def list_senders(limiter, requesters, start_time, stop_time, payload_seconds=1):
    """The requesters ask in the same order every 0.1 s. Return those that were admitted."""
    senders = []
    for step, requester in product(range(10 * start_time, 10 * stop_time), requesters):
        with suppress(ThrottledError):
            limiter.schedule_payload("a", payload_seconds, step / 10, requester)
            senders.append(requester)
    return senders


def test_requesters_of_a_capped_destination_take_turns():
    assert list_senders(BandwidthLimiter(), "xyz", 0, 9) == list("xyz" * 3)


def test_credit_of_an_ended_requester_neither_adds_nor_costs_bandwidth():
    limiter = BandwidthLimiter()
    assert list_senders(limiter, "x", 0, 5, payload_seconds=20) == []

    assert list_senders(limiter, "y", 7, 10) == list("yyy")


def test_an_idle_connection_has_no_queue():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        sender.sendall(bytes(10_000))
        receiver.recv(10_000, socket.MSG_WAITALL)
        wait_until(lambda: not has_queued_packets(sender))


@pytest.fixture
def connection():
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        socket.create_connection(listener.getsockname()) as sender,
        listener.accept()[0] as receiver,
    ):
        yield sender, receiver


def test_a_stream_whose_receiver_asks_for_no_further_chunk_is_waiting(connection):
    sender, receiver = connection
    sender.sendall(bytes(10_000))
    wait_until(lambda: is_waiting_for_receiver(sender))
    receiver.sendall(b"1")
    sender.recv(1)
    assert not is_waiting_for_receiver(sender)


def test_a_revocation_breaks_only_the_streams_of_its_ticket(connection):
    (sender, receiver), gate = connection, FairGate(1)
    with gate.acquire_slot(Slot("lab", "revoked", sender)):
        gate.abort_slots("other")
        sender.sendall(b"1")
        gate.abort_slots("revoked")
        with pytest.raises(BrokenPipeError):
            sender.sendall(b"2")
    assert receiver.recv(2, socket.MSG_WAITALL) == b"1"
