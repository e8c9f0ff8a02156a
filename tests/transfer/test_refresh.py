import time
from collections import Counter
from datetime import UTC, datetime, timedelta

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from shardwire.sample_data import generate_events
from tests.maintenance.test_compaction import count_extents, load_version
from tests.polling import wait_until
from tests.transfer.support import assert_array_equal, build_events

ROW_COUNT = 600_000


def refresh_slice(clusters, **options):
    """Refresh the array "slice", and compare it with a read of the source."""
    return verify_slice(clusters, clusters.lab.refresh("slice", **options))


def replace_slice(clusters, **options):
    transfer = clusters.lab.pull("mother", "events", name="slice", replace=True, **options)
    return verify_slice(clusters, transfer)


def verify_slice(clusters, transfer):
    status = transfer.wait(replicated=True)
    spec = status.request
    expected = clusters.mother.read("events", columns=spec.columns, where=spec.where).read_all()
    assert_array_equal(clusters.lab, "slice", expected)
    return status


def pull_events(clusters, **options):
    clusters.mother.write("events", build_events(ROW_COUNT))
    return clusters.lab.pull("mother", "events", name="slice", **options).wait(replicated=True)


def append_events(client, start_row, row_count):
    client.write("events", generate_events(1, start_row, row_count), mode="append")


def assert_balanced(client):
    sizes = Counter()
    for shard in client.describe("slice").shards:
        sizes[shard.node] += shard.logical_bytes
    assert len(sizes) == 3 and max(sizes.values()) <= 1.2 * min(sizes.values())


def test_refresh_without_a_change_needs_no_source_worker(clusters):
    first = pull_events(clusters, where="channel < 300")
    expected, shards = clusters.lab.read("slice").read_all(), clusters.lab.describe("slice").shards
    for index in (1, 2, 3):
        clusters.get_node("mother", index).kill()

    status = clusters.lab.refresh("slice", stall_timeout=10).wait(replicated=True)

    assert (status.wire_bytes, status.reused_row_count) == (0, first.row_count)
    assert clusters.lab.describe("slice").shards == shards
    clusters.get_node("lab", 1).kill(wipe=True)
    assert_array_equal(clusters.lab, "slice", expected)


@pytest.mark.parametrize("condition", ["TRUE", "channel < 500"])
def test_moving_window_moves_only_its_new_rows(clusters, condition):
    first = pull_events(clusters, where=condition)
    for step in range(1, 9):
        append_events(clusters.mother, ROW_COUNT + 30_000 * (step - 1), 30_000)

        status = refresh_slice(clusters, where=f"{condition} AND event_id >= {30_000 * step}")

        assert 0.92 < status.reused_row_count / first.row_count < 0.96
        assert_balanced(clusters.lab)
    assert len(clusters.lab.describe("slice").shards) <= 6


def test_updated_range_moves_at_most_its_spans(clusters):
    pull_events(clusters, where="channel < 500", columns=["value", "event_id", "message"])
    clusters.mother.update("events", {"value": "-1"}, where="event_id BETWEEN 100000 AND 101000")
    clusters.mother.delete("events", where="event_id BETWEEN 400000 AND 401000")

    status = refresh_slice(clusters)

    assert 0.93 * status.row_count < status.reused_row_count < status.row_count


def test_large_delete_rebalances_the_nodes(clusters):
    pull_events(clusters)
    clusters.mother.delete("events", where="event_id BETWEEN 220000 AND 380000")

    status = refresh_slice(clusters)

    assert status.reused_row_count > 0.65 * status.row_count
    assert_balanced(clusters.lab)


def test_compaction_on_both_sides_keeps_rows_reusable(clusters):
    mother, lab = clusters.mother, clusters.lab
    pull_events(clusters, where="channel < 500")
    mother.delete("events", where="event_id BETWEEN 1000 AND 2000")
    source_extent_count = count_extents(mother, "events")
    for step in range(12):
        append_events(mother, ROW_COUNT + 100 * step, 100)
        lab.refresh("slice").wait(replicated=True)
    wait_until(lambda: all(shard.is_clean for shard in load_version(mother, "events").shards))
    wait_until(lambda: count_extents(mother, "events") < source_extent_count + 12)
    extent_count = count_extents(lab, "slice")
    # The rows of one append are one span, which moves again if it has lost a row.
    where = f"event_id BETWEEN {ROW_COUNT} AND {ROW_COUNT + 99}"
    span_row_count = lab.read("slice", where=where).read_all().num_rows
    lab.delete("slice", where=f"event_id BETWEEN {ROW_COUNT} AND {ROW_COUNT + 20}")
    wait_until(lambda: count_extents(lab, "slice") < extent_count - 8)

    status = replace_slice(clusters, where="channel < 500")

    assert status.row_count - status.reused_row_count == span_row_count


def test_selections_with_equal_counts_and_ends_are_distinguished(clusters):
    clusters.mother.write("events", {"x": np.arange(1000)})
    clusters.lab.pull("mother", "events", name="slice", where="x <> 100").wait()

    assert refresh_slice(clusters, where="x <> 101").reused_row_count == 750


