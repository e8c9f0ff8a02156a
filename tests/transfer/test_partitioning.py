"""Pulls with partition_by and sort_by deliver the rows, in the order, that DuckDB computes."""

from collections import Counter
from contextlib import suppress
from dataclasses import replace

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import shardwire
from tests.polling import wait_until
from tests.transfer.shuffles import assert_order, build_readings, compute_partitions, order_rows
from tests.transfer.support import assert_array_equal, build_noise

ROW_COUNT = 60_000


@pytest.mark.parametrize(
    "options",
    [
        {"partition_by": ["sensor"]},
        {"partition_by": ["site"], "partition_count": 7},
        {"partition_by": ["level"], "partition_count": 1},
        {"partition_by": ["kind"], "sort_by": [("value", "descending")]},
        {"partition_by": ["value", "site"], "sort_by": ["site", "sensor"]},
        {"partition_by": ["sensor"], "partition_count": 1000, "sort_by": ["sensor"]},
        {"sort_by": ["kind"]},
        {"sort_by": [("site", "descending"), "value"], "replicas": 1},
    ],
    ids=str,
)
@pytest.mark.parametrize("row_count", [ROW_COUNT, 1_500_000])
def test_rows_have_the_requested_order(clusters, options, row_count):
    table = build_readings(row_count)
    clusters.mother.write("readings", table)

    # The timeout only detects a hang: 1,000 partitions take 16 s of CPU time.
    status = clusters.lab.pull("mother", "readings", **options).wait(240, replicated=True)

    assert status.row_count == row_count
    assert_order(clusters.lab, "readings", table, **options)


def pull_readings(clusters, name="readings", **options):
    transfer = clusters.lab.pull("mother", "readings", name=name, **options)
    return transfer.wait(60, replicated=True)


def list_first_nodes(client, name):
    return [partition.nodes[0] for partition in client.list_partitions(name)]


def count_node_rows(client, name):
    row_counts = Counter()
    for partition in client.list_partitions(name):
        row_counts.update({node: len(partition.rows) for node in partition.nodes[:1]})
    return row_counts


@pytest.mark.parametrize("options", [{"partition_by": ["site"]}, {"sort_by": ["value"]}], ids=str)
@pytest.mark.parametrize(
    ("selection", "rows"),
    [
        ({"where": "id < 0"}, range(0)),
        ({"where": "id = 77"}, range(77, 78)),
        ({"where": "id % 7 = 0", "limit": 5000}, range(0, 35_000, 7)),
        ({"rows": range(100, 50_000, 3)}, range(100, 50_000, 3)),
        ({"keys": {"id": np.arange(5, ROW_COUNT, 11)}}, range(5, ROW_COUNT, 11)),
    ],
    ids=["empty", "one row", "limit", "rows", "keys"],
)
def test_only_selected_rows_are_reordered(clusters, options, selection, rows):
    table = build_readings(ROW_COUNT)
    clusters.mother.write("readings", table)

    pull_readings(clusters, **selection, **options)

    assert_order(clusters.lab, "readings", table.take(np.array(rows, int)), **options)


@pytest.mark.parametrize("id_expression", ["id", "id + 0"])
def test_keys_can_be_computed_columns(clusters, id_expression):
    table = build_readings(ROW_COUNT)
    clusters.mother.write("readings", table)
    options = {"partition_by": ["name"], "sort_by": ["negated"]}

    pull_readings(
        clusters, columns={"negated": "-id", "name": "upper(site)", "id": id_expression}, **options
    )

    columns = {"negated": pc.negate(table["id"]), "name": pc.utf8_upper(table["site"])}
    expected = pa.table(columns | {"id": table["id"]})
    schema = clusters.lab.describe("readings").schema
    assert_order(clusters.lab, "readings", expected.cast(schema), **options)


