"""A partitioned and sorted array through changes, maintenance and backups."""

import json

import pyarrow as pa
import pyarrow.compute as pc
import pytest

import shardwire
from shardwire.cli.main import main
from tests.polling import wait_until
from tests.transfer.shuffles import assert_order, build_readings, compute_partitions

TABLE = build_readings(60_000).drop_columns("value")
ORDER = {"partition_by": ["sensor"], "partition_count": 12, "sort_by": [("site", "descending")]}


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"mother": 1, "lab": 3}) as platform:
        platform.connect("mother").write("readings", TABLE)
        yield platform


@pytest.fixture
def name(lab, array_name):
    pull_array(lab, array_name)
    return array_name


def pull_array(client, name, **options):
    client.pull("mother", "readings", name=name, **options or ORDER).wait(replicated=True)


def get_keys(client, name, **options):
    description = client.describe(name, **options)
    return description.partition_by, description.sort_by


def check_array(client, name, table=TABLE, **order):
    """Also reads through each kind of request that skips partitions."""
    order = order or ORDER
    assert get_keys(client, name) == (order["partition_by"], order["sort_by"])
    assert_order(client, name, table, **order)
    row_counts = [0] * order["partition_count"]
    for partition in compute_partitions(table, order["partition_by"], len(row_counts)):
        row_counts[partition] += 1
    partitions = client.list_partitions(name, target_bytes=1024)
    assert [len(partition.rows) for partition in partitions] == row_counts
    assert [p.rows.start for p in partitions[1:]] == [p.rows.stop for p in partitions[:-1]]
    [key] = order["partition_by"]
    expected = pc.sum(pc.equal(table[key], 2)).as_py()
    assert client.read(name, where=f"{key} = 2").read_all().num_rows == expected
    result = client.query(f"SELECT count(*) AS n FROM {name} WHERE {key} = 2")
    assert result["n"].to_pylist() == [expected]


def test_deletes_and_updates_of_other_columns_keep_the_order(lab, name):
    lab.delete(name, where="sensor = 1 OR id % 3 = 0")
    lab.update(name, {"level": "5"})
    lab.upsert(name, pa.table({"id": [1], "noise": [TABLE["noise"][1]]})[:0], on=["id"])
    lab.write(name, TABLE[:0], mode="append")
    lab.update(name, {"sensor": "0"}, where="id < 0")

    is_deleted = pc.or_(
        pc.equal(TABLE["sensor"], 1).fill_null(False), pa.array(TABLE["id"].to_numpy() % 3 == 0)
    )
    table = TABLE.filter(pc.invert(is_deleted))
    check_array(lab, name, table.set_column(4, "level", pc.add(table["level"], pa.scalar(5, "i4"))))


def test_upsert_keeps_the_order_until_it_inserts(lab, name):
    lab.upsert(name, TABLE[:10].select(["id", "noise"]), on=["id"])
    check_array(lab, name)
    lab.upsert(name, pa.table({"id": [-1], "noise": [0]}), on=["id"])
    assert get_keys(lab, name) == (None, None)


@pytest.mark.parametrize(
    ("change", "partition_by"),
    [
        (lambda lab, name: lab.write(name, TABLE[:1], mode="append"), None),
        (lambda lab, name: lab.write(name, TABLE, mode="append"), None),
        (lambda lab, name: lab.write(name, TABLE.select(["id", "sensor"]), mode="append"), None),
        (lambda lab, name: lab.write(name, TABLE, mode="replace"), None),
        (lambda lab, name: lab.update(name, {"sensor": "2"}, where="id < 99"), None),
        (lambda lab, name: lab.upsert(name, pa.table({"id": [0], "sensor": [2]}), on=["id"]), None),
        (lambda lab, name: lab.update(name, {"site": "'a'"}, where="id < 99"), ["sensor"]),
        (lambda lab, name: lab.drop_columns(name, ["site"]), ["sensor"]),
    ],
)
def test_change_of_a_key_ends_its_property(lab, name, change, partition_by):
    lab.create_tag(name, "pulled")
    change(lab, name)

    assert get_keys(lab, name) == (partition_by, None)
    assert get_keys(lab, name, version="pulled") == (ORDER["partition_by"], ORDER["sort_by"])
    assert len(lab.list_partitions(name, version="pulled")) == ORDER["partition_count"]
    rows = lab.read(name).read_all()
    expected = rows.filter(pc.equal(rows["sensor"], 2))
    assert lab.read(name, where="sensor = 2").read_all().equals(expected)


def test_keys_follow_changes_of_the_columns(lab, array_name):
    order = {"partition_by": ["kind"], "partition_count": 7, "sort_by": ["site", "noise"]}
    pull_array(lab, array_name, **order)
    lab.drop_columns(array_name, ["id"])
    lab.alter_column(array_name, "kind", new_name="class", type=pa.decimal128(9, 2))
    lab.alter_column(array_name, "site", new_name="kind")
    lab.alter_column(array_name, "class", new_name="site")
    lab.rename(array_name, renamed := f"{array_name}_renamed")

    table = TABLE.drop_columns("id").rename_columns({"kind": "site", "site": "kind"})
    table = table.set_column(2, "site", table["site"].cast(pa.decimal128(9, 2)))
    order |= {"partition_by": ["site"], "sort_by": ["kind", "noise"]}
    check_array(lab, renamed, table, **order)
    lab.drop_columns(renamed, ["site"])
    lab.add_columns(renamed, [pa.field("site", pa.int8())])
    assert get_keys(lab, renamed) == (None, None)


