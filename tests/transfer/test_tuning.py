import pytest

from shardwire.scan.tuning import ChunkSample, LinkTuner
from shardwire.transfer.receiver.streams import LinkClock

SECONDS_PER_BYTE = (0.2e-9, 3e-9, 5e-9, 8e-9, 10e-9)
WIRE_SHARES = (1, 0.9, 0.7, 0.65, 0.6)


def receive_chunk(
    tuner, link_rate, *, slowdown=1, round_trip=0.0001, shares=WIRE_SHARES, is_contended=False
):
    stored_bytes, effort = tuner.chunk_bytes, tuner.effort
    tuner.record_request()
    wire_bytes = int(stored_bytes * shares[effort])
    compute_seconds = slowdown * stored_bytes * SECONDS_PER_BYTE[effort]
    sample = ChunkSample(
        effort=effort,
        wire_bytes=wire_bytes,
        stored_bytes=stored_bytes,
        sender_compute_seconds=compute_seconds,
        round_trip_seconds=round_trip,
        header_seconds=compute_seconds + round_trip,
        receive_seconds=2 * wire_bytes / link_rate,
        decode_seconds=0,
    )
    tuner.record_chunk(sample, link_share=0.5, is_contended=is_contended)
    return effort


def create_tuner(link_rate, core_count=2, **conditions):
    tuner = LinkTuner(core_count, 8)
    for _ in range(10):
        receive_chunk(tuner, link_rate, **conditions)
    return tuner


@pytest.mark.parametrize(
    ("link_rate", "core_count", "slowdown", "expected_effort"),
    [(6e6, 2, 1, 4), (25e6, 2, 1, 4), (25e6, 2, 6, 3), (5e8, 2, 1, 1), (2e9, 64, 1, 0)],
)
def test_effort_follows_the_bottleneck(link_rate, core_count, slowdown, expected_effort):
    assert create_tuner(link_rate, core_count, slowdown=slowdown).effort == expected_effort


@pytest.mark.parametrize(("old_rate", "new_rate", "expected"), [(2e9, 6e6, 4), (6e6, 2e9, 0)])
def test_one_small_probe_detects_a_changed_link(old_rate, new_rate, expected):
    tuner = create_tuner(old_rate)
    tuner.start_probe()
    assert tuner.chunk_bytes < 1 << 20
    assert tuner.stream_limit <= 2
    receive_chunk(tuner, new_rate)
    assert tuner.effort == expected
    assert tuner.keeps_extents == (expected == 0)


def test_incompressible_data_is_only_sampled():
    tuner = LinkTuner(2, 8)
    efforts = [receive_chunk(tuner, 6e6, shares=[1] * 5) for _ in range(100)]
    assert 90 <= efforts.count(0) < 99
    assert [receive_chunk(tuner, 6e6) for _ in range(20)][-1] == 4


def test_window_covers_the_round_trip_without_filling_queues():
    assert create_tuner(25e6).window_bytes < 25e6 * 0.005
    assert create_tuner(1e8, round_trip=0.04).window_bytes > 1e8 * 0.04


def test_a_long_path_gets_more_streams_and_a_minimum_window_only_if_it_is_fast():
    fast, slow = (create_tuner(rate, round_trip=0.002) for rate in (50e6, 6e6))
    assert (fast.stream_factor, slow.stream_factor) == (2, 1)
    assert slow.window_bytes < 100e3 < 500e3 < fast.window_bytes


def test_a_congested_sender_is_not_mistaken_for_a_distant_one():
    tuner = create_tuner(1e6, round_trip=0.04, is_contended=True)
    assert tuner.stream_factor == 1
    assert tuner.window_bytes < 20_000


def test_a_longer_route_is_detected_by_the_next_pull():
    tuner = create_tuner(1e8)
    tuner.start_probe()
    receive_chunk(tuner, 1e6, round_trip=0.04)
    assert tuner.stream_factor == 4
    assert tuner.window_bytes >= 1e6


def test_a_slow_link_has_few_unsealed_bytes():
    tuner = create_tuner(1.25e6)
    assert tuner.stream_limit * tuner.chunk_bytes <= 2 * 1.26e6


def test_link_clock_divides_time_among_concurrent_payloads():
    clock = LinkClock()
    times = [clock.add_payloads(count, now) for count, now in [(1, 5), (1, 6), (-2, 10), (1, 20)]]
    assert times == [0, 1, 3, 3]
