"""Preloaded into nodes: applies the variants of journal/streams.md that the harness names."""

import functools
import json
import os
import sys

from shardwire.bulk import pool
from shardwire.rpc import payload
from shardwire.scan import chunk_reader, link, receiving, worker
from shardwire.transfer.receiver import pull_job, scheduler

SW, STATE = {}, {"pin": 0}


def load(side):
    SW.clear()
    with open(os.environ["SWITCH_PATH"]) as file:
        SW.update(json.load(file))
    sys.setswitchinterval(SW.get("si", 5) / 1e3)
    pin = bool(SW.get("pin", 0) & side)
    if pin != STATE["pin"]:
        STATE["pin"], cores = pin, sorted(os.sched_getaffinity(os.getpid()))
        for t in map(int, os.listdir("/proc/self/task")):
            try:
                if t != os.getpid():
                    os.sched_setaffinity(t, cores[-1:] if pin else cores)
            except OSError:
                pass


_init, _count, _default = (
    pull_job.PullJob.__init__,
    worker.ScanService.count_shard,
    scheduler.COALESCED_BYTES,
)


def init(self, *a):
    load(2)
    scheduler.COALESCED_BYTES = int(SW.get("mb", _default / 2**20) * 2**20)
    _init(self, *a)


def count(self, *a):
    load(1)
    return _count(self, *a)


def plan(self):
    p = self.__dict__["plan"]
    if "n" in SW and p.request_bytes:
        p = p._replace(stream_count=SW["n"], sender_stream_count=SW["n"])
    if "e" in SW:
        p = p._replace(compression=type(p.compression)(SW["e"]))
    return p


pull_job.PullJob.__init__, worker.ScanService.count_shard = init, count
link.Link.plan = property(plan, lambda self, p: self.__dict__.__setitem__("plan", p))
_receive = chunk_reader.receive_chunks


def receive(ms, *a):
    chunk_reader._REPORT_INTERVAL_SECONDS = ms / 1e3
    return _receive(*a)


class Receive:
    def __call__(self, *a):
        return receive(SW.get("ri", 40), *a)

    def __reduce__(self):
        return functools.partial, (receive, SW.get("ri", 40))


receiving.receive_chunks = Receive()

pool.BulkPool._bound_core_count = property(
    lambda self: 0 if SW.get("nb") or os.environ.get("NB") else self.__dict__["b"],
    lambda self, v: self.__dict__.__setitem__("b", v),
)
if os.environ.get("SEG"):
    payload._RECORD_SEGMENT_BYTES = int(os.environ["SEG"]) * 1000
