"""A worker counts as starved only if it alone lacks CPU time."""

import os
import time

import pytest

from shardwire.node.starvation import CpuSample, StarvationDetector, read_cpu_sample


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
