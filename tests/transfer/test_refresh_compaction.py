"""Compaction of a pulled array is no local change, and keeps its rows reusable for a refresh."""

import itertools

import pytest

import shardwire
from shardwire.maintenance.compaction.policy import LOADED_EXTENT_RATIO
from shardwire.model.metadata import get_original_id
from shardwire.sample_data import generate_events
from tests.maintenance.test_compaction import count_extents, load_version
from tests.polling import wait_until
from tests.transfer.support import assert_array_equal
from tests.transfer.test_refresh import append_events, refresh_slice, replace_slice
from tests.transfer.test_refresh_histories import SUBSETS, History

# With one shard, a few refreshes give it enough extents for a compaction.
PARTITION = [0, 0, 1]


@pytest.fixture(scope="module")
def private_platform():
    preload = ["tests.transfer.frequent_compaction_audits"]
    with shardwire.LocalPlatform({"mother": 4, "lab": 3}, preload=preload) as platform:
        yield platform


def is_compacted(client, name):
    version = load_version(client, name)
    return version.id != get_original_id(version.id)


def refresh_until_compacted(lab, append_to_source):
    def refresh_and_check_extents():
        append_to_source()
        lab.refresh("slice").wait(replicated=True)
        return count_extents(lab, "slice") > LOADED_EXTENT_RATIO or is_compacted(lab, "slice")

    wait_until(refresh_and_check_extents)
    wait_until(lambda: is_compacted(lab, "slice"))
    assert count_extents(lab, "slice") <= LOADED_EXTENT_RATIO


def test_refresh_reuses_rows_that_both_sides_have_compacted(clusters):
    mother, lab = clusters.mother, clusters.lab
    mother.write("events", generate_events(1, 0, 3000))
    lab.pull("mother", "events", name="slice", where="channel < 500", partition=PARTITION).wait()
    start_rows = itertools.count(3000, 100)
    refresh_until_compacted(lab, lambda: append_events(mother, next(start_rows), 100))
    mother.delete("events", where="event_id BETWEEN 3000 AND 3020")
    wait_until(lambda: is_compacted(mother, "events"))

    status = refresh_slice(clusters)

    assert status.reused_row_count == status.row_count


def test_replacing_pull_reuses_all_compacted_rows_after_a_local_append(clusters):
    lab = clusters.lab
    clusters.mother.write("events", generate_events(1, 0, 3000))
    options = {"where": "channel < 500", "partition": PARTITION}
    lab.pull("mother", "events", name="slice", **options).wait()
    start_rows = itertools.count(3000, 100)
    refresh_until_compacted(lab, lambda: append_events(clusters.mother, next(start_rows), 100))
    lab.write("slice", generate_events(2, 0, 10), mode="append")

    status = replace_slice(clusters, **options)

    assert status.reused_row_count == status.row_count


@pytest.mark.parametrize("seed", range(2))
def test_refresh_of_a_compacted_slice_equals_a_fresh_pull(clusters, seed):
    history, mother, lab = History(clusters, seed), clusters.mother, clusters.lab
    mother.write("events", history.generate_rows(5000))
    options = {"where": history.get_where(), "partition": PARTITION, **SUBSETS[seed]}
    lab.pull("mother", "events", name="slice", **options).wait()

    def append_rows():
        mother.write("events", history.generate_rows(300), mode="append")

    reused_row_count = 0
    for _ in range(3):
        refresh_until_compacted(lab, append_rows)
        history.change_array(mother, "events", ["id", "level", "noise", "text"])

        reused_row_count += lab.refresh("slice").wait().reused_row_count

        lab.pull("mother", "events", name="fresh", **options).wait()
        assert_array_equal(lab, "slice", lab.read("fresh").read_all())
        lab.drop("fresh")
    assert reused_row_count
