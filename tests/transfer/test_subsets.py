"""Pulls and reads that select rows by position, keys, chance and count."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import shardwire
from shardwire.limits import MAX_KEY_COUNT
from tests.polling import wait_until
from tests.transfer.support import (
    assert_array_equal,
    build_events,
)

EVENTS = build_events(60_000)
KEYS = {"sensor_id": np.arange(0, 200_000, 2)}
MATCHES = EVENTS.filter(EVENTS["sensor_id"].to_numpy() % 2 == 0)
PAIRS = EVENTS.select(["site", "channel"])[:5000]
IS_ALARM = pc.field("is_alarm")


def test_pull_plan_and_read_select_the_same_rows(clusters):
    mother, lab = clusters.mother, clusters.lab
    mother.write("events", EVENTS[:50_000])
    mother.write("events", EVENTS[50_000:], mode="append")
    joined = EVENTS.join(PAIRS, PAIRS.column_names, join_type="left semi").sort_by("event_id")
    cases = [
        ({"rows": range(12_345, 55_000)}, EVENTS[12_345:55_000]),
        ({"rows": range(7, 10**30, 1000), "limit": 55}, EVENTS[7::1000][:55]),
        ({"rows": range(70_000, 80_000)}, EVENTS[:0]),
        ({"limit": 0}, EVENTS[:0]),
        ({"limit": 20_001}, EVENTS[:20_001]),
        ({"where": "is_alarm", "limit": 1000}, EVENTS.filter(IS_ALARM)[:1000]),
        ({"where": "is_alarm", "limit": 10**9}, EVENTS.filter(IS_ALARM)),
        ({"keys": KEYS, "columns": ["value"]}, MATCHES.select(["value"])),
        ({"keys": PAIRS.to_pandas().astype({"site": "category"})}, joined),
        ({"keys": {"site": []}}, EVENTS[:0]),
        (
            {"keys": KEYS, "where": "is_alarm", "rows": range(30_000, 60_000), "limit": 300},
            MATCHES.filter(IS_ALARM & (pc.field("event_id") >= 30_000))[:300],
        ),
    ]
    for options, expected in cases:
        assert mother.read("events", **options).read_all() == expected, options
        assert lab.plan_pull("mother", "events", **options).row_count == len(expected), options
        lab.pull("mother", "events", replace=True, **options).wait(60, replicated=True)
        assert_array_equal(lab, "events", expected)
    shard = mother.describe("events").shards[1]
    assert mother.read("events", shard=1, limit=5).read_all() == EVENTS[shard.start :][:5]
    mother.pull("mother", "events", name="copy", keys=KEYS).wait(60)
    assert_array_equal(mother, "copy", MATCHES)


def test_sample_is_independent_of_the_layout_and_the_holder(clusters):
    mother, lab = clusters.mother, clusters.lab
    mother.write("events", EVENTS)
    mother.delete("events", where="is_alarm")
    lab.write("remaining", EVENTS.filter(~IS_ALARM))
    expected = lab.read("remaining", sample=0.25, seed=3).read_all()
    assert 14_000 < len(expected) < 15_000
    assert lab.read("remaining", sample=0.25).read_all() != expected

    clusters.get_node("mother", 1).kill(wipe=True)

    assert mother.read("events", sample=0.25, seed=3).read_all() == expected
    lab.pull("mother", "events", sample=0.25, seed=3).wait(60)
    assert_array_equal(lab, "events", expected)


def test_retry_must_repeat_the_selection(clusters):
    clusters.mother.write("events", EVENTS)
    pull = clusters.lab.pull
    pull("mother", "events", keys=KEYS, transfer_id="by_keys").wait(60, replicated=True)
    clusters.mother.drop("events")

    chunked_keys = pa.concat_tables([pa.table(KEYS)[:7], pa.table(KEYS)[7:]])
    assert pull("mother", "events", keys=chunked_keys, transfer_id="by_keys").wait().attempt == 1
    for options in ({"keys": chunked_keys[1:]}, {"keys": KEYS, "limit": 5}, {}):
        with pytest.raises(shardwire.TransferConflictError):
            pull("mother", "events", transfer_id="by_keys", **options)


def test_open_reader_keeps_its_keys(clusters):
    def get_used_bytes():
        return sum(node.used_bytes for node in mother.get_status().nodes)

    mother = clusters.mother
    mother.write("events", EVENTS)
    with mother.read("events", keys=KEYS) as reader:
        used_bytes = get_used_bytes()
        mother.write("garbage", EVENTS)
        mother.drop("garbage")
        wait_until(lambda: get_used_bytes() < 1.5 * used_bytes)
        assert reader.read_all() == MATCHES


def test_refresh_uses_the_retained_keys_after_each_node_was_lost(clusters):
    mother, lab = clusters.mother, clusters.lab
    mother.write("events", EVENTS[:50_000])
    lab.pull("mother", "events", keys=KEYS).wait(60, replicated=True)
    for node in clusters.platform.list_nodes("lab"):
        node.kill(wipe=True)
        node.start()
        wait_until(lambda: all(each.used_bytes for each in lab.get_status().nodes))
        wait_until(lambda: lab.get_status().under_replicated_bytes == 0)
    mother.write("events", EVENTS[50_000:], mode="append")

    lab.refresh("events").wait(60)

    assert_array_equal(lab, "events", MATCHES)


@pytest.mark.parametrize("source_node", [0, 1, 2])
def test_keys_outlive_the_client_the_coordinator_and_a_source_node(clusters, source_node):
    """The pull is queued, so only the two nodes of the upload have the keys when one is lost."""
    mother, lab = clusters.mother, clusters.lab
    mother.write("events", EVENTS)
    mother.limit_destination("lab", max_transfers=0)
    try:
        with clusters.platform.connect("lab") as client:
            status = client.pull("mother", "events", keys=KEYS).last_status
        clusters.get_node("mother", source_node).kill(wipe=True)
        clusters.get_node("lab", status.coordinator).kill(wipe=True)
        clusters.get_node("lab", status.coordinator).start()
    finally:
        mother.limit_destination("lab")

    lab.get_transfer(status.id).wait(60)
    assert_array_equal(lab, "events", MATCHES)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"rows": (0, 5)}, "rows"),
        ({"rows": range(-5, 0)}, "negative"),
        ({"sample": 1.5}, "sample"),
        ({"sample": float("nan")}, "sample"),
        ({"seed": 0.5}, "seed"),
        ({"limit": -1}, "limit"),
        ({"keys": [1, 2]}, "keys"),
        ({"keys": {}}, "keys"),
        ({"keys": {"sensor": [1]}}, "did you mean 'sensor_id'"),
        ({"keys": {"site": [1]}}, "keys of column 'site' have type int64"),
        ({"keys": {"site": ["a"], "channel": [1, 2]}}, "length"),
        ({"keys": {"channel": np.zeros(MAX_KEY_COUNT + 1, np.int8)}}, "key count"),
    ],
)
def test_invalid_selection_is_refused(mother, lab, array_name, options, message):
    mother.write(array_name, EVENTS[:10])
    with pytest.raises(shardwire.InvalidRequestError, match=message):
        mother.read(array_name, **options)
    with pytest.raises(shardwire.InvalidRequestError, match=message):
        lab.pull("mother", array_name, **options)
    assert mother.get_status().pin_count == 0
