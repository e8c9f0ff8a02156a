"""A worker counts as starved only if it alone lacks CPU time."""

import os
import time

import pytest

from shardwire.node.starvation import (
    CpuSample,
    DelaySample,
    RunQueueCounters,
    StarvationDetector,
    read_cpu_sample,
    read_delay_sample,
)


def record_second(detector, start_time, run_fraction=0.0, wait_fraction=0.0, is_runnable=True):
    times = [start_time + index / 4 for index in range(5)]
    samples = [CpuSample(t, t * run_fraction, t * wait_fraction, is_runnable) for t in times]
    for index in range(4):
        detector.record_silence(*samples[index : index + 2])


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, True),
        ({"run_fraction": 0.1}, False),
        ({"wait_fraction": 0.5}, False),
        ({"is_runnable": False}, False),
    ],
    ids=["starved worker", "busy worker", "busy host", "only bulk threads wait"],
)
def test_silence_is_classified_by_cpu_time(options, expected):
    detector = StarvationDetector()
    record_second(detector, 0, **options)
    assert detector.is_starved(1) == expected


def test_starvation_ends_after_five_seconds_of_prompt_answers():
    detector = StarvationDetector()
    record_second(detector, 0)
    assert [detector.is_starved(now) for now in (1, 5.9, 6.1)] == [True, True, False]


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="needs scheduler statistics")
def test_sample_reads_the_cpu_time_of_a_process():
    initial_seconds = time.process_time()
    sample = read_cpu_sample(os.getpid(), reads_threads=True)
    assert initial_seconds <= sample.worker_run_seconds <= time.process_time()
    assert sample.has_runnable_thread


def record_answers(
    detector,
    times,
    worker_delay=0.03,
    control_delay=0.0003,
    slice_rate=100,
    can_fail_over=True,
    interval=1,
):
    def build_sample(now):
        slice_count = now * slice_rate
        worker, control = (
            {0: RunQueueCounters(slice_count * delay, slice_count)}
            for delay in (worker_delay, control_delay)
        )
        return DelaySample(now, worker, control)

    for now in times:
        detector.record_delays(
            build_sample(now - interval), build_sample(now), lambda: can_fail_over
        )
        is_starved = detector.is_starved(now)
    return is_starved


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ({}, True),
        ({"worker_delay": 0.005, "control_delay": 0}, False),
        ({"control_delay": 0.005}, False),
        ({"slice_rate": 5}, False),
        ({"can_fail_over": False}, False),
    ],
    ids=["starved worker", "short delays", "busy host", "few wakeups", "no replacement"],
)
def test_answering_worker_is_classified_by_scheduling_delay(options, expected):
    assert record_answers(StarvationDetector(), range(1, 5), **options) == expected


@pytest.mark.parametrize(("interval", "answer_count"), [(0.5, 4), (2, 2), (4, 2)])
def test_slow_answers_do_not_delay_the_detection(interval, answer_count):
    """JO17."""
    times = [interval * (index + 1) for index in range(answer_count)]
    detector = StarvationDetector()
    results = [record_answers(detector, [now], interval=interval) for now in times]
    assert results == [False] * (answer_count - 1) + [True]


def test_starvation_continues_without_load_until_the_delays_end():
    detector = StarvationDetector()
    assert record_answers(detector, range(1, 5))
    assert record_answers(detector, range(5, 20), slice_rate=5)
    assert not record_answers(detector, range(20, 26), worker_delay=0.001)


@pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="needs scheduler statistics")
def test_delay_sample_reads_the_threads_of_a_process():
    assert read_delay_sample(os.getpid()).worker_threads[os.getpid()].time_slice_count > 0
