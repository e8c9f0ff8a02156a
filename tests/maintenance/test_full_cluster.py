"""A full cluster deletes rows, and compaction returns their memory."""

import time
from contextlib import ExitStack, contextmanager
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

import shardwire
from shardwire.maintenance.compaction.policy import get_run_priority
from shardwire.model.metadata import Extent
from shardwire.store.budget import compute_headroom
from tests.arrays.helpers import get_used_bytes, read_table
from tests.maintenance.test_compaction import load_version
from tests.polling import wait_until
from tests.support.platforms import is_repaired

MIB = 1 << 20


@contextmanager
def start_full_cluster(budget_bytes, used_share, data_type):
    """Provide a client, and the values of the array `samples`, of which each node has a copy."""
    data = np.random.default_rng(0).bytes(int(used_share * budget_bytes) & -8)
    values = np.frombuffer(data, data_type)
    with shardwire.LocalPlatform(
        {"lab": 2}, node_memory_bytes=budget_bytes, core_count=2
    ) as platform:
        client = platform.connect("lab")
        client.write("samples", {"value": values})
        used_bytes = max(node.used_bytes for node in client.get_status().nodes)
        assert 0.95 < used_bytes / budget_bytes < 31 / 32
        yield client, values


def read_values(client):
    return read_table(client, "samples")["value"].to_numpy()


@pytest.mark.parametrize("data_type", [np.int16, np.int8])
def test_full_cluster_deletes_scattered_rows(data_type):
    with start_full_cluster(32 * MIB, 0.955, data_type) as (client, values):
        assert client.delete("samples", where="value < 0") == np.count_nonzero(values < 0)

        assert np.array_equal(read_values(client), values[values >= 0])


def test_full_cluster_drops_a_column_that_a_deletion_filter_reads():
    values = np.random.default_rng(0).integers(-(2**31), 2**31, (2, 4_000_000), np.int32)
    preload = ["tests.maintenance.suspended_compaction"]
    with shardwire.LocalPlatform({"lab": 1}, node_memory_bytes=32 * MIB, preload=preload) as lab:
        client = lab.connect("lab")
        client.write("samples", {"value": values[0], "other": values[1]})
        client.delete("samples", where="other < 0")

        client.drop_columns("samples", ["other"])

        assert np.array_equal(read_values(client), values[0][values[1] >= 0])


def test_full_cluster_deletes_narrow_rows_by_key():
    keys = np.random.default_rng(1).permutation(1 << 16)[: 1 << 15].astype(np.int16)
    with start_full_cluster(32 * MIB, 0.955, np.int16) as (client, values):
        initial_bytes, is_deleted = get_used_bytes(client), np.isin(values, keys)

        assert client.delete("samples", keys={"value": keys}) == is_deleted.sum()

        assert np.array_equal(read_values(client), values[~is_deleted])
        wait_until(lambda: get_used_bytes(client) < initial_bytes)


@pytest.mark.parametrize(("budget_bytes", "divisor"), [(256 * MIB, 8), (64 * MIB, 10)])
def test_memory_returns_after_delete_on_full_cluster(budget_bytes, divisor):
    with start_full_cluster(budget_bytes, 0.965, np.int64) as (client, values):
        initial_bytes, is_deleted = get_used_bytes(client), values % divisor == 0

        assert client.delete("samples", where=f"value % {divisor} = 0") == is_deleted.sum()

        wait_until(lambda: get_used_bytes(client) < initial_bytes, 120)
        assert np.array_equal(read_values(client), values[~is_deleted])


def test_memory_returns_after_delete_of_wide_rows():
    """LM7: a sixteenth of a shard would exceed the headroom."""
    values = np.random.default_rng(0).integers(-(2**63), 2**63, (4, int(0.955 * 48 * MIB / 32)))
    with shardwire.LocalPlatform({"lab": 1}, node_memory_bytes=48 * MIB, core_count=2) as platform:
        client = platform.connect("lab")
        client.write("samples", dict(zip(["value", "b", "c", "d"], values, strict=True)))
        initial_bytes = get_used_bytes(client)

        client.delete("samples", where="value % 8 = 0")

        wait_until(lambda: get_used_bytes(client) < initial_bytes)
        assert np.array_equal(read_values(client), values[0][values[0] % 8 != 0])


def test_round_that_lacks_memory_starts_with_the_smallest_result():
    large, small = (Extent("id", 7 * n, 56 * n, 64 * n, (0,), b"", (), n) for n in (9000, 1000))
    runs = [(replace(small, deleted_count=0),) * 2, (large,), (small,)]

    assert sorted(runs, key=partial(get_run_priority, True)) == runs[::-1]
    assert min(runs, key=partial(get_run_priority, False)) == (large,)


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="LM7: the budget does not limit a pull's extents"
)
def test_headroom_has_room_for_a_pulled_extent():
    values = np.random.default_rng(0).integers(-(2**63), 2**63, (8, 1_600_000))
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, node_memory_bytes=256 * MIB) as platform:
        platform.connect("mother").write("samples", dict(zip("abcdefgh", values, strict=True)))
        client = platform.connect("lab")

        client.pull("mother", "samples", sort_by=["a"]).wait()

        [shard] = load_version(client, "samples").shards
        assert shard.stored_bytes / shard.extent_count < compute_headroom(256 * MIB)


