"""The cache has no lock, so a damaged or overwritten record must be a miss."""

import hashlib
import multiprocessing

import numpy as np
import pytest

from shardwire.encoding import ALL_ROWS, NO_ROWS
from shardwire.scan import bitmap_cache
from shardwire.scan.bitmap_cache import KEY_BYTES, BitmapCache

WORD_COUNT = 500
ROW_COUNT = 64 * WORD_COUNT
RING_BYTES = 256 << 10


@pytest.fixture
def cache(monkeypatch):
    monkeypatch.setattr(bitmap_cache, "_MIN_RING_BYTES", RING_BYTES)
    return BitmapCache(0)


def build_key(number):
    return hashlib.sha256(str(number).encode()).digest()[:KEY_BYTES]


def build_bitmap(number):
    return np.arange(WORD_COUNT) * 1_000_003 + number


def add_bitmaps(cache, numbers):
    cache.add_bitmaps(list(map(build_key, numbers)), list(map(build_bitmap, numbers)))


def list_hits(cache, numbers):
    bitmaps = {number: cache.get_bitmap(build_key(number), ROW_COUNT) for number in numbers}
    hits = [number for number, bitmap in bitmaps.items() if bitmap is not None]
    assert all(np.array_equal(bitmaps[number], build_bitmap(number)) for number in hits)
    return hits


def test_bitmaps_without_words_are_cached(cache):
    cache.add_bitmaps([build_key(0), build_key(1)], [ALL_ROWS, NO_ROWS])

    bitmaps = [cache.get_bitmap(build_key(number), ROW_COUNT) for number in range(3)]

    assert bitmaps == [ALL_ROWS, NO_ROWS, None]


def test_any_flipped_bit_of_a_record_is_a_miss_for_that_record_only(cache):
    add_bitmaps(cache, [0, 1])
    memory = np.frombuffer(cache._memory.buffer, np.uint8)

    for position in [*range(8, 48), 8 * WORD_COUNT]:
        for bit in (1, 128):
            memory[position] ^= bit
            assert list_hits(cache, [0, 1]) == [1]
            memory[position] ^= bit

    assert list_hits(cache, [0, 1]) == [0, 1]


def test_oldest_bitmaps_are_evicted(cache):
    for start in range(0, 1000, 5):
        add_bitmaps(cache, range(start, start + 5))

    hits = list_hits(cache, range(1000))

    assert hits == list(range(hits[0], 1000))
    assert 0.8 * RING_BYTES < 8 * WORD_COUNT * len(hits) < RING_BYTES


def test_batch_that_exceeds_the_ring_evicts_nothing(cache):
    add_bitmaps(cache, [0])
    add_bitmaps(cache, range(1, 100))

    assert list_hits(cache, range(100)) == [0]


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_reader_gets_only_intact_bitmaps_while_other_processes_overwrite_them(cache):
    def write_bitmaps():
        for start in [*range(0, 100, 5)] * 200:
            add_bitmaps(cache, range(start, start + 5))

    writers = [multiprocessing.get_context("fork").Process(target=write_bitmaps) for _ in range(2)]
    for writer in writers:
        writer.start()
    while any(writer.is_alive() for writer in writers):
        list_hits(cache, range(100))

    assert [writer.exitcode for writer in writers] == [0, 0]
    assert list_hits(cache, range(100))
