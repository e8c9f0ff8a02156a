from contextlib import closing

import numpy as np

from shardwire.backup.base_index import BaseIndex
from shardwire.backup.objects import _compute_checksums
from shardwire.store import BlockStore

BLOCK_BYTES = 1 << 20


def test_object_shares_the_successor_of_a_base_that_was_freed_after_indexing(tmp_path):
    *blocks, replacement = (np.full(BLOCK_BYTES, value, np.uint8) for value in range(5))
    with closing(BlockStore(tmp_path / "store", 64 << 20)) as store:
        store.put("write", "retired", blocks)
        store.derive("update", "current", "retired", {0: replacement})
        index = BaseIndex(store)
        index.update_index("attempt")
        store.free(["retired"], "write")

        assert index.try_derive_object(
            "restore", "restored", _compute_checksums(blocks), lambda: blocks
        )

        assert store.get_usage().used_bytes < 5.1 * BLOCK_BYTES
        with store.open("restored") as restored:
            assert all(np.array_equal(restored.get_block(i), blocks[i]) for i in range(4))
