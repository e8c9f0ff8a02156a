"""A bulk process. It maps the store, keeps no state, and has one thread for each channel."""

import os
import select
import socket
import threading
from contextlib import suppress
from typing import NamedTuple

from shardwire.bulk.channel import Channel, ChannelClosedError
from shardwire.bulk.cores import bind_to_core, limit_computing_streams, yield_to_commands
from shardwire.concurrency.liveness import record_worker_message
from shardwire.concurrency.working_memory import limit_arenas, release_free_memory
from shardwire.store.segment import SegmentMapping

# Pages that the kernel has not merged into huge ones take 0.2% of their size in each process's
# page tables, which would add up to a tenth of the store on a large node.
_MAX_PAGE_TABLE_KIB = 64 << 10
# A pull that follows sooner reuses the heap. Faulting it in again costs a sort a fifth more.
_TRIM_MILLISECONDS = 30_000
# A channel that has no call for this long frees the heap, if that exceeds max_retained_bytes.
_IDLE_MILLISECONDS = 100


class ProcessSettings(NamedTuple):
    segment_capacity: int
    # No two running processes of a worker have the same one.
    process_index: int
    max_process_count: int
    max_retained_bytes: int


def run_bulk_process(
    control: socket.socket, segment_descriptor: int, settings: ProcessSettings
) -> None:
    """Answer each message with this process's ID. A message may carry a new channel.

    This thread keeps the worker's priority, so only a process that is stopped or hung is silent.
    """
    mapping = SegmentMapping(segment_descriptor, settings.segment_capacity)
    limit_arenas(1)
    limit_computing_streams(settings.max_process_count)
    max_kib = _read_status_kib(b"RssAnon:") + (settings.max_retained_bytes >> 10)
    (poller := select.poll()).register(control, select.POLLIN)
    while True:
        control.send(str(os.getpid()).encode())
        # Pings end soon after the node's last call.
        if not poller.poll(_TRIM_MILLISECONDS):
            release_free_memory()
        message, descriptors, _, _ = socket.recv_fds(control, 1, 1)
        if not message:
            return
        record_worker_message()
        for descriptor in descriptors:
            channel = Channel(socket.socket(fileno=descriptor), mapping)
            arguments = channel, settings, max_kib
            try:
                threading.Thread(target=_serve_calls, args=arguments, daemon=True).start()
            except RuntimeError:
                channel.stream.close()
        if not descriptors and _read_status_kib(b"VmPTE:") > _MAX_PAGE_TABLE_KIB:
            mapping.drop_page_tables()


def _serve_calls(channel: Channel, settings: ProcessSettings, max_kib: int) -> None:
    yield_to_commands()
    (poller := select.poll()).register(channel.stream, select.POLLIN)
    with channel.stream, suppress(ChannelClosedError, ConnectionError):
        while True:
            # The thread wakes on a core that only its process uses.
            with bind_to_core(settings.process_index, settings.max_process_count):
                # The next call may get this reservation, so its memory must really be free.
                may_trim = channel.had_reservation or not poller.poll(_IDLE_MILLISECONDS)
                if may_trim and _read_status_kib(b"RssAnon:") > max_kib:
                    release_free_memory()
                channel.stream.recv(1, socket.MSG_PEEK)
            record_worker_message()
            channel.serve_call()


def _read_status_kib(field: bytes) -> int:
    with open("/proc/self/status", "rb") as file:
        return next((int(line.split()[1]) for line in file if line.startswith(field)), 0)
