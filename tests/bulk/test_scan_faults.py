"""Counts, queries and updates filter in bulk processes, whose faults cost only their tasks."""

import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.polling import wait_until

ROW_COUNT = 2_000_000
IDS = np.arange(ROW_COUNT)
# Each filter differs, so that no bitmap is cached.
NONCES = itertools.count()


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform(
        {"mother": 1, "lab": 1}, core_count=2, preload=["tests.bulk.held_filters"]
    ) as platform:
        yield platform


@pytest.fixture(autouse=True)
def directory(platform, mother):
    """The source's state directory, once both of its bulk processes have filtered."""
    node = platform.get_node("mother", 0)
    directory = Path(node.config.state_directory)
    table = pa.table({"id": IDS, "key": IDS * 7919, "flag": IDS * 0, "time": IDS.astype("M8[s]")})
    mother.write("events", table, mode="replace")
    mother.delete("events", where="id % 100 = 0")

    def run_query():
        mother.query(f"SELECT count(*) FROM events WHERE {build_filter()}")
        return len(set(node.bulk_pids) & set(list_filtering_pids(directory))) == 2

    wait_until(run_query)
    for path in directory.glob("filtering-*"):
        path.unlink()
    return directory


def list_filtering_pids(directory):
    return [int(path.name.partition("-")[2]) for path in directory.glob("filtering-*")]


def build_filter():
    return f"id % 10 = 0 AND id > -{next(NONCES)}"


def pull_ids(mother, lab, **options):
    name = f"slice{next(NONCES)}"
    lab.pull("mother", "events", name=name, **options).wait(60)
    return lab.read(name).read_all()["id"].to_numpy()


def run_pull(mother, lab):
    return pull_ids(mother, lab, where=build_filter()).sum()


def run_query(mother, lab):
    return mother.query(f"SELECT sum(id) FROM events WHERE {build_filter()}")[0][0].as_py()


def run_update(mother, lab):
    mother.update("events", {"flag": "flag + 1"}, where=build_filter())
    return mother.query("SELECT sum(id * flag) FROM events")[0][0].as_py()


@pytest.mark.parametrize("run_statement", [run_pull, run_query, run_update])
@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
def test_each_row_counts_once(platform, mother, lab, directory, run_statement, signal_name):
    node = platform.get_node("mother", 0)
    initial_pids = node.pids
    (directory / "hold").touch()
    with ThreadPoolExecutor(1) as pool:
        result = pool.submit(run_statement, mother, lab)
        try:
            wait_until(lambda: list_filtering_pids(directory))
            for pid in node.bulk_pids:
                os.kill(pid, signal.Signals[signal_name])
        finally:
            (directory / "hold").unlink()

    assert result.result() == IDS[(IDS % 10 == 0) & (IDS % 100 != 0)].sum()
    assert node.pids == initial_pids


@pytest.mark.parametrize("key_count", [10, 300_000])
def test_keys_and_row_indices_apply_in_a_bulk_process(mother, lab, directory, key_count):
    key_ids = np.random.default_rng(0).choice(ROW_COUNT, key_count, replace=False)
    options = {"keys": {"key": key_ids * 7919}, "rows": range(1, ROW_COUNT, 2)}

    ids = pull_ids(mother, lab, where="id % 3 > 0", **options)

    expected = IDS[IDS % 100 != 0][1::2]
    assert np.array_equal(ids, expected[np.isin(expected, key_ids) & (expected % 3 > 0)])
    assert list_filtering_pids(directory)


def test_bulk_process_may_use_time_zones(mother, directory):
    local_time = "(time AT TIME ZONE 'UTC') AT TIME ZONE 'Asia/Tokyo'"

    result = mother.query(f"SELECT count(*) FROM events WHERE hour({local_time}) = 9")

    assert result[0][0].as_py() == np.count_nonzero((IDS // 3600 % 24 == 0) & (IDS % 100 != 0))
    assert list_filtering_pids(directory)


def test_evaluation_error_keeps_its_type_and_its_process(platform, mother):
    pids = platform.get_node("mother", 0).bulk_pids

    with pytest.raises(shardwire.InvalidRequestError, match="overflow"):
        mother.query("SELECT count(*) FROM events WHERE key * key * key % 5 = 0")

    assert platform.get_node("mother", 0).bulk_pids == pids
