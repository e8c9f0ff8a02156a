import json
import subprocess
import sys
from types import SimpleNamespace

import msgspec
import pytest

from benchmarks.dataset import define_dataset
from benchmarks.deployed.system import DeployedSystem, create_oracle, load_dataset
from benchmarks.deployed.tasks import run_task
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
