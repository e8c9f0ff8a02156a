"""A refresh after scattered changes equals a fresh pull, and moves little besides those changes."""

import os
from contextlib import contextmanager
from random import Random

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.maintenance.test_compaction import load_version
from tests.polling import wait_until
from tests.transfer.support import assert_array_equal, throttle_transfers
from tests.transfer.test_refresh import pull_events, refresh_slice

SEED_COUNT = int(os.environ.get("REFRESH_SEED_COUNT", "7"))
FIRST_SEED = int(os.environ.get("REFRESH_FIRST_SEED", "0"))
STEP_COUNT = 4
COLUMNS = ["event_id", "event_time", "sensor_id", "value", "site", "message"]
SLICES = [
    {"where": "level < 70"},
    {"where": "level < 30 AND text LIKE '%1%'", "columns": ["id", "items", "point", "noise"]},
    {
        "where": "level < 70",
        "columns": {"id": "id", "sum": "noise % 97 + level", "text": "upper(text)"},
    },
    {"columns": ["level", "text"], "replicas": 3},
    {"where": "level < 50", "columns": ["noise", "items"], "limit": 20_000},
    {
        "where": "level > 5",
        "columns": ["id", "text", "noise"],
        "keys": {"level": [7, 9, 50, 51, 80]},
    },
    {"where": "level < 90", "columns": ["id", "noise"], "sample": 0.5, "seed": 3},
]


class History:
    """Changes the array "events". A backup lets it return to earlier rows."""

    def __init__(self, clusters, seed):
        self.clusters, self.mother = clusters, clusters.mother
        self.random, self.rng = Random(seed), np.random.default_rng(seed)
        self.next_id, self.has_backup, self.other_type = 60_000, False, pa.int16()
        self.mother.write("events", self.build_rows(np.arange(self.next_id)))

    def build_rows(self, ids):
        noise = self.rng.integers(0, 1 << 62, len(ids))
        lengths = noise % 3
        offsets = pa.array(np.append(0, lengths.cumsum()), pa.int32())
        items = pa.ListArray.from_arrays(offsets, np.repeat(noise % 500, lengths))
        return pa.table(
            {
                "id": ids,
                "level": self.rng.integers(0, 100, len(ids), np.int32),
                "noise": noise,
                "text": pa.array(noise % 1000, mask=noise % 7 == 0).cast(pa.string()),
                "items": items,
                "point": pa.StructArray.from_arrays([noise % 9, noise / 3], ["x", "y"]),
                "other": pa.array(noise % 100, self.other_type),
            }
        )

    def choose_rows(self):
        start, modulus = self.random.randrange(self.next_id), self.random.choice([53, 499, 7001])
        if self.random.random() < 0.3:
            return f"id BETWEEN {start} AND {start + self.random.choice([0, 40, 3000])}"
        return f"noise % {modulus} = {start % modulus}"

    def change_rows(self):
        mother, ids = self.mother, self.rng.choice(self.next_id + 20, 60, replace=False)
        match self.random.randrange(8):
            case 0:
                row_count = self.random.choice([1, 500])
                self.next_id += row_count
                mother.write(
                    "events",
                    self.build_rows(np.arange(-row_count, 0) + self.next_id),
                    mode="append",
                )
            case 1 | 2:
                mother.delete("events", where=self.choose_rows())
            case 3:
                mother.delete("events", keys={"id": ids})
            case 4:
                names = self.random.sample(["level", "noise", "text", "items", "point", "other"], 3)
                mother.upsert("events", self.build_rows(ids).select(["id", *names]), on="id")
            case _:
                assignments = {
                    "level": "(level + 37) % 100",
                    "noise": "noise // 3",
                    "text": "text || '1'",
                    "other": "(other + 1) % 100",
                }
                chosen = self.random.sample(sorted(assignments.items()), self.random.choice([1, 2]))
                mother.update("events", dict(chosen), where=self.choose_rows())

    def change_columns(self):
        mother, schema = self.mother, self.mother.describe("events").schema
        match self.random.randrange(4):
            case 0 if "extra" in schema.names:
                mother.drop_columns("events", ["extra"])
            case 0:
                mother.add_columns("events", [pa.field("extra", pa.int8())])
            case 1 if schema.field("other").type == pa.int16():
                mother.alter_column("events", "other", type=pa.int32())
            case 2:
                name = self.random.choice(["other", "text"])
                mother.drop_columns("events", [name])
                mother.add_columns("events", [schema.field(name)])
                value = "'1'" if name == "text" else "1"
                mother.update("events", {name: value}, where="id % 3 = 0")
            case 3:
                # The history of one name must not be taken for that of another.
                mother.alter_column("events", "level", new_name="renamed")
                mother.update("events", {"renamed": "99 - renamed"}, where=self.choose_rows())
                mother.alter_column("events", "renamed", new_name="level")

    def apply_change(self):
        choice = self.random.random()
        if choice < 0.72:
            self.change_rows()
        elif choice < 0.84:
            self.change_columns()
        elif choice < 0.88:
            wait_for_compaction(self.mother, "events")
        elif choice < 0.94 or not self.has_backup:
            self.has_backup = bool(self.mother.create_backup("events"))
        else:
            self.mother.restore_backup("events", replace=True)
        self.other_type = self.mother.describe("events").schema.field("other").type

    @contextmanager
    def inject_fault(self, probability):
        """Yield a function that crashes a node. It returns with its memory after the block."""
        cluster = self.random.choice(["mother", "lab"])
        node = self.random.choice(self.clusters.platform.list_nodes(cluster))
        yield node.kill if self.random.random() < probability else lambda: None
        node.start()


