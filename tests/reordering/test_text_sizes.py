"""The stored size of single rows, from which a sample estimates the size of each bucket."""

import numpy as np
import pyarrow as pa
import pytest

from shardwire.encoding import build_table, encode_batch
from shardwire.encoding.summaries import add_text_sizes
from shardwire.scan.sample_ranks import LargeRows
from shardwire.transfer.shuffle.sampling import estimate_size_factors, find_skewed_buckets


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


@pytest.mark.parametrize("row_bytes", [2_000, 300_000])
def test_large_rows_count_only_for_a_bucket_that_has_more_than_its_share(row_bytes):
    """Bucket 0 has half of 400 MB of large rows, and nine others share the rest."""
    ranks = np.arange(400_000_000 // row_bytes) * 50
    buckets, sizes = np.maximum(ranks // 50 % 18 - 8, 0), np.full(len(ranks), row_bytes)
    weights = LargeRows(min_bytes=1000, stride_bytes=100_000).weigh_rows(ranks, sizes)

    is_skewed = find_skewed_buckets(buckets, weights, sizes, np.full(10, 5e7))

    assert np.count_nonzero(weights) <= 4300
    assert weights[buckets == 0].sum() == pytest.approx(2e8, rel=0.1)
    assert is_skewed.tolist() == [True] + [False] * 9