def test_command_line_shows_the_keys(platform, name, capsys):
    profile = str(platform.get_profile_path("lab"))
    assert not main(["describe", name, "--profile", profile])
    lines = capsys.readouterr().out.splitlines()
    assert {"Partitioned by sensor into 12 shards", "Sorted by site descending"} <= set(lines)
    assert not main(["describe", name, "--profile", profile, "--json"])
    result = json.loads(capsys.readouterr().out)
    assert (result["partition_by"], result["sort_by"]) == (["sensor"], [["site", "descending"]])


@pytest.fixture
def own_platform():
    with shardwire.LocalPlatform({"mother": 1, "lab": 4}) as platform:
        platform.connect("mother").write("readings", TABLE)
        yield platform


def list_first_nodes(client, name):
    return [partition.nodes[0] for partition in client.list_partitions(name)]


def pull_colocated_arrays(client):
    pull_array(client, "first")
    pull_array(client, "second", partition_by=["sensor"], colocate_with="first", where="id > 9")


def test_filters_do_not_need_the_nodes_of_other_rows(own_platform):
    lab, mother = own_platform.connect("lab"), own_platform.connect("mother")
    pull_array(lab, "partitioned", **ORDER, replicas=1)
    [partition] = compute_partitions(pa.table({"sensor": [2]}), ["sensor"], 12)
    owner = list_first_nodes(lab, "partitioned")[partition]
    own_platform.get_node("lab", next(n for n in (3, 2) if n != owner)).kill()

    expected = pc.sum(pc.equal(TABLE["sensor"], 2)).as_py()
    assert lab.read("partitioned", where="sensor = 2").read_all().num_rows == expected
    assert lab.query("SELECT id FROM partitioned WHERE sensor = 2").num_rows == expected
    mother.pull("lab", "partitioned", where="sensor = 2", name="one").wait()
    assert mother.describe("one").row_count == expected


@pytest.mark.parametrize("event", ["loss", "drain"])
def test_repair_keeps_arrays_colocated(own_platform, event):
    lab = own_platform.connect("lab")
    pull_colocated_arrays(lab)
    before = list_first_nodes(lab, "first")
    if event == "drain":
        lab.drain_node(3)
    else:
        own_platform.get_node("lab", 3).kill(wipe=True)
        wait_until(lambda: lab.get_status().under_replicated_bytes)
        wait_until(lambda: not lab.get_status().under_replicated_bytes)

    check_array(lab, "first")
    after = list_first_nodes(lab, "first")
    assert after == list_first_nodes(lab, "second")
    assert after == [shard.node for shard in lab.describe("first").shards]
    assert 3 in before
    assert 3 not in after
    assert all(old in (3, new) for old, new in zip(before, after, strict=True))


@pytest.mark.parametrize("replicas", [1, 2])
def test_rebalancing_keeps_each_partition_on_one_node(replicas):
    table = build_readings(1_500_000).drop_columns("value")
    order = {"partition_by": ["id"], "partition_count": 12, "sort_by": ["noise"]}
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        platform.connect("mother").write("readings", table)
        lab = platform.connect("lab")
        pull_array(lab, "first", **order, replicas=replicas)
        before = list_first_nodes(lab, "first")
        platform.add_node("lab")
        share = lab.describe("first").stored_bytes * replicas / 3
        wait_until(lambda: lab.get_status().nodes[2].used_bytes > 0.7 * share)
        wait_until(lambda: any(2 in each.nodes for each in lab.list_partitions("first")))

        check_array(lab, "first", table, **order)
        assert (list_first_nodes(lab, "first") == before) == (replicas == 2)
        wait_until(
            lambda: list_first_nodes(lab, "first") == [s.node for s in lab.describe("first").shards]
        )


def test_rebalancing_does_not_move_a_group_with_its_small_unreplicated_array():
    preload = ["tests.reordering.immediate_rebalancing"]
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}, preload=preload) as platform:
        platform.connect("mother").write("readings", build_readings(1_500_000))
        lab = platform.connect("lab")
        pull_array(lab, "first", partition_by=["id"], partition_count=12)
        options = {"partition_by": ["id"], "colocate_with": "first", "replicas": 1, "limit": 2000}
        pull_array(lab, "small", **options)
        before = list_first_nodes(lab, "first")

        platform.add_node("lab")

        wait_until(lambda: any(2 in each.nodes for each in lab.list_partitions("first")))
        assert list_first_nodes(lab, "small") == list_first_nodes(lab, "first") == before


def test_backups_keep_arrays_colocated_on_other_nodes(own_platform):
    lab = own_platform.connect("lab")
    pull_colocated_arrays(lab)
    before = list_first_nodes(lab, "first")
    for name in ("first", "second"):
        lab.create_backup(name)
    lab.restore_backup("first", new_name="copy")
    check_array(lab, "copy")
    assert list_first_nodes(lab, "copy") == before

    for name in ("first", "second", "copy"):
        lab.drop(name)
    wait_until(lambda: not any(node.used_bytes for node in lab.get_status().nodes))
    own_platform.add_node("lab")
    for name in ("first", "second"):
        lab.restore_backup(name)
    check_array(lab, "first")
    assert list_first_nodes(lab, "first") == list_first_nodes(lab, "second")
    assert set(list_first_nodes(lab, "first")) == set(range(5))


def test_compaction_keeps_the_order(lab, name):
    stored_bytes = lab.describe(name).stored_bytes
    lab.delete(name, where="id >= 20000")
    wait_until(lambda: lab.describe(name).stored_bytes < 0.5 * stored_bytes)

    check_array(lab, name, TABLE[:20_000])
    for site in ("site-8", "site-27"):
        expected = pc.sum(pc.equal(TABLE[:20_000]["site"], site)).as_py()
        assert lab.read(name, where=f"site = '{site}'").read_all().num_rows == expected