def test_each_key_is_in_one_listed_partition(clusters):
    table = build_readings(ROW_COUNT)
    clusters.mother.write("readings", table)

    status = pull_readings(clusters, partition_by=["value"], partition_count=200, sort_by=["id"])

    description = clusters.lab.describe("readings")
    assert (description.partition_by, description.sort_by) == (["value"], ["id"])
    assert {"stage", "sort"} <= status.phase_seconds.keys()
    row_counts = [len(each.rows) for each in clusters.lab.list_partitions("readings")]
    rows = clusters.lab.read("readings").read_all()
    rows = rows.append_column("part", pa.array(np.arange(200).repeat(row_counts)))
    query = "SELECT max(n) FROM (SELECT count(DISTINCT part) AS n FROM rows GROUP BY value)"
    assert duckdb.sql(query).fetchall() == [(1,)]
    assert 0 in row_counts


def test_nodes_balance_beside_a_hot_key(clusters):
    clusters.mother.write("readings", build_readings(600_000))

    pull_readings(clusters, partition_by=["sensor"])

    row_counts = count_node_rows(clusters.lab, "readings").values()
    assert max(row_counts) < 1.15 * min(row_counts)


def test_global_sort_balances_equal_keys(clusters):
    clusters.mother.write("readings", build_readings(600_000))

    pull_readings(clusters, sort_by=["level"])

    row_counts = count_node_rows(clusters.lab, "readings")
    assert len(row_counts) == 3 and max(row_counts.values()) < 1.1 * min(row_counts.values())


def test_colocated_keys_meet_whatever_their_width(clusters):
    clusters.mother.write("readings", build_readings(ROW_COUNT))
    clusters.mother.write("sensors", pa.table({"key": np.arange(1, 3000, dtype=np.int16)}))
    pull_readings(clusters, partition_by=["sensor"], partition_count=7, partition=[1, 3, 2])

    clusters.lab.pull("mother", "sensors", partition_by=["key"], colocate_with="readings").wait(60)

    assert list_first_nodes(clusters.lab, "sensors") == list_first_nodes(clusters.lab, "readings")
    for pair in zip(*map(clusters.lab.list_partitions, ["readings", "sensors"]), strict=True):
        readings = clusters.lab.read("readings", rows=pair[0].rows, where="sensor < 3000")
        keys = clusters.lab.read("sensors", rows=pair[1].rows).read_all()["key"].to_pylist()
        assert set(readings.read_all()["sensor"].to_pylist()) <= set(keys)


@pytest.mark.parametrize("change", ["add", "drain"])
def test_colocation_follows_moved_partitions(change):
    with shardwire.LocalPlatform({"mother": 1, "lab": 3}, catalog="etcd") as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("readings", build_readings(1_500_000))
        # Rebalancing moves a partition's first copy only if it has no other.
        options = {"partition_by": ["id"], "replicas": 1 if change == "add" else 2}
        lab.pull("mother", "readings", **options).wait(60, replicated=True)
        original_nodes = list_first_nodes(lab, "readings")
        if change == "add":
            platform.add_node("lab")
        else:
            lab.drain_node(1)
        wait_until(lambda: list_first_nodes(lab, "readings") != original_nodes, 60)

        def is_colocated():
            nodes = list_first_nodes(lab, "readings")
            options = {"partition_by": ["id"], "colocate_with": "readings", "replace": True}
            lab.pull("mother", "readings", name="few", limit=1000, **options).wait(60)
            if list_first_nodes(lab, "readings") != nodes:
                return False
            assert list_first_nodes(lab, "few") == nodes
            return True

        wait_until(is_colocated, 60)


def test_refresh_keeps_the_arguments_and_the_nodes(clusters):
    tables = [build_readings(ROW_COUNT), build_readings(ROW_COUNT, seed=1)]
    options = {"partition_by": ["sensor"], "sort_by": [("noise", "descending")]}
    clusters.mother.write("readings", tables[0])
    pull_readings(clusters, **options)
    nodes = list_first_nodes(clusters.lab, "readings")
    clusters.mother.write("readings", tables[1], mode="append")

    status = clusters.lab.refresh("readings").wait(60, replicated=True)

    assert_order(clusters.lab, "readings", pa.concat_tables(tables), **options)
    assert status.reused_row_count == 0
    assert list_first_nodes(clusters.lab, "readings") == nodes


