"""The plan, the sample and the extents of a reordered pull follow the real size of its rows."""

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.polling import wait_until

pytestmark = pytest.mark.clusters(mother=1, lab=2)

MIB = 1 << 20


def start_platform(clusters, memory_mib, **options):
    return shardwire.LocalPlatform(
        clusters, node_memory_bytes=memory_mib * MIB, core_count=2, poll_interval_scale=1, **options
    )


def build_clustered_urls() -> pa.Table:
    """Return 4 million rows in which each of 40,000 URLs occurs in 100 consecutive rows."""
    generator, row_count = np.random.default_rng(1), 4_000_000
    urls = pa.array([generator.bytes(100).hex() for _ in range(row_count // 100)])
    keys = generator.integers(0, 1000, row_count)
    return pa.table({"key": keys, "url": urls.take(np.arange(row_count) // 100)})


@pytest.mark.parametrize("expression", ["upper(url)", "url"], ids=["trigger", "control"])
def test_reordered_pull_with_computed_text_reserves_its_memory(expression: str) -> None:
    """TA1: the pull is replicated if its plan fits, or else is refused before rows move."""
    with start_platform({"source": 2, "lab": 3}, memory_mib=100) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        source.write("visits", build_clustered_urls())
        options = {"columns": {"key": "key", "url": expression}, "partition_by": ["key"]}
        plan = lab.plan_pull("source", "visits", **options)

        transfer = lab.pull("source", "visits", stall_timeout=5, **options)

        if plan.fits:
            assert transfer.wait(60, replicated=True).is_replicated
        else:
            with pytest.raises(shardwire.TransferMemoryError):
                transfer.wait(60)
            assert transfer.get_status().wire_bytes == 0
        wait_until(lambda: not source.get_status().pin_count, 10)


@pytest.mark.parametrize(("memory_mib", "fits"), [(100, False), (400, True)])
def test_pull_whose_sample_is_wrong_commits_only_if_it_can_replicate(memory_mib, fits):
    """TA1."""
    preload = ["tests.transfer.low_estimates"]
    with start_platform({"source": 2, "lab": 3}, memory_mib, preload=preload) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        source.write("visits", build_clustered_urls())
        assert lab.plan_pull("source", "visits", partition_by=["key"]).fits

        transfer = lab.pull("source", "visits", partition_by=["key"])

        if fits:
            assert transfer.wait(60, replicated=True).is_replicated
        else:
            with pytest.raises(shardwire.TransferMemoryError, match="the sample missed"):
                transfer.wait(60)
            assert not lab.list_arrays()
        wait_until(lambda: not source.get_status().pin_count, 10)


def generate_log_batches():
    """Yield 6 million rows. One in 2,500 has level=1 and a trace of 1 MB, so 2.4 GB in all."""
    traces, row_count = pa.array(["ok", "E" * 1_000_000]), 20_000
    for start in range(0, 6_000_000, row_count):
        ids = np.arange(start, start + row_count)
        levels = (ids % 2500 == 0).astype(np.int8)
        yield pa.table({"id": ids, "level": levels, "trace": traces.take(levels)})


@pytest.mark.parametrize("sort_key", ["level", "id"], ids=["trigger", "control"])
def test_sorted_pull_that_groups_large_values_can_be_queried(sort_key: str) -> None:
    """TA4: the result of a sorted pull answers the same query as its source."""
    with start_platform({"source": 2, "lab": 2}, memory_mib=3500) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        source.write("log", generate_log_batches())
        sql = "SELECT count(*) AS row_count, sum(length(trace)) AS text_length FROM log"
        expected = source.query(sql).to_pylist()

        lab.pull("source", "log", sort_by=[sort_key]).wait(60, replicated=True)

        assert lab.query(sql).to_pylist() == expected


@pytest.mark.parametrize("sort_key", ["document", "id"], ids=["trigger", "control"])
def test_pull_sorts_by_a_column_with_one_large_value(sort_key: str) -> None:
    """TA5: a value of 70 MiB is within the limit of 1 GiB, and sort keys have no other limit."""
    with start_platform({"source": 2, "lab": 2}, memory_mib=1500) as platform:
        source, lab = platform.connect("source"), platform.connect("lab")
        documents = [b"%d" % (index * 7919 % 1000) for index in range(1000)]
        documents[500] = np.random.default_rng(1).bytes(70 * MIB)
        table = pa.table({"id": np.arange(1000), "document": documents})
        source.write("documents", table)

        lab.pull("source", "documents", sort_by=[sort_key]).wait(60)

        assert lab.read("documents").read_all().equals(table.sort_by(sort_key))


@pytest.mark.parametrize("option", ["sort_by", "partition_by"])
def test_truncated_keys_of_a_sample_change_no_result(lab, mother, array_name, option):
    """TA5: the limit of 65,536 bytes falls inside a character."""
    keys = ["€" * 30_000 + str(index * 7 % 10) for index in range(100)]
    mother.write(array_name, table := pa.table({"id": range(100), "key": keys}))

    lab.pull("mother", array_name, **{option: ["key"]}).wait(60)

    actual = lab.read(array_name).read_all()
    actual = actual if option == "sort_by" else actual.sort_by("key")
    assert actual.equals(table.sort_by("key"))


@pytest.mark.parametrize(("row_count", "large_count"), [(100_000, 1), (100_000, 60), (5_000, 60)])
def test_plan_has_the_rare_large_rows_of_one_key(clusters, row_count, large_count):
    """KP2. They have 60 MB together, and are cut into buckets, so no task needs copies of all."""
    ids, generator = np.arange(row_count), np.random.default_rng(0)
    is_large = np.isin(ids, generator.choice(ids, large_count, replace=False))
    values = pa.array([generator.bytes(60_000_000 // large_count) for _ in range(large_count)])
    data = values.take(pa.array(is_large.cumsum() - 1, mask=~is_large))
    table = pa.table({"key": np.where(is_large, -1, ids % 1000), "data": data})
    clusters.mother.write("rare", table)
    options = {"partition_by": ["key"], "sort_by": ["key"]}

    plan = clusters.lab.plan_pull("mother", "rare", **options)
    clusters.lab.pull("mother", "rare", **options).wait(120, replicated=True)

    assert plan.largest_partition_bytes == pytest.approx(60e6, rel=0.05)
    assert large_count == 1 or plan.peak_bytes < 5 * 60e6
    assert clusters.lab.read("rare").read_all().sort_by("key").equals(table.sort_by("key"))
