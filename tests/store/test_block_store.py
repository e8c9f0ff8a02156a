import os
import random
import stat
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

from shardwire.encoding.tables import (
    BlockTable,
    build_entries,
    list_blocks,
    verify_blocks,
    write_checksums,
)
from shardwire.errors import (
    CorruptDataError,
    DataUnavailableError,
    InsufficientMemoryError,
    StaleEpochError,
    VersionMismatchError,
)
from shardwire.store import BlockStore, Usage, arena, directory_lock

MIB = 1 << 20
BUDGET_BYTES = 256 * MIB


def generate_blocks(seed, sizes):
    generator = np.random.default_rng(seed)
    return [generator.integers(0, 256, size, dtype=np.uint8) for size in sizes]


def assert_object_equals(store, object_id, expected_blocks):
    with store.open(object_id) as stored:
        assert stored.block_count == len(expected_blocks)
        for index, expected in enumerate(expected_blocks):
            assert np.array_equal(stored.get_block(index), expected)


def open_store(directory):
    return closing(BlockStore(directory, BUDGET_BYTES))


def get_resident_bytes(directory):
    return sum(path.stat().st_blocks * 512 for path in directory.iterdir())


def wait_for_resident_bytes(directory, max_bytes):
    deadline = time.monotonic() + 30
    while get_resident_bytes(directory) > max_bytes and time.monotonic() < deadline:
        time.sleep(0.01)
    assert get_resident_bytes(directory) <= max_bytes


def invert_byte(path, offset):
    with path.open("r+b") as file:
        value = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([value ^ 0xFF]), offset)


@pytest.fixture
def store(store_directory, monkeypatch):
    monkeypatch.setattr(arena, "TRIM_INTERVAL_SECONDS", 0.01)
    with open_store(store_directory) as store:
        yield store


def test_shared_copy_fetches_only_the_blocks_that_no_intact_relative_has(tmp_path):
    first, second, third = (np.full(100_000, value, np.uint8) for value in range(3))
    source, target = BlockStore(tmp_path / "source", 1 << 20), BlockStore(tmp_path / "b", 1 << 20)
    source.put("writer", "base", [first, second])
    source.derive("writer", "update", "base", {1: third})
    source.put("writer", "unrelated", [first])
    (sharing,) = source.describe_sharing(["update", "unrelated", "absent"]).values()

    assert not target.put_shared("repair", "update", sharing, dict)
    target.put("repair", "base", [first, second])
    with pytest.raises(CorruptDataError):
        target.put_shared("repair", "update", sharing, lambda indices: {1: second})
    assert target.put_shared(
        "repair", "update", sharing, lambda indices: dict.fromkeys(indices, third)
    )
    assert target.get_usage().used_bytes < 310_000
    target.free(["base"], "repair")
    with target.open("update") as stored:
        assert np.array_equal([stored.get_block(0), stored.get_block(1)], [first, third])
        target._segment.memory[stored.get_table().entries[0, 0, 0]] ^= 1

    assert not target.put_shared("repair", "base", source.describe_sharing(["base"])["base"], dict)
    assert target.list_corrupt_ids() == {"update"}
    for store in (source, target):
        store.close()


def test_objects_and_incarnation_survive_reattaching(store_directory):
    blocks = generate_blocks(0, [0, 1, 5000, 3 * MIB])
    with open_store(store_directory) as store:
        store.put("intent", "kept", blocks, b"metadata")
        store.put("intent", "freed", blocks)
        store.put("other", "empty", [])
        store.free(["freed"], "intent")
        expected = (store.incarnation, store.get_usage())

    with open_store(store_directory) as store:
        assert (store.incarnation, store.get_usage()) == expected
        assert store.list_object_ids() == {"kept", "empty"}
        assert_object_equals(store, "kept", blocks)
        (info,) = store.list_objects("intent")
        assert (info.id, info.metadata, info.stored_bytes) == ("kept", b"metadata", 3 * MIB + 5001)


def test_files_are_private_and_an_empty_store_is_small(store, store_directory):
    assert {stat.S_IMODE(path.stat().st_mode) for path in store_directory.iterdir()} == {0o600}
    assert get_resident_bytes(store_directory) <= os.sysconf("SC_PAGE_SIZE")


def test_second_store_cannot_attach(store, store_directory, monkeypatch):
    monkeypatch.setattr(directory_lock, "LOCK_TIMEOUT_SECONDS", 0)
    with pytest.raises(DataUnavailableError, match="in use by another process"):
        BlockStore(store_directory, BUDGET_BYTES)


