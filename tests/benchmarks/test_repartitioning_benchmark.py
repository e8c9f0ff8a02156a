import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pyarrow.compute as pc
import pytest

from benchmarks.dataset import define_dataset, map_shard, write_dataset
from benchmarks.oracle import WrongResultError
from benchmarks.processes import REPOSITORY_ROOT
from benchmarks.repartitioning.oracle import PartitionOracle, build_peer_receipt, build_receipt

KEY = "sensor_name"


def test_oracle_rejects_wrong_results(tmp_path):
    with ThreadPoolExecutor(1) as pool:
        write_dataset(pool, tmp_path, define_dataset("named-events", 0.001, 1, seed=1))
    oracle, source = PartitionOracle(tmp_path, 1, ()), map_shard(tmp_path, 0)
    table = source.sort_by([(KEY, "ascending"), ("event_time", "ascending")])
    is_low = pc.less(table["sensor_id"], 50_000)
    low, high = table.filter(is_low), table.filter(pc.invert(is_low))

    def check_partitions(*partitions):
        oracle.check_receipts([build_receipt(0, each, KEY) for each in partitions], KEY, True)

    check_partitions(low, high)
    changed = high.set_column(3, "channel", high["sensor_id"])
    for partitions in ([low], [low, high[::-1]], [low, changed], [source[:5000], source[5000:]]):
        with pytest.raises(WrongResultError):
            check_partitions(*partitions)
    with pytest.raises(WrongResultError, match="not sorted"):
        build_peer_receipt(0, source, source.schema, KEY)


@pytest.mark.requires_root
def test_command_runs_and_verifies_systems():
    systems = ["shardwire-sorted", "flight-polars-dict-core", "flight-duckdb-1", "dask-core"]
    options = "--nodes 1:2 --cores 1 --gigabytes 0.01 --keys string --trials 1 --warmups 1 --runs 1"
    command = [sys.executable, "-m", "benchmarks.repartitioning", *options.split()]

    output = subprocess.check_output(
        [*command, "--systems", *systems], cwd=REPOSITORY_ROOT, text=True, timeout=240
    )

    assert all(name in output for name in systems)
    assert output.count("x sorted)") == 2
