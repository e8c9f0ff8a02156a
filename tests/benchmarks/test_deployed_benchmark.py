import json
import subprocess
import sys
from multiprocessing import Pipe
from types import SimpleNamespace

import msgspec
import pytest

from benchmarks.dataset import define_dataset
from benchmarks.deployed import worker_pool
from benchmarks.deployed.system import DeployedSystem, create_oracle, load_dataset
from benchmarks.deployed.tasks import ReceiveStreams, run_task
from benchmarks.deployed.worker_pool import HEARTBEAT, Worker, WorkerLostError, WorkerPool
from benchmarks.oracle import WrongResultError
from benchmarks.processes import REPOSITORY_ROOT, run_processes
from benchmarks.slices import build_predicate
from shardwire.local.resources import reserve_port


def test_driver_and_worker_run_concurrent_pulls(platform, mother):
    with reserve_port() as reservation:
        options = [
            f"--source={platform.get_profile_path('mother')}",
            f"--destination={platform.get_profile_path('lab')}",
            f"--port={reservation.getsockname()[1]}",
        ]
        worker = "-m benchmarks.deployed.worker --driver 127.0.0.1 --processes 1"
        driver = (
            "-m benchmarks.deployed --listen 127.0.0.1 --workers 1 --gigabytes 0.002 "
            "--slice 100-rows --runs 0 --concurrent-pulls 2"
        )
        with run_processes([[sys.executable, *worker.split(), *options]], {}) as (process,):
            command = [sys.executable, *driver.split(), *options]
            output = subprocess.check_output(command, cwd=REPOSITORY_ROOT)
            assert process.wait() == 0

    load, selection, run = map(json.loads, output.splitlines())
    mother.drop(load["array"])
    assert (load["nodes"], selection["row_count"], run["system"]) == ([5, 3], 100, "shardwire")


def test_verification_detects_one_changed_value(platform, mother, lab):
    def run_tasks(tasks, result_type):
        return [msgspec.convert(run_task(task, mother, lab), result_type) for task in tasks]

    workers = SimpleNamespace(run_tasks=run_tasks)
    dataset = define_dataset("events", 0.002, shard_count=7, seed=1)
    array = load_dataset(mother, workers, dataset)
    predicate = build_predicate(dataset, "100-rows")
    oracle = create_oracle(workers, dataset, predicate)
    system = DeployedSystem(platform.get_profile_path("lab"), "mother", array, workers, 1)
    system.transfer_slice(predicate)
    system.verify_result(oracle)

    mother.update(array, {"channel": "-1"}, where=f"event_id = {predicate[0].start + 50}")
    system.transfer_slice(predicate)
    with pytest.raises(WrongResultError):
        system.verify_result(oracle)
    mother.drop(array)
    lab.drop("benchmark_result_0")


def test_pool_repeats_the_tasks_of_lost_workers(monkeypatch):
    monkeypatch.setattr(worker_pool, "HEARTBEAT_TIMEOUT", 0.01)
    connections, (_silent, disconnected, live) = zip(*(Pipe() for _ in range(3)), strict=True)
    pool = WorkerPool([Worker("127.0.0.1", *entry) for entry in enumerate(connections)])
    tasks = [ReceiveStreams([host]) for host in "abc"]
    disconnected.close()
    for outcome in [(None, "c"), (None, "a"), (None, "b"), ("ValueError", None)]:
        live.send_bytes(HEARTBEAT)
        live.send_bytes(msgspec.msgpack.encode(outcome))

    assert pool.run_tasks(tasks, str) == ["a", "b", "c"]
    assert [msgspec.msgpack.decode(live.recv_bytes())["hosts"][0] for _ in tasks] == ["c", "a", "b"]
    with pytest.raises(RuntimeError, match="failed: ValueError"):
        pool.run_on_hosts([("127.0.0.1", tasks[0])], str)
    with pytest.raises(WorkerLostError, match="no worker is left for 3 tasks"):
        pool.run_tasks(tasks, str)


def test_accepting_workers_times_out(monkeypatch):
    monkeypatch.setattr(worker_pool, "CONNECT_TIMEOUT", 0.01)
    with pytest.raises(TimeoutError, match="0 of 2 workers connected"):
        worker_pool.accept_workers("127.0.0.1", 0, b"key", 2)