def test_reservation_is_all_or_nothing_and_excludes_other_intents(store):
    store.reserve("first", 255 * MIB)
    with pytest.raises(InsufficientMemoryError, match=f"available_bytes={MIB}"):
        store.reserve("second", 2 * MIB)
    with pytest.raises(InsufficientMemoryError):
        store.put("second", "object", generate_blocks(0, [2 * MIB]))
    store.put("first", "object", generate_blocks(0, [2 * MIB]))
    assert store.get_usage() == Usage(2 * MIB, 253 * MIB, BUDGET_BYTES)


def test_unsealed_allocation_restores_only_an_unreleased_reservation(store):
    store.reserve("intent", 3 * MIB)
    with store.allocate("intent", [4 * MIB]):
        assert store.get_usage() == Usage(4 * MIB, 0, BUDGET_BYTES)
    assert store.get_usage() == Usage(0, 3 * MIB, BUDGET_BYTES)
    with store.allocate("intent", [MIB]):
        store.release_reservation("intent")
    assert store.get_usage() == Usage(0, 0, BUDGET_BYTES)


def test_first_seal_wins_and_the_old_intent_cannot_free(store):
    first_blocks = generate_blocks(0, [MIB])
    store.put("old", "object", first_blocks)
    store.put("new", "object", generate_blocks(1, [MIB]))
    store.free(["object"], "old")
    assert_object_equals(store, "object", first_blocks)
    assert store.get_usage().used_bytes == MIB


def test_memory_of_an_open_object_is_not_reused(store):
    blocks = generate_blocks(0, [MIB])
    store.put("intent", "object", blocks)
    with store.open("object") as stored:
        store.free(["object"], "intent")
        store.put("intent", "other", generate_blocks(1, [MIB]))
        assert np.array_equal(stored.get_block(0), blocks[0])
        assert store.get_usage().used_bytes == 2 * MIB
    assert store.get_usage().used_bytes == MIB


def test_derived_object_shares_blocks_across_reattaching(store_directory):
    first, second, replacement = generate_blocks(0, [MIB, 2 * MIB, 4 * MIB])
    with open_store(store_directory) as store:
        store.put("intent", "base", [first, second])
        store.derive("intent", "derived", "base", {1: replacement})
    with open_store(store_directory) as store:
        assert store.get_usage().used_bytes == 7 * MIB
        store.free(["base"], "intent")
        assert store.get_usage().used_bytes == 5 * MIB
        assert_object_equals(store, "derived", [first, replacement])


def test_discarded_block_is_freed_and_reported(store):
    blocks = generate_blocks(0, [MIB, 2 * MIB])
    store.put("intent", "object", blocks)
    store.retain_blocks("object", {1}, ["a > 1"])
    assert store.get_usage().used_bytes == 2 * MIB
    with store.open("object") as stored:
        assert np.array_equal(stored.get_block(1), blocks[1])
        assert stored.is_excluded_by("a > 1")
        assert not stored.is_excluded_by("a > 2")
        with pytest.raises(DataUnavailableError, match="no pin needs it"):
            stored.get_block(0)
    store.put("intent", "object", blocks)
    assert_object_equals(store, "object", blocks)


def test_corrupt_block_is_detected_and_replaceable(store_directory):
    blocks = generate_blocks(0, [MIB, MIB])
    with open_store(store_directory) as store:
        store.put("intent", "object", blocks)
    invert_byte(store_directory / "segment", 100)

    with open_store(store_directory) as store:
        with store.open("object") as stored:
            with pytest.raises(CorruptDataError, match="block 0 of object object"):
                stored.get_block(0)
            assert np.array_equal(stored.get_block(1), blocks[1])
        assert not store.contains("object")
        assert store.list_corrupt_ids() == {"object"}
        store.put("repair", "object", blocks)
        assert_object_equals(store, "object", blocks)
        assert (store.get_usage().used_bytes, store.list_corrupt_ids()) == (2 * MIB, set())


def test_table_has_the_requested_blocks_and_marks_a_corrupt_extent(store_directory):
    extents = {name: generate_blocks(seed, [800, 160, 240]) for seed, name in enumerate("ab")}
    with open_store(store_directory) as store:
        for name, blocks in extents.items():
            store.put("intent", name, blocks)
        with store.open_table(["b", "a"], [2, 0]) as table:
            verify_blocks(table)
            assert np.array_equal(list_blocks(table, 0)[0], extents["b"][2])
        with pytest.raises(DataUnavailableError, match="object c"), store.open_table("ac", [0]):
            pass

        invert_byte(store_directory / "segment", 100)
        with pytest.raises(CorruptDataError), store.open_table(["b", "a"], [0]) as table:
            verify_blocks(table)
        assert store.list_corrupt_ids() == {"a"}


