"""PU3: a biased sample of the keys prevents every merge, so a small grouping is refused."""

import numpy as np
import pyarrow as pa
import pytest

import shardwire

ROW_COUNT, GROUP_COUNT = 24_000_000, 100_000


@pytest.mark.parametrize("has_null_key", [True, False], ids=["trigger", "control"])
def test_grouping_with_one_large_value_fits(has_null_key):
    is_large = np.arange(ROW_COUNT) == 5
    keys = np.random.default_rng(0).integers(0, GROUP_COUNT, ROW_COUNT)
    texts = pa.array(["ok", "z" * 300_000]).take(pa.array(is_large.astype(np.int8)))
    with shardwire.LocalPlatform({"lab": 1}, node_memory_bytes=256 << 20) as platform:
        lab = platform.connect("lab")
        lab.write("events", {"key": pa.array(keys, mask=is_large & has_null_key), "text": texts})

        result = lab.query("SELECT key, count(*), max(text) FROM events GROUP BY key")

        assert result.num_rows == GROUP_COUNT + has_null_key