def test_memory_returns_on_full_cluster_beside_short_reads():
    with start_full_cluster(256 * MIB, 0.965, np.int64) as (client, values):
        initial_bytes, readers = get_used_bytes(client), [client.read("samples", limit=10)]

        assert client.delete("samples", where="value % 4 <> 0") == np.count_nonzero(values % 4)

        deadline = time.monotonic() + 90
        while (used_bytes := get_used_bytes(client)) > 0.9 * initial_bytes:
            assert time.monotonic() < deadline, f"{used_bytes=:,} of {initial_bytes=:,} after 90 s"
            readers.append(client.read("samples", limit=10))
            if len(readers) > 2:
                readers.pop(0).close()
            time.sleep(1)
        for reader in readers:
            reader.close()
        assert np.array_equal(read_values(client), values[values % 4 == 0])


def test_upsert_beside_large_value_copies_only_changed_column():
    generator = np.random.default_rng(0)
    payloads = [generator.bytes(20) for _ in range(1000)]
    payloads[500] = generator.bytes(100 * MIB)
    with shardwire.LocalPlatform({"lab": 1}, node_memory_bytes=160 * MIB, core_count=2) as platform:
        client = platform.connect("lab")
        columns = {"id": range(1000), "label": [0] * 1000, "note": [""] * 1000}
        client.write("files", {**columns, "payload": payloads})

        assert client.upsert("files", {"id": [499], "label": [1]}, on="id").updated_row_count == 1
        assert client.update("files", {"note": "'longer'"}, where="id = 498") == 1

        table = read_table(client, "files")
        assert table["label"].to_pylist() == [0] * 499 + [1] + [0] * 500
        assert table["note"].to_pylist() == [""] * 498 + ["longer"] + [""] * 501
        assert table["payload"].to_pylist() == payloads


def test_compaction_beside_a_long_pin_leaves_memory_to_writers():
    values = np.frombuffer(np.random.default_rng(0).bytes(int(0.91 * 256 * MIB) & -8), np.int64)
    with shardwire.LocalPlatform({"lab": 2}, node_memory_bytes=256 * MIB, core_count=2) as platform:
        client = platform.connect("lab")
        client.write("samples", {"value": values})
        with client.pin_version("samples"):
            client.delete("samples", where="value % 7 = 0")
            time.sleep(30)

            client.write("small", {"value": values[:1000]})

        assert client.describe("small").row_count == 1000


def test_rebooted_node_regains_its_copies_after_deletes_beside_pins():
    generator, names = np.random.default_rng(0), [f"samples_{index}" for index in range(24)]
    with (
        shardwire.LocalPlatform({"lab": 2}, node_memory_bytes=128 * MIB, core_count=2) as platform,
        ExitStack() as pins,
    ):
        client = platform.connect("lab")
        for name in names:
            data = generator.bytes(int(0.9 * 128 * MIB / len(names)) & -8)
            client.write(name, {"value": np.frombuffer(data, np.int64)})
            pins.enter_context(client.pin_version(name))
        for name in names:
            client.delete(name, where="value % 7 = 0")
        time.sleep(10)

        for index in (1, 0):
            platform.get_node("lab", index).kill(wipe=True)
            platform.get_node("lab", index).start()
            wait_until(lambda: is_repaired(client), interval=0.5)

        assert client.get_status().lost_row_count == 0


def test_reboots_lose_no_rows_when_a_long_pin_follows_short_pins():
    generator, names = np.random.default_rng(0), [f"samples_{index}" for index in range(6)]

    def open_pins():
        pins = all_pins.enter_context(ExitStack())
        for name in names:
            pins.enter_context(client.pin_version(name))
        return pins

    with (
        shardwire.LocalPlatform({"lab": 2}, node_memory_bytes=256 * MIB, core_count=2) as platform,
        ExitStack() as all_pins,
    ):
        client = platform.connect("lab")
        for name in names:
            data = generator.bytes(int(0.955 * 256 * MIB / len(names)) & -8)
            client.write(name, {"value": np.frombuffer(data, np.int64)})
        short_pins = [open_pins()]
        for name in names:
            client.delete(name, where="value % 16 = 0")
        for second in range(45):
            short_pins.append(open_pins())
            if len(short_pins) > 2:
                short_pins.pop(0).close()
            time.sleep(1)
            used_bytes = max(node.used_bytes for node in client.get_status().nodes)
            if second > 15 and used_bytes > 0.985 * 256 * MIB:
                break
        open_pins()
        time.sleep(10)

        for index in (1, 0):
            platform.get_node("lab", index).kill(wipe=True)
            platform.get_node("lab", index).start()
            wait_until(lambda: is_repaired(client), interval=0.5)

        assert client.get_status().lost_row_count == 0
