import math

import pytest

from shardwire.encoding import MAX_EFFORT
from shardwire.scan.chunks import Compression
from shardwire.scan.link import Link, Path, plan_streams


def receive_payloads(link, rate, start_time, seconds, stream_count=1):
    """Each stream reports its share of the link every 0.1 s. Return the end time."""
    for step in range(1, round(seconds * 10) + 1):
        for _ in range(stream_count):
            link.record_payload(int(rate / 10 / stream_count), 0.1, start_time + step / 10)
    return start_time + seconds


def test_unknown_link_gets_one_small_compressed_chunk():
    plan = Link(64).plan
    assert (plan.stream_count, plan.request_bytes, plan.compression.effort) == (1, 0, MAX_EFFORT)
    assert plan.chunk_bytes < 1 << 20
    assert plan.window_bytes < 64 << 10


def test_one_fast_chunk_opens_a_stream_for_each_core():
    link = Link(16)
    link.record_payload(300_000, 0.0003, 1)
    assert link.plan.stream_count >= link.plan.sender_stream_count >= 16
    assert link.plan.window_bytes is None
    assert link.plan.compression.is_adaptive


@pytest.mark.parametrize("stream_count", [1, 3, 40])
@pytest.mark.parametrize(("old_rate", "new_rate"), [(2e9, 6e6), (6e6, 2e9), (6e6, 3e5)])
def test_estimate_follows_a_changed_link(old_rate, new_rate, stream_count):
    link = Link(2)
    end_time = receive_payloads(link, old_rate, 0, 1)
    receive_payloads(link, new_rate, end_time + 100, 1, stream_count)
    assert 0.6 * new_rate < link.path.rate < 1.5 * new_rate


@pytest.mark.parametrize(("probed_rate", "expected_count"), [(1e8, 8), (3e5, 2), (None, 1)])
def test_probe_decides_whether_an_idle_link_is_still_fast(probed_rate, expected_count):
    link = Link(2)
    receive_payloads(link, 2e9, 0, 1)
    link.end_idle_period()
    assert link.needs_probe(1 << 20) and not link.needs_probe(1000)

    link.record_probe(probed_rate)
    link.end_idle_period()

    assert link.plan.stream_count == expected_count
    assert link.needs_probe(1 << 20) == (link.plan.window_bytes is None) == (expected_count == 8)


def test_only_a_large_transfer_probes_an_unknown_link():
    link = Link(2)
    link.end_idle_period()
    assert link.needs_probe(1 << 30) and not link.needs_probe(1 << 20)
    link.record_probe(1e9)
    assert link.plan.stream_count == 8
    assert not link.needs_probe(1 << 30)


def test_paused_sender_does_not_make_the_link_slow():
    link = Link(2)
    end_time = receive_payloads(link, 1e9, 0, 3)
    link.record_payload(100, 2.5, end_time)
    assert link.path.rate > 5e8


def test_bytes_from_a_socket_buffer_do_not_make_the_link_fast():
    link = Link(2)
    end_time = receive_payloads(link, 6e6, 0, 0.9)
    link.record_payload(400_000, 0.0001, end_time)
    assert link.plan.window_bytes is not None


def test_small_requests_share_a_stream():
    link = Link(2)
    assert [link.weigh_request(size) for size in (0, 80 << 10, 1 << 20)] == [1 / 8, 0.5, 1]
    receive_payloads(link, 1e9, 0, 1)
    assert link.weigh_request(0) == 1


def test_streams_grow_with_the_cores_that_the_link_needs():
    assert plan_streams(Path(64, rate=3e9)).stream_count > 64
    assert plan_streams(Path(2, rate=3e9)).stream_count <= 8
    assert plan_streams(Path(64, rate=6e6)).stream_count <= 3


def test_window_covers_the_round_trip_without_filling_queues():
    path = Path(2, rate=25e6, stream_rate=12e6)
    assert plan_streams(path).window_bytes < 25e6 * 0.01
    assert plan_streams(path._replace(round_trip_seconds=0.04)).window_bytes > 25e6 * 0.04


def test_long_path_gets_more_streams_only_if_it_is_fast():
    fast, slow = (plan_streams(Path(2, rate=rate, round_trip_seconds=0.04)) for rate in (1e9, 6e6))
    assert slow.stream_count <= 3 < 24 <= min(fast.stream_count, fast.sender_stream_count)


def test_longer_route_is_detected_after_an_idle_period():
    link = Link(2)
    link.record_sender(2, 0.0001)
    link.end_idle_period()
    link.record_sender(2, 0.04)
    receive_payloads(link, 25e6, 0, 1)
    assert link.plan.window_bytes >= 25e6 * 0.04


def test_congested_sender_is_not_mistaken_for_a_distant_one():
    link = Link(2)
    for seconds in (0.0001, 0.04):
        link.record_sender(2, seconds)
    receive_payloads(link, 1e6, 0, 1)
    assert link.plan.window_bytes < 20_000

    link.end_idle_period()
    link.record_sender(2, 0.04)
    assert link.plan.window_bytes > 100_000


def test_slow_link_has_few_unsealed_bytes():
    plan = plan_streams(Path(2, rate=1.25e6))
    assert plan.stream_count * plan.chunk_bytes <= 2 * 1.25e6
    assert not plan.request_bytes


@pytest.mark.parametrize(
    ("rate", "cap", "expected"),
    [(1e9, math.inf, (0, True)), (6e6, math.inf, (4, False)), (2e9, 1e8, (4, False))],
)
def test_senders_adapt_only_on_a_fast_link_without_a_cap(rate, cap, expected):
    compression = plan_streams(Path(2, rate=rate, cap=cap)).compression
    assert (compression.effort, compression.is_adaptive) == expected


def test_high_cap_does_not_make_the_cores_the_limit():
    assert plan_streams(Path(2, rate=3e9, cap=2e9)).compression.effort == 0


def test_senders_compress_only_while_readers_wait_for_the_link():
    link = Link(8)
    receive_payloads(link, 2e9, 0, 1)
    for wait_seconds, expected in [(0.0004, Compression()), (0.02, Compression(2, True))]:
        for _ in range(10):
            link.record_chunk(4 << 20, wait_seconds, 2)
        assert link.plan.compression == expected


def test_streams_that_start_together_share_the_window_of_the_last_one():
    link = Link(2)
    receive_payloads(link, 6e6, 0, 1)
    window_bytes = link.plan.window_bytes
    link.end_idle_period()
    assert link.plan.window_bytes == pytest.approx(window_bytes / 2, rel=0.1)
