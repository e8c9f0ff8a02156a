"""KA28: what idle bulk processes keep does not grow with their number."""

import socket
import threading
from types import SimpleNamespace

import numpy as np
import pytest

from shardwire.bulk import process
from shardwire.bulk.channel import Channel
from shardwire.concurrency.working_memory import reserve_working_memory


@pytest.mark.parametrize("is_above_share", [True, False])
def test_idle_process_frees_only_a_heap_above_its_share(monkeypatch, is_above_share):
    is_measured, trims = threading.Event(), []
    monkeypatch.setattr(process, "release_free_memory", lambda: trims.append(True))
    monkeypatch.setattr(process, "_read_status_kib", lambda _: is_measured.set() or 1000)
    mapping, (own_end, other_end) = SimpleNamespace(memory=np.zeros(8)), socket.socketpair()
    settings, max_kib = process.ProcessSettings(0, 0, 1, 0), 999 if is_above_share else 1000
    arguments = Channel(other_end, mapping), settings, max_kib
    (thread := threading.Thread(target=process._serve_calls, args=arguments)).start()

    with own_end:
        assert is_measured.wait(60)
        assert Channel(own_end, mapping).call_function(int, "7") == 7
    thread.join()

    assert bool(trims) == is_above_share


@pytest.mark.parametrize(("byte_count", "trim_count"), [(0, 0), (2 << 20, 1)])
def test_busy_process_frees_its_heap_with_each_reservation(monkeypatch, byte_count, trim_count):
    trims = []
    monkeypatch.setattr(process, "_IDLE_MILLISECONDS", None)
    monkeypatch.setattr(process, "release_free_memory", lambda: trims.append(True))
    mapping, (own_end, other_end) = SimpleNamespace(memory=np.zeros(8)), socket.socketpair()
    arguments = Channel(other_end, mapping), process.ProcessSettings(0, 0, 1, 0), 0
    (thread := threading.Thread(target=process._serve_calls, args=arguments)).start()

    with own_end:
        channel = Channel(own_end, mapping)
        channel.call_function(reserve_working_memory, byte_count)
        channel.call_function(int)
    thread.join()

    assert len(trims) == trim_count
