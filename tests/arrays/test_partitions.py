"""Row ranges for computing beside the rows, and the source of a pulled array."""

from datetime import UTC, datetime

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

import shardwire
from shardwire.client import partitions
from shardwire.model.metadata import get_original_id
from tests.arrays.helpers import wait_until_collected
from tests.polling import wait_until

TABLE = pa.table({"id": np.arange(3_000_000), "x": np.random.default_rng(0).random(3_000_000)})


@pytest.mark.parametrize("target_bytes", [300_000, 4_000_000, 10**9])
def test_partitions_tile_the_version_with_about_the_target_size(mother, array_name, target_bytes):
    mother.write(array_name, TABLE)
    with mother.pin_version(array_name) as pinned:
        mother.delete(array_name, where="id < 10")
        parts = mother.list_partitions(
            array_name, version=pinned.version, target_bytes=target_bytes
        )

    assert [0, *(each.rows.stop for each in parts)] == [*(p.rows.start for p in parts), len(TABLE)]
    expected_bytes = min(target_bytes, TABLE.nbytes / 5)
    assert all(expected_bytes / 2 < 16 * len(each.rows) < 1.5 * expected_bytes for each in parts)
    assert mother.list_partitions(array_name)[-1].rows.stop == len(TABLE) - 10
    mother.drop(array_name)


def test_empty_array_has_no_partitions_and_a_tiny_target_is_refused(mother, array_name):
    mother.write(array_name, TABLE[:0])
    assert mother.list_partitions(array_name) == []
    with pytest.raises(shardwire.InvalidRequestError, match="target_bytes"):
        mother.list_partitions(array_name, target_bytes=0)


def test_first_node_stores_its_partitions_after_a_refresh_and_rebalancing():
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab", timeout=5)
        mother.write("events", TABLE)
        start_time = datetime.now(UTC)
        lab.pull("mother", "events", where="id < 2500000", replicas=1).wait(replicated=True)
        lab.refresh("events", where="id >= 500000").wait(replicated=True)
        source = lab.describe("events").source
        assert (source.cluster, source.array, source.where) == ("mother", "events", "id >= 500000")
        assert source.version == mother.describe("events").version
        assert start_time <= source.pulled_at <= datetime.now(UTC)
        assert mother.describe("events").source is None
        host = platform.add_node("lab").config.host

        def list_moved_partitions():
            return [each for each in lab.list_partitions("events") if each.hosts == [host]]

        wait_until(list_moved_partitions)
        partitions = list_moved_partitions()
        for partition in partitions:
            rows = lab.read("events", rows=partition.rows).read_all()
            assert rows.equals(TABLE[500_000:].slice(partition.rows.start, len(partition.rows)))
        platform.get_node("lab", 2).kill()
        with pytest.raises(shardwire.DataUnavailableError):
            lab.read("events", rows=partitions[0].rows[:1]).read_all()


def test_listing_starts_again_if_its_version_is_freed(mother, array_name, monkeypatch):
    mother.write_shards(array_name, [{"id": [1]}, *[{"id": pa.array([], pa.int64())}] * 4])
    version, list_pieces = mother.describe(array_name).version, partitions.list_pieces

    def replace_array_and_fail(client, addresses, ticket, shard, **options):
        if not shard.shard.row_count:
            return ()
        monkeypatch.setattr(partitions, "list_pieces", list_pieces)
        mother.write(array_name, {"id": range(10)}, mode="replace")
        wait_until_collected(mother, array_name, version)
        raise shardwire.DataUnavailableError("node 0 has no intact copy")

    monkeypatch.setattr(partitions, "list_pieces", replace_array_and_fail)

    assert mother.list_partitions(array_name)[-1].rows.stop == 10


def test_listing_starts_again_if_compaction_has_replaced_its_record(
    mother, array_name, monkeypatch
):
    mother.write(array_name, {"id": range(10)})
    call, divide_plan = mother._session.control.call, partitions._divide_plan

    def open_earlier_record(endpoint, request):
        monkeypatch.setattr(mother._session.control, "call", call)
        plan = call(endpoint, request)
        return replace(plan, version_id=f"{get_original_id(plan.version_id)}+{'0' * 32}")

    def fail_once(*arguments):
        monkeypatch.setattr(partitions, "_divide_plan", divide_plan)
        raise shardwire.DataUnavailableError("node 0 has no intact copy")

    monkeypatch.setattr(mother._session.control, "call", open_earlier_record)
    monkeypatch.setattr(partitions, "_divide_plan", fail_once)

    assert mother.list_partitions(array_name)[-1].rows.stop == 10
