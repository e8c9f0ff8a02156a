"""Blocks that pass from one object to the next are still verified."""

from contextlib import closing

import numpy as np
import pytest

from shardwire.errors import CorruptDataError
from shardwire.store import BlockStore

BLOCK = np.ones(4096, np.uint8)


@pytest.fixture
def store(store_directory):
    with closing(BlockStore(store_directory, 16 << 20)) as store:
        store.put("write", "base", [BLOCK, BLOCK])
        yield store


def test_derive_refuses_and_marks_a_corrupt_base(store, store_directory):
    with store.open("base") as base, (store_directory / "segment").open("r+b") as segment:
        segment.seek(int(base.get_table().entries[0, 0, 0]))
        segment.write(b"\0")

    with pytest.raises(CorruptDataError, match="block 0 of object base"):
        store.derive("update", "derived", "base", {1: BLOCK})

    assert store.list_corrupt_ids() == store.list_object_ids() == {"base"}


def test_iteration_reaches_the_successors_of_a_freed_object(store):
    object_ids = store.iterate_object_ids()
    store.derive("update", "derived", "base", {1: BLOCK})
    store.link_objects("refresh", {"base": ("link", b"")})
    store.free(["base"], "write")

    assert sorted(object_ids) == ["derived", "link"]
