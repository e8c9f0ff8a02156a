import pytest

from shardwire.scan.tuning import ChunkSample, LinkTuner


def run_tuner(stream_rate, compute_seconds, round_trip=0.0002):
    tuner = LinkTuner(max_effort=4)
    for _ in range(30):
        seconds = compute_seconds * tuner.effort
        tuner.record_chunk(
            ChunkSample(
                effort=tuner.effort,
                wire_bytes=10**6,
                stored_bytes=2 * 10**6,
                sender_compute_seconds=seconds,
                round_trip_seconds=round_trip,
                header_seconds=seconds + round_trip,
                receive_seconds=10**6 / stream_rate,
                decode_seconds=0.0001,
            )
        )
    return tuner


@pytest.mark.parametrize(("stream_rate", "expected_effort"), [(1e6, 4), (5e8, 0)])
def test_effort_follows_the_bottleneck(stream_rate, expected_effort):
    assert run_tuner(stream_rate, 0.005).effort == expected_effort


def test_window_covers_the_round_trip_without_filling_queues():
    assert run_tuner(1e6, 0.005).window_bytes < 1e6 * 0.02
    assert run_tuner(1e8, 0.005, round_trip=0.04).window_bytes > 1e8 * 0.04
