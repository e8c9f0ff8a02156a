"""A thread that is bound to a core gets all cores back."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardwire
from shardwire.bulk.cores import bind_to_core
from shardwire.scan.scheduler import Scheduler
from tests.transfer.support import assert_array_equal, build_noise

CORES = sorted(os.sched_getaffinity(0))


def list_nested_affinities(max_process_count):
    with bind_to_core(-1, max_process_count):
        with bind_to_core(len(CORES), max_process_count):
            affinities = [os.sched_getaffinity(0)]
        affinities.append(os.sched_getaffinity(0))
    return [*affinities, os.sched_getaffinity(0)]


@pytest.mark.skipif(len(CORES) < 2, reason="needs two cores")
def test_only_a_node_that_owns_its_cores_binds_threads():
    with ThreadPoolExecutor(1) as pool:
        bound, unbound = pool.map(list_nested_affinities, [len(CORES), len(CORES) - 1])
    assert bound == [{CORES[0]}, {CORES[-1]}, set(CORES)]
    assert unbound == [set(CORES)] * 3


@pytest.mark.skipif(len(CORES) < 2, reason="needs two cores")
def test_scheduler_thread_does_not_inherit_the_core_of_a_bound_thread():
    job = Scheduler(1, 1 << 20).get_job("tenant", "job")

    def get_task_affinity():
        with bind_to_core(-1, len(CORES)):
            return job.submit_task(lambda: os.sched_getaffinity(0)).result()

    with ThreadPoolExecutor(1) as pool:
        assert pool.submit(get_task_affinity).result() == os.sched_getaffinity(os.getpid())


def test_first_pull_onto_many_cores_uses_several_processes():
    table, core_count = build_noise(12_000_000), max(len(CORES), 6)
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, core_count=core_count) as platform:
        platform.connect("mother").write("noise", table)
        lab = platform.connect("lab")
        lab.pull("mother", "noise").wait(60)
        assert len(platform.get_node("lab", 0).bulk_pids) >= 4
        assert_array_equal(lab, "noise", table)
