"""Store files that another program deletes or replaces (UO13)."""

from contextlib import closing

import pytest

from shardwire.store import BlockStore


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
