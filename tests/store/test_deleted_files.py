"""Store files that another program deletes or replaces (UO13)."""

import errno
import itertools
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

from shardwire.errors import DataUnavailableError
from shardwire.store import BlockStore, directory_lock
from shardwire.system.checksum import compute_checksum

BUDGET_BYTES = 64 << 20
BLOCK = np.random.default_rng(0).integers(0, 256, 5 << 20, np.uint8)


def assert_objects_intact(store, expected_ids):
    assert store.list_object_ids() == expected_ids
    for object_id in expected_ids:
        with store.open(object_id) as stored:
            stored.verify_blocks()


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("name", ["segment", "index"])
def test_store_reports_deleted_file_and_keeps_working(tmp_path, name, is_replaced):
    def compact_index():
        store.put("intent", "temporary", [b"1"], metadata=bytes(64 << 10))
        store.free(["temporary"], "intent")

    with closing(BlockStore(tmp_path, 1 << 20)) as store:
        store.put("intent", "kept", [b"1"])
        compact_index()
        assert not store.has_deleted_files()

        (tmp_path / name).unlink()
        if is_replaced:
            (tmp_path / name).touch()
        compact_index()

        assert store.has_deleted_files()
        assert store.list_object_ids() == {"kept"}


@pytest.mark.parametrize("preallocate", [False, True])
@pytest.mark.parametrize("name", ["segment", "index", "directory"])
def test_files_are_recreated_beside_readers_and_writers(tmp_path, monkeypatch, name, preallocate):
    directory, is_finished = tmp_path / "store", threading.Event()

    def write_objects(prefix):
        for index in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            store.put("intent", f"{prefix}{index}", [BLOCK[index : index + 90_001 * (index % 7)]])
            for object_id in store.filter_present(["kept", f"{prefix}{index - 20}"]):
                with store.open(object_id) as stored:
                    stored.verify_blocks()
            store.free([f"{prefix}{index - 20}"], "intent")

    with closing(BlockStore(directory, BUDGET_BYTES, preallocate)) as store:
        store.put("intent", "kept", [BLOCK])
        with ThreadPoolExecutor(2) as pool:
            results = pool.map(write_objects, "ab")
            try:
                for _ in range(10):
                    shutil.rmtree(directory) if name == "directory" else (directory / name).unlink()
                    store.recreate_files()
                    assert not store.has_deleted_files()
            finally:
                is_finished.set()
        assert list(results) == [None, None]
        monkeypatch.setattr(directory_lock, "LOCK_TIMEOUT_SECONDS", 0)
        with pytest.raises(DataUnavailableError, match="in use"):
            BlockStore(directory, BUDGET_BYTES)

    with closing(BlockStore(directory, BUDGET_BYTES)) as reopened:
        assert reopened.incarnation == store.incarnation
        assert_objects_intact(reopened, store.list_object_ids())


def test_recreation_waits_for_unsealed_allocation(tmp_path):
    with closing(BlockStore(tmp_path, BUDGET_BYTES)) as store, ThreadPoolExecutor(1) as pool:
        with store.allocate("intent", [len(BLOCK)]) as allocation:
            (tmp_path / "segment").unlink()
            recreation = pool.submit(store.recreate_files)
            with pytest.raises(TimeoutError):
                recreation.result(timeout=0.2)
            store.put("intent", "concurrent", [BLOCK])
            assert store.has_deleted_files()
            allocation.blocks[0][:] = BLOCK
            store.seal(allocation, "delayed", [compute_checksum(BLOCK)])
        recreation.result()

    with closing(BlockStore(tmp_path, BUDGET_BYTES)) as reopened:
        assert_objects_intact(reopened, {"concurrent", "delayed"})


@pytest.mark.parametrize("is_resumed", [False, True])
def test_interrupted_recreation_resumes_or_leaves_empty_store(tmp_path, monkeypatch, is_resumed):
    def write_until_full(descriptor, data, offset, pwrite=os.pwrite):
        if offset == 0:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        return pwrite(descriptor, data[:100_000], offset)

    with closing(BlockStore(tmp_path, BUDGET_BYTES)) as store:
        store.put("intent", "first", [BLOCK])
        (tmp_path / "segment").unlink()
        with monkeypatch.context() as patch:
            patch.setattr(os, "pwrite", write_until_full)
            with pytest.raises(OSError, match="No space"):
                store.recreate_files()
        store.put("intent", "second", [BLOCK])
        assert store.has_deleted_files()
        assert_objects_intact(store, {"first", "second"})
        if is_resumed:
            store.recreate_files()

    with closing(BlockStore(tmp_path, BUDGET_BYTES)) as reopened:
        assert (reopened.incarnation == store.incarnation) == is_resumed
        assert_objects_intact(reopened, {"first", "second"} if is_resumed else set())
