"""Deletes that mask rows, and the compaction that later frees their memory."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import shardwire
from shardwire.sample_data import generate_events
from tests.arrays.helpers import build_table, get_used_bytes, read_table
from tests.polling import wait_until


@pytest.fixture(
    scope="module", params=[[], ["tests.query.forced_deletion_filters"]], ids=["vectors", "filters"]
)
def platform(request):
    preload = ["tests.maintenance.suspended_compaction", *request.param]
    with shardwire.LocalPlatform({"mother": 3, "lab": 2}, preload=preload) as result:
        yield result


def test_every_command_skips_masked_rows(mother, lab, array_name):
    table = pa.table(generate_events(0, 0, 150_000))
    mother.write(array_name, table)
    for where, is_deleted in [
        ("event_id % 1000 = 7", lambda ids: ids % 1000 == 7),
        ("event_id < 60000", lambda ids: ids < 60_000),
        ("event_id % 3 = 0 AND event_id > 120000", lambda ids: (ids % 3 == 0) & (ids > 120_000)),
    ]:
        mask = is_deleted(table["event_id"].to_numpy())
        assert mother.delete(array_name, where=where) == mask.sum()
        assert mother.delete(array_name, where=where) == 0
        table = table.filter(~mask)
        assert read_table(mother, array_name) == table

    # This overflows on deleted rows.
    where = f"{2**63 - 1} + (60000 - event_id) > 0"
    assert mother.update(array_name, {"channel": "channel + 1"}, where=where) == len(table)
    table = table.set_column(3, "channel", pc.add(table["channel"], np.int32(1)))
    totals = mother.query(f"SELECT count(*), min(event_id), sum(channel) FROM {array_name}")
    assert [c[0].as_py() for c in totals] == [len(table), 60_000, pc.sum(table["channel"]).as_py()]
    groups = mother.query(f"SELECT count(*) FROM {array_name} GROUP BY site")
    assert pc.sum(groups[0]).as_py() == len(table)
    assert mother.query(f"SELECT * FROM {array_name} LIMIT 10") == table[:10]
    assert mother.query(f"SELECT * FROM {array_name} ORDER BY event_id LIMIT 10") == table[:10]
    for where, expected in [(None, table), ("is_alarm", table.filter(table["is_alarm"]))]:
        lab.pull("mother", array_name, where=where, replace=True).wait(replicated=True)
        assert read_table(lab, array_name) == expected
    assert read_table(mother, array_name, rows=range(5, 70_000)) == table[5:70_000]
    lab.delete(array_name, where="event_id BETWEEN 70000 AND 71000")
    mother.delete(array_name, where="event_id < 61000")
    table = table.filter(pc.field("event_id") >= 61_000)
    lab.pull("mother", array_name, where="is_alarm", replace=True).wait(replicated=True)
    assert read_table(lab, array_name) == table.filter(table["is_alarm"])
    mother.create_backup(array_name)
    mother.restore_backup(array_name, replace=True)
    assert read_table(mother, array_name) == table
    mother.drop(array_name)


def test_pruned_snapshot_keeps_its_deletion_vectors(mother, lab, array_name):
    table = build_table(3_000_000)
    wait_until(lambda: get_used_bytes(mother) == 0)
    mother.write(array_name, table.append_column("unused", table["noise"]))
    mother.delete(array_name, where="id % 2 = 1")
    used_bytes = get_used_bytes(mother)
    mother.limit_destination("lab", node_mbit=1)
    transfer = lab.pull("mother", array_name, columns=["id", "noise"])
    mother.drop(array_name)
    wait_until(lambda: get_used_bytes(mother) < 0.6 * used_bytes)
    assert transfer.get_status().state != "committed"
    mother.limit_destination("lab")

    transfer.wait()
    assert read_table(lab, array_name) == table[::2]


def test_deletion_vectors_survive_repair_and_a_lost_holder(platform, mother, array_name):
    table, nodes = build_table(400_000), platform.list_nodes("mother")
    mother.write(array_name, table)
    mother.delete(array_name, where="id % 2 = 1")
    nodes[0].kill(wipe=True)
    nodes[0].start()
    wait_until(
        lambda: (
            mother.get_status().nodes[0].used_bytes
            and not mother.get_status().under_replicated_bytes
        )
    )
    nodes[1].kill(wipe=True)
    try:
        assert mother.delete(array_name, where="id % 4 <> 0") == 100_000
        assert read_table(mother, array_name) == table[::4]
    finally:
        nodes[1].start()


def test_full_cluster_deletes_rows_and_frees_their_memory():
    with shardwire.LocalPlatform({"lab": 2}, node_memory_bytes=30_000_000) as full_platform:
        client, tables = full_platform.connect("lab"), [build_table(3_000_000)]
        client.write("events", tables[0])
        # A write waits for memory until its timeout.
        writer = full_platform.connect("lab", timeout=2)
        for row_count in (100_000, 10_000):
            with suppress(shardwire.InsufficientMemoryError):
                while True:
                    table = build_table(row_count, sum(map(len, tables)))
                    writer.write("events", table, mode="append")
                    tables.append(table)
        full_bytes, table = get_used_bytes(client), pa.concat_tables(tables)
        assert full_bytes > 0.95 * 60_000_000

        client.delete("events", where="id % 10000 = 5")
        client.delete("events", where="id % 4 <> 0")
        client.delete("events", where="id < 700000")

        assert read_table(client, "events") == table[700_000::4]
        wait_until(lambda: get_used_bytes(client) < 0.25 * full_bytes)
        assert read_table(client, "events") == table[700_000::4]