def test_plain_pull_reuses_no_reordered_rows(clusters):
    clusters.mother.write("readings", build_readings(ROW_COUNT))
    pull_readings(clusters, sort_by=["noise"])

    pull_readings(clusters, replace=True)

    assert_array_equal(clusters.lab, "readings", build_readings(ROW_COUNT))
    assert clusters.lab.describe("readings").sort_by is None


def test_pull_within_one_cluster(clusters):
    table, options = build_readings(ROW_COUNT), {"partition_by": ["site"], "sort_by": ["noise"]}
    clusters.lab.write("readings", table)

    clusters.lab.pull("lab", "readings", name="copy", **options).wait(60)

    assert_order(clusters.lab, "copy", table, **options)


def test_plan_bounds_the_result_and_staged_rows_are_freed(clusters):
    clusters.mother.write("readings", build_readings(600_000))
    options = {"partition_by": ["sensor"], "sort_by": ["noise"]}

    plan = clusters.lab.plan_pull("mother", "readings", **options)
    pull_readings(clusters, **options)

    row_counts = [len(each.rows) for each in clusters.lab.list_partitions("readings")]
    assert plan.fits and plan.partition_count == len(row_counts)
    assert plan.largest_partition_row_count == pytest.approx(max(row_counts), rel=0.05)
    assert sum(each.row_count for each in plan.receivers) == 600_000
    stored_bytes = clusters.lab.describe("readings").stored_bytes
    assert stored_bytes <= plan.stored_bytes and 3 * plan.stored_bytes < plan.peak_bytes

    def count_bytes():
        return sum(n.used_bytes + n.reserved_bytes for n in clusters.lab.get_status().nodes)

    wait_until(lambda: count_bytes() < 2.1 * stored_bytes)


def test_partition_that_does_not_fit_is_refused_before_rows_move():
    table = pa.table({"level": np.zeros(3_000_000, int), "x": build_noise(3_000_000)["x"]})
    with (
        shardwire.LocalPlatform({"mother": 2, "lab": 4}, node_memory_bytes=24 << 20) as platform,
        platform.connect("mother") as mother,
        platform.connect("lab") as lab,
    ):
        mother.write("readings", table, replicas=1)
        options = {"replicas": 1, "partition_count": 64}
        plan = lab.plan_pull("mother", "readings", partition_by=["level"], **options)
        transfer = lab.pull("mother", "readings", partition_by=["level"], **options)

        with pytest.raises(shardwire.InsufficientMemoryError) as raised:
            transfer.wait(60)

        assert not plan.fits and plan.largest_partition_row_count == len(table)
        assert f"largest partition has {plan.largest_partition_bytes} bytes" in str(raised.value)
        assert transfer.last_status.wire_bytes == 0
        lab.pull("mother", "readings", partition_by=["x"], **options).wait(60)
        assert_order(lab, "readings", table, partition_by=["x"], **options)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"partition_by": "sensor"}, "must be a list"),
        ({"partition_by": []}, "at least one column"),
        ({"partition_by": ["sensr"]}, "did you mean 'sensor'"),
        ({"partition_by": ["sensor"], "columns": ["id"]}, "not an output column"),
        ({"partition_by": ["id", "id"]}, "twice"),
        ({"partition_by": ["id"], "partition_count": 0}, "must be positive"),
        ({"partition_by": ["id"], "partition_count": 1025}, "limit of 1,024"),
        ({"partition_count": 4}, "needs partition_by"),
        ({"colocate_with": "plain"}, "needs partition_by"),
        ({"partition_by": ["id"], "colocate_with": "plain"}, "not partitioned"),
        ({"partition_by": ["id", "kind"], "colocate_with": "keyed"}, "partitioned by"),
        ({"partition_by": ["id"], "colocate_with": "keyed", "partition_count": 2}, "12 partitions"),
        ({"sort_by": [("id", "up")]}, "sort_by"),
        ({"sort_by": ["missing"]}, "not an output column"),
    ],
    ids=str,
)
def test_invalid_arguments_leave_no_transfer(clusters, options, message):
    clusters.mother.write("readings", build_readings(100))
    clusters.lab.write("plain", build_readings(100))
    pull_readings(clusters, "keyed", partition_by=["id"])
    transfer_count = len(clusters.lab.list_transfers())

    for call in (clusters.lab.plan_pull, clusters.lab.pull):
        with pytest.raises(shardwire.InvalidRequestError, match=message):
            call("mother", "readings", **options)

    assert len(clusters.lab.list_transfers()) == transfer_count


