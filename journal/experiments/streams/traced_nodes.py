"""Preloaded into nodes by traced_pulls.py: applies a variant, and logs the senders' time."""

# ruff: noqa
import json, os, socket, struct, threading, time

from shardwire.rpc import payload, sockets, streams
from shardwire.scan import bitmap_cache, chunk_reader, chunk_writer, link
from shardwire.scan import effort as efforts
from shardwire.transfer.receiver import pull_job, scheduler

PATH, VARIANT, LOCAL = os.environ["VARIANT_PATH"], {}, threading.local()


def load_variant():
    global VARIANT
    with open(PATH) as file:
        VARIANT = json.load(file)
    payload._RECORD_SEGMENT_BYTES = VARIANT.get("seg", 500) * 1000
    scheduler.COALESCED_BYTES = VARIANT.get("mb", 8) << 20
    scheduler._MIN_CHUNK_BYTES = VARIANT.get("min", 2730) << 10
    chunk_reader._REPORT_INTERVAL_SECONDS = VARIANT.get("ri", 40) / 1e3


def wrap(owner, name, wrapper):
    original = getattr(owner, name)
    setattr(
        owner,
        name,
        lambda *arguments, **options: wrapper(lambda: original(*arguments, **options), *arguments),
    )


def trace(kind):
    def wrapper(call, *arguments):
        start, cpu = time.monotonic(), time.thread_time()
        try:
            return call()
        finally:
            with open(PATH + ".log", "a") as file:
                print(
                    kind, os.getpid(), start, time.monotonic(), time.thread_time() - cpu, file=file
                )

    return wrapper


def run_with_variant(call, *arguments):
    load_variant()
    return call()


def get_plan(self):
    plan = self.__dict__["plan"]
    if "n" in VARIANT and plan.request_bytes:
        plan = plan._replace(stream_count=VARIANT["n"], sender_stream_count=VARIANT["n"])
    if "e" in VARIANT:
        plan = plan._replace(compression=type(plan.compression)(VARIANT["e"]))
    return plan


def write_records(call, self, records, offset):
    load_variant()
    return os.pwrite(self._memory.descriptor, records, offset) if VARIANT.get("pwrite") else call()


def estimate_backlog_seconds(stream):
    info = stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 148)
    segment_bytes, microseconds, window_count, unsent = struct.unpack("16xI48xI8xI60xI", info)
    is_open = sockets.get_send_window_bytes(stream) >= 128 << 10
    return is_open * unsent / (window_count * segment_bytes) * microseconds / 1e6


def adjust_effort(effort, byte_count, blocked_seconds, has_backlog, *, is_chunk_end):
    """rule=1 estimates each part's backlog. rule=3 lacks the product's rise before a chunk, and
    rule=4 its rise after a blocked write. f is the tolerance."""
    rule, efforts._TOLERANCE = VARIANT.get("rule"), VARIANT.get("f", 2)
    if rule != 1:
        seconds = blocked_seconds * (rule != 4)
        return efforts.adjust_effort(
            effort, byte_count, seconds, has_backlog, is_chunk_end=is_chunk_end
        )
    backlog, costs = estimate_backlog_seconds(LOCAL.socket), (0, 1.5e-3, 2e-3, 4e-3, 5e-3, 1e9)
    return effort + (-1 if 2 * backlog < costs[effort] else backlog > 2 * costs[effort + 1])


def start_chunk_effort(call, effort, has_backlog):
    return effort if VARIANT.get("rule") in (1, 3) else call()


def send_chunks(call, self, *arguments):
    LOCAL.socket = self._stream.socket
    return call()


link.Link.plan = property(get_plan, lambda self, plan: self.__dict__.__setitem__("plan", plan))
for owner in (pull_job.PullJob, chunk_writer._ChunkWriter, chunk_reader._ChunkReader):
    wrap(owner, "__init__", run_with_variant)
wrap(bitmap_cache.BitmapCache, "_write_records", write_records)
wrap(chunk_writer._ChunkWriter, "send_chunks", send_chunks)
wrap(chunk_writer, "start_chunk_effort", start_chunk_effort)
chunk_writer.adjust_effort = adjust_effort
wrap(chunk_writer._ChunkWriter, "send_chunks", trace("request"))
wrap(chunk_writer._ChunkWriter, "_send_chunk", trace("send"))
wrap(chunk_writer, "_load_rows", trace("gather"))
wrap(streams.StreamWriter, "receive_index", trace("index"))
wrap(chunk_reader._ChunkReader, "_send_report", trace("report"))
wrap(chunk_reader._ChunkReader, "receive_chunks", trace("receive"))
_take_tasks = scheduler.ChunkScheduler._take_tasks
scheduler.ChunkScheduler._take_tasks = lambda self, fetch, first, chunk_bytes, share: _take_tasks(
    self, fetch, first, chunk_bytes, share / VARIANT.get("d", 1)
)