def test_replacing_pull_discards_local_changes(clusters):
    pull_events(clusters)
    clusters.lab.update("slice", {"channel": "-1"}, where="event_id = 5")
    clusters.lab.delete("slice", where="event_id = 300000")
    clusters.lab.write("slice", build_events(10), mode="append")

    status = replace_slice(clusters)

    assert 0 < status.reused_row_count < ROW_COUNT


@pytest.mark.parametrize("table", [build_events(ROW_COUNT, 2), pa.table({"channel": [1, 900]})])
def test_replaced_source_is_pulled_again(clusters, table):
    pull_events(clusters, where="channel < 500")
    clusters.mother.write("events", table, mode="replace")

    assert refresh_slice(clusters).reused_row_count == 0


def test_replacing_pull_reuses_rows_only_with_the_same_columns(clusters):
    pull_events(clusters, columns=["channel", "sensor_id"])
    for columns, replicas, expected_count in [
        (["channel", "sensor_id"], 3, ROW_COUNT),
        (["channel", "sensor_id"], 1, ROW_COUNT),
        (["sensor_id", "channel"], 2, 0),
    ]:
        options = {"name": "slice", "columns": columns, "replicas": replicas, "replace": True}
        status = clusters.lab.pull("mother", "events", **options).wait(replicated=True)

        assert status.reused_row_count == expected_count
        assert_array_equal(clusters.lab, "slice", build_events(ROW_COUNT).select(columns))


def test_replacing_pull_applies_a_new_partition_exactly(clusters):
    pull_events(clusters)

    options = {"name": "slice", "partition": [1, 0, 2], "replace": True}
    status = clusters.lab.pull("mother", "events", **options).wait()

    shards = [(shard.node, shard.stop) for shard in clusters.lab.describe("slice").shards]
    assert shards == [(0, 200_000), (1, 200_000), (2, ROW_COUNT)]
    assert status.reused_row_count > ROW_COUNT / 2
    assert_array_equal(clusters.lab, "slice", build_events(ROW_COUNT))


def test_refresh_binds_now_anew(clusters):
    now = datetime.now(UTC)
    clusters.mother.write("events", pa.table({"time": [now, now + timedelta(seconds=3)]}))
    first = clusters.lab.pull("mother", "events", name="slice", where="time <= now()").wait()
    time.sleep(max(0, now.timestamp() + 3 - time.time()))

    status = refresh_slice(clusters)

    assert (first.row_count, status.row_count, status.request.where) == (1, 2, "time <= now()")


def test_transfer_id_names_one_refresh(clusters):
    lab = clusters.lab
    pull_events(clusters, where="is_alarm")
    first = refresh_slice(clusters, transfer_id="daily")
    append_events(clusters.mother, ROW_COUNT, 1000)
    refresh_slice(clusters, where="channel = 1")
    assert refresh_slice(clusters).request.where == "channel = 1"
    lab.drop("slice")

    assert lab.refresh("slice", transfer_id="daily").wait() == first
    assert lab.list_arrays() == []
    with pytest.raises(shardwire.TransferConflictError):
        lab.refresh("slice", where="channel = 2", transfer_id="daily")
    with pytest.raises(shardwire.TransferConflictError):
        lab.refresh("other", transfer_id="daily")


def test_invalid_refresh_is_refused(clusters):
    lab = clusters.lab
    with pytest.raises(shardwire.ArrayNotFoundError):
        lab.refresh("slice")
    first = pull_events(clusters, where="is_alarm")
    with pytest.raises(shardwire.InvalidRequestError, match="missing"):
        lab.refresh("slice", where="missing = 1")
    clusters.mother.drop("events")
    with pytest.raises(shardwire.ArrayNotFoundError):
        lab.refresh("slice")
    assert lab.describe("slice").row_count == first.row_count
    lab.write("slice", {"x": np.arange(3)}, mode="replace")
    with pytest.raises(shardwire.InvalidRequestError, match="no recorded pull"):
        lab.refresh("slice")


def test_refresh_fits_where_a_second_slice_does_not():
    values = np.random.default_rng(0).integers(0, 1 << 63, 4_000_000)
    table = pa.table({"id": np.arange(len(values)), "x": values})
    sizes = {"mother": 4, "lab": 2}
    with shardwire.LocalPlatform(sizes, node_memory_bytes=48 << 20) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table)
        lab.pull("mother", "events", where="id < 3900000").wait(replicated=True)
        with pytest.raises(shardwire.InsufficientMemoryError):
            lab.pull("mother", "events", name="second", where="id < 3900000").wait()
        used_bytes = sum(node.used_bytes for node in lab.get_status().nodes)

        lab.refresh("events", where="id >= 40000 AND id < 3940000").wait(replicated=True)

        assert_array_equal(lab, "events", table[40_000:3_940_000])
        wait_until(lambda: sum(n.used_bytes for n in lab.get_status().nodes) < 1.005 * used_bytes)