KEY_TYPES = [
    *(pa.bool_(), pa.uint8(), pa.uint64(), pa.float16(), pa.float32(), pa.decimal128(22, 2)),
    *(pa.decimal256(50, 0), pa.date32(), pa.timestamp("ns", "UTC"), pa.time64("us")),
    *(pa.duration("s"), pa.large_string(), pa.string_view(), pa.binary(), pa.binary(16), pa.uuid()),
    *(pa.dictionary(pa.int8(), pa.string()), pa.null()),
]


def build_keys(codes, data_type):
    """The order of the values is that of `codes`, which are in [0, 100) or null."""
    if data_type == pa.null():
        return pa.nulls(len(codes))
    if data_type == pa.uuid():
        return pa.ExtensionArray.from_storage(data_type, build_keys(codes, pa.binary(16)))
    with suppress(pa.ArrowException):
        if pa.types.is_primitive(data_type) or pa.types.is_decimal(data_type):
            return codes.cast(pa.int32() if data_type == pa.date32() else pa.int64()).cast(
                data_type
            )
    return pc.utf8_lpad(codes.cast(pa.string()), 16, "0").cast(data_type)


def test_every_key_type(clusters):
    random = np.random.default_rng(3)
    codes = pa.array(random.integers(0, 100, ROW_COUNT), mask=random.random(ROW_COUNT) < 0.1)
    columns = {str(data_type): build_keys(codes, data_type) for data_type in KEY_TYPES}
    lists = pa.ListArray.from_arrays(np.arange(ROW_COUNT + 1), codes)
    clusters.mother.write("readings", pa.table(columns | {"id": range(ROW_COUNT), "list": lists}))

    for name, keys in columns.items():
        ranks = {"bool": pc.not_equal(codes, 0), "null": codes.take([0] * ROW_COUNT)}.get(
            name, codes
        )
        partitions = compute_partitions(pa.table({"key": keys}), ["key"], 3)
        oracle = pa.table({"rank": ranks, "id": range(ROW_COUNT), "list": lists})
        expected = order_rows(oracle, partitions, [("rank", "descending")]).drop_columns("rank")
        options = {"partition_by": [name], "partition_count": 3, "sort_by": [(name, "descending")]}
        pull_readings(clusters, columns=[name, "id", "list"], replace=True, **options)
        assert clusters.lab.read("readings", columns=["id", "list"]).read_all() == expected, name


def test_wide_rows_and_long_keys(clusters):
    random = np.random.default_rng(4)
    columns = {f"c{index}": random.integers(0, 1 << 20, 3000) for index in range(1500)}
    columns["text"] = ["x" * 30_000 + str(code) for code in random.integers(0, 50, 3000)]
    clusters.mother.write("readings", table := pa.table(columns))

    for options in ({"partition_by": ["text"]}, {"sort_by": ["text", "c7"]}):
        pull_readings(clusters, replace=True, **options)
        assert_order(clusters.lab, "readings", table, **options)


def build_uneven_rows(large_keys):
    """Each of 24 keys has 2,000 rows. Those of `large_keys` store 2,000 bytes each."""
    random, keys = np.random.default_rng(5), np.arange(48_000) % 24
    return pa.table({"key": keys, "data": [random.bytes(2000 * (k in large_keys)) for k in keys]})