def test_closed_intent_holds_and_accepts_nothing(store_directory):
    with open_store(store_directory) as store:
        store.put("intent", "object", generate_blocks(0, [MIB]))
        with store.allocate("intent", [MIB]) as allocation:
            store.reserve("intent", 3 * MIB, includes_held=True)
            assert store.get_held_bytes("intent") == 2 * MIB
            assert store.get_usage().reserved_bytes == MIB
            store.close_intent("intent")
            with pytest.raises(StaleEpochError):
                store.seal(allocation, "late", [0])
        assert store.get_usage() == Usage(0, 0, BUDGET_BYTES)
        assert store.get_held_bytes("intent") == 0


@pytest.mark.parametrize("lost_id", ["first", "middle", "last"])
def test_corrupt_index_record_loses_one_object_and_the_incarnation(store_directory, lost_id):
    object_ids = ["first", "middle", "last"]
    with open_store(store_directory) as store:
        for object_id in object_ids:
            store.put("intent", object_id, generate_blocks(0, [100]))
        old_incarnation = store.incarnation
    index_path = store_directory / "index"
    invert_byte(index_path, index_path.read_bytes().index(lost_id.encode()))

    with open_store(store_directory) as store:
        assert store.list_object_ids() == set(object_ids) - {lost_id}
        new_incarnation = store.incarnation
    with open_store(store_directory) as store:
        assert old_incarnation != new_incarnation == store.incarnation


def test_incomplete_last_record_of_any_length_is_discarded(store_directory):
    index_path = store_directory / "index"
    with open_store(store_directory) as store:
        store.put("intent", "complete", generate_blocks(0, [100]))
        expected = (store.incarnation, store.get_usage(), {"complete"})
        complete_size = index_path.stat().st_size
        store.put("intent", "incomplete", generate_blocks(1, [100]))
    data = index_path.read_bytes()

    for size in range(complete_size, len(data)):
        index_path.write_bytes(data[:size])
        with open_store(store_directory) as store:
            assert (store.incarnation, store.get_usage(), store.list_object_ids()) == expected


@pytest.mark.parametrize("file_name", ["segment", "index"])
def test_lost_file_gives_an_empty_store_with_a_new_incarnation(store_directory, file_name):
    with open_store(store_directory) as store:
        store.put("intent", "object", generate_blocks(0, [MIB]))
        old_incarnation = store.incarnation
    (store_directory / file_name).unlink()
    with open_store(store_directory) as store:
        assert store.incarnation != old_incarnation
        assert (store.list_objects(), store.get_usage().used_bytes) == ([], 0)


def test_unknown_index_format_is_refused(store_directory):
    BlockStore(store_directory, BUDGET_BYTES).close()
    invert_byte(store_directory / "index", 8)
    with pytest.raises(VersionMismatchError, match="format version 254"):
        BlockStore(store_directory, BUDGET_BYTES)


def test_index_is_compacted(store_directory):
    blocks = generate_blocks(0, [100])
    with open_store(store_directory) as store:
        store.put("intent", "kept", blocks)
        for index in range(2000):
            store.put("intent", str(index), blocks)
            store.free([str(index)], "intent")
    assert (store_directory / "index").stat().st_size < 40_000
    with open_store(store_directory) as store:
        assert store.list_object_ids() == {"kept"}


def test_small_object_does_not_keep_a_huge_page(store, store_directory):
    store.put("intent", "large", generate_blocks(0, [3 * MIB]))
    store.put("intent", "small", generate_blocks(1, [100]))
    store.free(["large"], "intent")
    wait_for_resident_bytes(store_directory, MIB // 4)
    assert_object_equals(store, "small", generate_blocks(1, [100]))


def test_concurrent_operations_keep_contents_and_return_all_memory(store, store_directory):
    def run_operations(seed):
        generator, expected = random.Random(seed), {}
        for step in range(150):
            object_id = f"{seed}-{step}"
            sizes = [int(2 ** generator.uniform(0, 20)) for _ in range(3)]
            blocks = generate_blocks([seed, step], sizes)
            if expected and generator.random() < 0.4:
                base_id, index = generator.choice(list(expected)), generator.randrange(3)
                store.derive("intent", object_id, base_id, {index: blocks[index]})
                blocks = [blocks[i] if i == index else expected[base_id][i] for i in range(3)]
            else:
                store.put("intent", object_id, blocks)
            expected[object_id] = blocks
            while len(expected) > (8 if step < 149 else 0):
                freed_id = generator.choice(list(expected))
                assert_object_equals(store, freed_id, expected.pop(freed_id))
                store.free([freed_id], "intent")

    baseline_bytes = get_resident_bytes(store_directory)
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(run_operations, range(4)))
    assert store.get_usage() == Usage(0, 0, BUDGET_BYTES)
    wait_for_resident_bytes(store_directory, baseline_bytes)