def wait_for_compaction(client, name):
    wait_until(
        lambda: all(s.is_clean or not s.row_count for s in load_version(client, name).shards)
    )


def run_history(clusters, seed, step_count, fault_probability):
    print(f"{seed=}")
    history, lab, options = History(clusters, seed), clusters.lab, SLICES[seed % len(SLICES)]
    lab.pull("mother", "events", name="slice", **options).wait(replicated=True)
    reused_row_count = 0
    for _ in range(step_count):
        with history.inject_fault(fault_probability) as crash_node:
            if is_early := history.random.random() < 0.5:
                crash_node()
            for _ in range(history.random.choice([1, 2, 5])):
                history.change_rows() if fault_probability else history.apply_change()
            if history.random.random() < 0.15:
                column = lab.describe("slice").schema.names[0]
                lab.delete("slice", where=f"{column} % 5000 = 1")
                transfer = lab.pull("mother", "events", name="slice", replace=True, **options)
            else:
                transfer = lab.refresh("slice")
            if not is_early:
                crash_node()
        reused_row_count += transfer.wait(60, replicated=True).reused_row_count

        lab.pull("mother", "events", name="fresh", **options).wait()
        assert_array_equal(lab, "slice", lab.read("fresh").read_all())
        lab.drop("fresh")
        # A slice of the slice reuses rows by the identities that the patches gave them.
        clusters.mother.pull("lab", "slice", name="chained", replace=True).wait()
        assert_array_equal(clusters.mother, "chained", lab.read("slice").read_all())
    clusters.mother.drop("events")
    lab.drop("slice")
    if history.has_backup:
        clusters.mother.delete_backups("events", keep=0)
    assert reused_row_count or "sample" in options


def test_refresh_equals_a_fresh_pull(clusters):
    for seed in range(FIRST_SEED, FIRST_SEED + SEED_COUNT):
        run_history(clusters, seed, STEP_COUNT, 0)


@pytest.mark.parametrize("seed", range(FIRST_SEED, FIRST_SEED + SEED_COUNT // 7))
def test_refresh_equals_a_fresh_pull_while_nodes_crash(clusters, seed):
    run_history(clusters, seed, 3, 1)


@pytest.mark.parametrize("where", [None, "channel < 300"])
def test_refresh_moves_only_what_changed(clusters, where):
    mother, full = clusters.mother, pull_events(clusters, columns=COLUMNS, where=where)

    def refresh_and_check(max_share):
        status = refresh_slice(clusters)
        assert status.wire_bytes <= max_share * full.wire_bytes
        assert status.reused_row_count >= (1 - max_share) * status.row_count

    mother.update("events", {"raw_signal": "0"})
    mother.add_columns("events", [pa.field("note", pa.string())])
    mother.drop_columns("events", ["is_alarm"])
    refresh_and_check(0)
    for remainder in (1, 2):
        mother.delete("events", where=f"event_id * 7919 % 499 = {remainder}")
        wait_for_compaction(mother, "events")
        refresh_and_check(0.05)
    mother.update("events", {"value": "-1", "channel": "999 - channel"}, where="event_id % 600 = 0")
    refresh_and_check(0.05)
    mother.upsert(
        "events", {"event_id": np.arange(7, 600_000, 600), "site": ["x"] * 1000}, on="event_id"
    )
    refresh_and_check(0.05)
    expected = clusters.lab.read("slice").read_all()
    clusters.get_node("lab", 1).kill(wipe=True)
    assert_array_equal(clusters.lab, "slice", expected)


def test_rows_that_were_changed_while_a_holder_was_down_stay_reusable(clusters):
    pull_events(clusters, columns=COLUMNS)
    clusters.get_node("mother", 1).kill()
    clusters.mother.delete("events", where="event_id % 499 = 1")

    status = refresh_slice(clusters)

    assert status.reused_row_count == status.row_count


def test_slice_of_a_patched_slice_reuses_its_rows(clusters):
    pull_events(clusters, columns=COLUMNS, where="channel < 300")
    clusters.mother.pull("lab", "slice", name="chained").wait()
    clusters.mother.delete("events", where="event_id % 499 = 1")
    clusters.mother.update("events", {"value": "-1", "channel": "0"}, where="event_id = 300000")
    refresh_slice(clusters)

    status = clusters.mother.refresh("chained").wait()

    assert status.reused_row_count > 0.9 * status.row_count
    assert_array_equal(clusters.mother, "chained", clusters.lab.read("slice").read_all())


def test_patches_arrive_under_a_bandwidth_cap(clusters):
    pull_events(clusters, columns=COLUMNS)
    clusters.mother.update("events", {"value": "-1"}, where="event_id % 600 = 0")

    with throttle_transfers(clusters.mother, node_mbit=1):
        status = refresh_slice(clusters)

    assert status.reused_row_count >= status.row_count - 1000


def test_evaluation_error_in_an_updated_row_fails_the_refresh(clusters):
    clusters.mother.write("events", {"x": np.arange(1000)})
    clusters.lab.pull("mother", "events", name="slice", columns={"y": "x * 4"}).wait()
    clusters.mother.update("events", {"x": str(1 << 62)}, where="x = 500")

    with pytest.raises(shardwire.TransferFailedError, match="overflow"):
        clusters.lab.refresh("slice").wait()