def test_nodes_balance_by_bytes_if_row_sizes_depend_on_the_key(clusters):
    clusters.mother.write("readings", build_uneven_rows([]))
    options = {"partition_by": ["key"], "partition_count": 96}
    pull_readings(clusters, **options)
    first_node_rows = (p.rows for p in clusters.lab.list_partitions("readings") if p.nodes[0] == 0)
    keys = pa.concat_tables(
        clusters.lab.read("readings", rows=r).read_all() for r in first_node_rows
    )
    table = build_uneven_rows(set(keys["key"].to_pylist()))
    clusters.mother.write("readings", table, mode="replace")

    pull_readings(clusters, "uneven", **options)

    assert_order(clusters.lab, "uneven", table, **options)
    sizes = Counter()
    for partition in clusters.lab.list_partitions("uneven"):
        sizes[partition.nodes[0]] += partition.logical_bytes
    assert max(sizes.values()) < 0.5 * sizes.total()


@pytest.fixture(scope="module")
def refusals():
    """Return the plan and the status of pulls whose largest partition fits on no node."""
    table = build_uneven_rows(range(8))
    data = pc.if_else(np.arange(len(table)) % 7 == 0, None, table["data"])
    tables = {"common": pa.table({"key": pc.less(table["key"], 8), "data": data})}
    random, is_large = np.random.default_rng(6), np.arange(2_000_000) % 20_000 == 0
    values = pa.array([random.bytes(330_000) for _ in range(100)] + [b""])
    data = values.take(np.where(is_large, is_large.cumsum() - 1, 100))
    keys = np.where(is_large, -1, np.arange(len(is_large)) % 1000)
    tables["rare"], results = pa.table({"key": keys, "data": data}), {}
    tables["missed"] = tables["rare"].rename_columns(["key", "unsampled"])
    # An extent of these large rows has fewer rows than the sample's stride.
    tables["adjacent"] = tables["rare"].sort_by("key")
    with shardwire.LocalPlatform(
        {"mother": 8, "lab": 6},
        node_memory_bytes=32 << 20,
        preload=["tests.transfer.uniform_samples"],
    ) as platform:
        lab, options = platform.connect("lab"), {"partition_by": ["key"], "replicas": 1}
        for name, table in tables.items():
            platform.connect("mother").write(name, table, replicas=1)
            plan, transfer = (
                lab.plan_pull("mother", name, **options),
                lab.pull("mother", name, **options),
            )
            with pytest.raises(shardwire.InsufficientMemoryError, match="largest partition has"):
                transfer.wait(30)
            results[name] = plan, transfer.last_status
    return results


@pytest.mark.parametrize("name", ["common", "rare", "adjacent"])
def test_partition_of_large_rows_is_refused_before_rows_move(refusals, name):
    plan, status = refusals[name]

    assert not plan.fits
    assert plan.largest_partition_bytes == pytest.approx(30e6, rel=0.15)
    assert status.wire_bytes == 0


def test_partition_of_missed_large_rows_fails_once_it_is_measured(refusals):
    assert "larger rows than others" in refusals["missed"][1].error


def test_colocation_needs_a_grant_on_the_other_array(clusters):
    clusters.mother.write("readings", build_readings(100))
    pull_readings(clusters, "secret", partition_by=["id"])
    token = clusters.lab.create_user("analyst")
    clusters.lab.grant_access("write", "readings", user="analyst")
    options = {"partition_by": ["id"], "colocate_with": "secret"}
    credentials = replace(clusters.platform.get_credentials("lab"), token=token)

    with clusters.platform.connect("lab", credentials=credentials) as analyst:
        with pytest.raises(shardwire.PermissionDeniedError, match="secret"):
            analyst.pull("mother", "readings", **options)
        clusters.lab.grant_access("read", "secret", user="analyst")
        assert analyst.pull("mother", "readings", **options).wait(60).row_count == 100


def test_repeated_pull_joins_although_the_other_array_is_gone(clusters):
    clusters.mother.write("readings", build_readings(100))
    pull_readings(clusters, "other", partition_by=["id"])
    options = {"partition_by": ["id"], "colocate_with": "other"}
    status = pull_readings(clusters, transfer_id="colocated", **options)
    clusters.lab.drop("other")

    assert pull_readings(clusters, transfer_id="colocated", **options) == status
    with pytest.raises(shardwire.ArrayNotFoundError, match="other"):
        pull_readings(clusters, "second", **options)
