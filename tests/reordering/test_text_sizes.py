"""The stored size of single rows, from which a sample estimates the size of each bucket."""

import numpy as np
import pyarrow as pa
import pytest

from shardwire.encoding import build_table, encode_batch
from shardwire.encoding.summaries import add_text_sizes
from shardwire.transfer.shuffle.sampling import estimate_size_factors


@pytest.mark.parametrize("null_share", [0, 0.3, 1])
@pytest.mark.parametrize("empty_share", [0, 0.8])
def test_unique_strings_store_their_length(null_share, empty_share):
    random = np.random.default_rng(1)
    lengths = random.integers(20, 90, 9000) * (random.random(9000) >= empty_share)
    is_null = random.random(9000) < null_share
    strings = pa.array(map(random.bytes, lengths), pa.binary(), size=9000).filter(~is_null)
    strings = strings.take(pa.array((~is_null).cumsum() - 1, mask=is_null))
    table = build_table(
        [encode_batch(pa.record_batch({"id": lengths, "a": strings, "b": strings}))]
    )
    rows = np.arange(0, 9000, 7, dtype=np.int32)

    add_text_sizes(table, 0, rows, sizes := np.zeros(len(rows), np.int64))

    assert sizes.tolist() == (2 * lengths * ~is_null)[rows].tolist()


def test_one_large_row_does_not_enlarge_its_bucket():
    buckets, sizes = np.arange(400, dtype=np.int32) % 4, np.zeros(400, np.int64)
    sizes[0] = 10**6

    assert estimate_size_factors(buckets, sizes, 50, 100, [100] * 4) == ()


def test_bucket_of_large_rows_gets_their_share():
    buckets = np.arange(400, dtype=np.int32) % 4

    factors = estimate_size_factors(buckets, 160 * (buckets == 1), 50, 100, [100] * 4)

    assert factors == pytest.approx((0.2, 3.4, 0.2, 0.2))