@pytest.fixture
def small_tmpfs(tmp_path):
    command = ["mount", "-t", "tmpfs", "-o", "size=16m", "tmpfs", tmp_path]
    if subprocess.run(command, capture_output=True).returncode:
        pytest.skip("mounting a tmpfs requires root")
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)


def test_full_tmpfs_raises_an_error_and_still_allows_freeing(small_tmpfs):
    blocks = generate_blocks(0, [3 * MIB])
    with open_store(small_tmpfs / "store") as store:
        with pytest.raises(InsufficientMemoryError, match="shared memory is full"):
            store.reserve("intent", 17 * MIB)
        store.reserve("intent", 8 * MIB)
        store.put("intent", "first", blocks)
        with pytest.raises(OSError, match="No space"):
            (small_tmpfs / "filler").write_bytes(bytes(16 * MIB))

        with pytest.raises(InsufficientMemoryError, match="shared memory is full"):
            store.put("intent", "second", blocks)
        with pytest.raises(InsufficientMemoryError, match="shared memory is full"):
            store.put("intent", "second", [], metadata=bytes(2 * MIB))
        assert store.get_usage() == Usage(3 * MIB, 5 * MIB, BUDGET_BYTES)

        store.free(["first"], "intent")
        store.put("intent", "second", blocks)
        assert_object_equals(store, "second", blocks)


def test_preallocation_keeps_contents_and_retains_the_budget_until_close(
    store_directory, monkeypatch
):
    monkeypatch.setattr(arena, "TRIM_INTERVAL_SECONDS", 0.01)
    budget_bytes, blocks = 64 * MIB, generate_blocks(0, [3 * MIB, 100])
    with closing(BlockStore(store_directory, budget_bytes)) as store:
        store.put("intent", "old", blocks)
    with closing(BlockStore(store_directory, budget_bytes, preallocate=True)) as store:
        store.put("intent", "new", blocks)
        while get_resident_bytes(store_directory) < budget_bytes:
            time.sleep(0.01)
        for object_id in ("old", "new"):
            assert_object_equals(store, object_id, blocks)
        store.free(["old", "new"], "intent")
        time.sleep(10 * arena.TRIM_INTERVAL_SECONDS)
        assert store.get_usage() == Usage(0, 0, budget_bytes)
        assert budget_bytes <= get_resident_bytes(store_directory) < budget_bytes + MIB
    assert get_resident_bytes(store_directory) < MIB


def test_verified_block_is_unaffected_by_later_corruption(store_directory):
    [expected] = generate_blocks(0, [MIB])
    with open_store(store_directory) as store:
        store.put("intent", "object", [expected])
        with store.open("object") as stored:
            block = stored.get_block(0)
            invert_byte(store_directory / "segment", 100)
            assert np.array_equal(block, expected)


def test_unsealed_parts_of_an_allocation_return_to_the_reservation(tmp_path):
    [content] = generate_blocks(0, [5000])
    with open_store(tmp_path) as store:
        store.reserve("intent", 2 * MIB)
        with store.allocate("intent", [MIB]) as region:
            for index in range(3):
                table = BlockTable(region.table.memory[:5000], build_entries(np.array([[5000]])))
                table.memory[:] = content
                write_checksums(table)
                part = region.split_off(table)
                if index != 1:
                    store.seal_extents(part, {f"extent{index}": b""})
            with pytest.raises(ValueError, match="is not the start"):
                region.split_off(table)

        assert store.get_usage() == Usage(16384, 2 * MIB - 16384, BUDGET_BYTES)
        assert store.get_held_bytes("intent") == 16384
        store.put("other", "filler", generate_blocks(1, [MIB - 32768, 8192]))
        for object_id in ("extent0", "extent2"):
            assert_object_equals(store, object_id, [content])
