import gc
import os
import socket
import threading
import time
from contextlib import suppress
from types import SimpleNamespace

import numpy as np
import pytest

from shardwire.bulk.channel import Callback, Channel, ChannelClosedError
from shardwire.bulk.shared_memory import attach_shared_memory, create_shared_memory
from shardwire.concurrency.threads import get_thread_cpu_seconds
from shardwire.concurrency.working_memory import Reservation, WorkingMemory, reserve_working_memory
from shardwire.encoding.tables import BlockTable, build_entries
from shardwire.errors import InsufficientMemoryError

ENTRIES = build_entries(np.array([[8]]))


@pytest.fixture
def memory():
    return np.zeros(64, np.uint8)


@pytest.fixture
def channel(memory):
    def serve_calls():
        with suppress(ChannelClosedError), other_end:
            while True:
                Channel(other_end, SimpleNamespace(memory=memory)).serve_call()

    own_end, other_end = socket.socketpair()
    (thread := threading.Thread(target=serve_calls)).start()
    with own_end:
        yield Channel(own_end, SimpleNamespace(memory=memory))
    thread.join()


def fill_table(get_table):
    get_table().memory[:] = 7


def send_text(stream):
    stream.sendall(b"text")


def test_table_in_the_segment_is_shared_and_any_other_is_copied(channel, memory):
    private = np.zeros(8, np.uint8)
    for blocks in (memory[8:16], private):
        channel.call_function(fill_table, Callback(lambda b=blocks: BlockTable(b, ENTRIES)))
    assert np.flatnonzero(memory).tolist() == list(range(8, 16))
    assert not private.any()


def test_error_of_a_callback_reaches_the_caller_and_the_channel_stays_usable(channel):
    def refuse_memory():
        raise InsufficientMemoryError("full")

    with pytest.raises(InsufficientMemoryError, match="full"):
        channel.call_function(fill_table, Callback(refuse_memory))
    assert channel.call_function(len, bytes(5 << 20)) == 5 << 20


def test_socket_is_closed_at_the_other_end_before_the_call_returns(channel):
    sender, receiver = socket.socketpair()
    with sender:
        channel.call_function(send_text, sender)
    with receiver:
        receiver.setblocking(False)
        assert [receiver.recv(10), receiver.recv(10)] == [b"text", b""]


def write_byte(shared, value):
    shared.buffer[0] = value


def test_shared_memory_is_passed_by_reference_and_freed_with_its_last_view(channel):
    shared = create_shared_memory(4096)
    channel.call_function(write_byte, shared, 7)
    other_mapping = attach_shared_memory(shared.descriptor, shared.key)
    view = np.frombuffer(shared.buffer, np.uint8)

    del shared
    gc.collect()
    assert view[0] == 7
    del view
    gc.collect()

    assert os.fstat(other_mapping.descriptor).st_blocks == 0


def run_in_turns(run_task, report):
    results = []
    for index in range(2):
        run_task(Callback(lambda index=index: results.append(index)))
    return report(results)


def test_callbacks_stay_valid_after_a_nested_call(channel):
    arguments = Callback(lambda function: function()), Callback(tuple)

    assert channel.call_function(run_in_turns, *arguments) == (0, 1)


def use_resources(byte_count, cpu_seconds):
    reserve_working_memory(byte_count)
    end_time = time.thread_time() + cpu_seconds
    while time.thread_time() < end_time:
        pass


def test_caller_is_charged_with_cpu_time_and_working_memory(channel):
    working_memory, start_seconds = WorkingMemory(0), get_thread_cpu_seconds()
    free_bytes = working_memory.free_bytes

    with Reservation(working_memory, None):
        channel.call_function(use_resources, 5 << 20, 0.05)
        assert working_memory.free_bytes == free_bytes - (5 << 20)

    assert working_memory.free_bytes == free_bytes
    assert get_thread_cpu_seconds() - start_seconds >= 0.05


def test_reply_that_finds_no_memory_ends_the_channel(channel, monkeypatch):
    """KA29. The pool reuses a channel after any other error, and the reply is still in it."""

    def refuse_allocation(size):
        raise MemoryError

    monkeypatch.setattr("shardwire.bulk.channel.bytearray", refuse_allocation, raising=False)

    with pytest.raises(ChannelClosedError, match="no memory"):
        channel.call_function(bytes, 50_000)
