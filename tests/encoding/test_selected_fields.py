"""Selecting packed fields of every width, and spans of every length, against Arrow's filter."""

import ctypes
import mmap
from itertools import combinations

import numpy as np
import pyarrow as pa
import pytest

from shardwire import encoding
from shardwire.expressions import compile_filter
from tests.encoding.columns import build_selections

TILE_SIZE = 2048
ROW_COUNTS = [3 * TILE_SIZE, 4 * TILE_SIZE + 777]


def generate_masks(rng, row_count):
    rows = np.arange(row_count)
    for share in (0.002, 0.075, 0.125, 0.3, 0.999):
        yield rng.random(row_count) < share
    yield rows // 300 % 3 == 1
    yield rows >= TILE_SIZE - 1
    yield rows % TILE_SIZE >= TILE_SIZE - 40
    yield (rows // TILE_SIZE == 2) | (rows == 0)
    yield rows == 3 * TILE_SIZE - 1


def copy_before_guard_page(table):
    """Return a table of the same blocks, after which any access is a segmentation fault."""
    size = -(-len(table.memory) // mmap.PAGESIZE) * mmap.PAGESIZE
    pages = np.frombuffer(mmap.mmap(-1, size + mmap.PAGESIZE), np.uint8)
    address = ctypes.c_void_p(pages.ctypes.data + size)
    assert ctypes.CDLL(None).mprotect(address, ctypes.c_size_t(mmap.PAGESIZE), 0) == 0
    memory = pages[size - len(table.memory) : size]
    memory[:] = table.memory
    return encoding.BlockTable(memory, table.entries)


def assert_gathers_filtered_rows(rng, array):
    table = copy_before_guard_page(encoding.build_table([[encoding.encode_column(array)]]))
    for index, mask in enumerate(generate_masks(rng, len(array))):
        selections = build_selections([mask])
        [size] = encoding.measure_selections(table, selections)
        for verifies in (True, False):
            extent = encoding.gather_extent(table, selections, verifies=verifies)
            [block] = encoding.list_blocks(extent, 0)
            encoding.validate_blocks([block], int(mask.sum()), pa.schema({"column": array.type}))
            assert encoding.decode_column(block, array.type) == array.filter(mask), f"{index=}"
            assert len(block) <= size[encoding.STORED_BYTES], f"{index=}"


@pytest.mark.parametrize("width", range(65))
def test_fields_of_each_width_are_selected(width):
    rng = np.random.default_rng(width)
    for row_count in ROW_COUNTS:
        fields = rng.integers(1 << width, size=row_count, dtype=np.uint64).view(np.int64)
        for step in (0, -(3 << min(width, 40))):
            for null_share in (0, 0.01, 0.6):
                values = fields - 12_345 + step * np.arange(row_count)
                array = pa.array(values, mask=rng.random(row_count) < null_share)
                assert_gathers_filtered_rows(rng, array)


@pytest.mark.parametrize("null_share", [0, 0.01, 0.6, 0.9999])
@pytest.mark.parametrize("true_share", [0, 0.001, 0.5, 1])
def test_booleans_are_selected(true_share, null_share):
    rng = np.random.default_rng(0)
    for row_count in ROW_COUNTS:
        is_true, is_null = rng.random((2, row_count)) < [[true_share], [null_share]]
        assert_gathers_filtered_rows(rng, pa.array(is_true, mask=is_null))


@pytest.mark.parametrize("null_share", [0, 0.1])
@pytest.mark.parametrize(
    "lengths",
    [[32], [0, 40], [31, 32, 33], [63, 64, 65], [*range(100)], [*[0] * 300, *[7] * 300, 40_000]],
    ids=lambda lengths: f"{min(lengths)}-{max(lengths)}",
)
def test_spans_of_each_length_are_selected(lengths, null_share):
    rng = np.random.default_rng(0)
    for row_count in ROW_COUNTS:
        values = [rng.bytes(length) for length in rng.choice(lengths, row_count)]
        assert_gathers_filtered_rows(rng, pa.array(values, mask=rng.random(row_count) < null_share))


@pytest.mark.parametrize("pattern", ["ds", "sd", "dsd", "ddssd", "desd", "ede"])
def test_pieces_with_and_without_suffixes_are_merged(pattern):
    """A piece has a dictionary (d), suffixes (s), or suffixes only in unselected rows (e)."""
    rng, rows = np.random.default_rng(0), range(3000)
    generators = {
        "d": lambda row: b"entry %d" % (row % 3),
        "s": lambda row: rng.bytes(row % 50),
        "e": lambda row: rng.bytes(row % 2 * 50),
    }
    # The first column leaves its offsets in the kernel's memory.
    batches = [
        pa.record_batch([list(map(generators[each], rows)) for each in ("s", kind)], ["a", "b"])
        for kind in pattern
    ]
    mask = np.arange(len(rows)) % 2 == 0
    table = encoding.build_table(list(map(encoding.encode_batch, batches)))

    extent = encoding.gather_extent(table, build_selections([mask] * len(batches)))

    expected = pa.concat_batches([batch.filter(mask) for batch in batches])
    encoding.validate_chunk(extent, [len(expected)])
    assert encoding.decode_batch(encoding.list_blocks(extent, 0), expected.schema) == expected


@pytest.mark.parametrize("width", [2, 7, 10, 30, 31, 33])
@pytest.mark.parametrize("base", [-(2**63), -5, 2**63 - 2**33])
def test_interval_selects_the_same_fields_as_numpy(width, base):
    rng, row_count = np.random.default_rng(width), ROW_COUNTS[1]
    values = base + rng.integers(1 << width, size=row_count)
    values[:2] = base, base + (1 << width) - 1
    batch = pa.record_batch({"value": values})
    table = encoding.build_table([encoding.encode_batch(batch)])
    limits = [-(2**63), *sorted(values[:5].tolist()), 2**63 - 1]
    for low, high in combinations(limits, 2):
        row_filter = compile_filter(f"value >= {low} AND value <= {high}", batch.schema)
        selections, _ = row_filter.select_batch(table, encoding.select_all_rows([row_count]))
        expected = values[(low <= values) & (values <= high)]
        [block] = encoding.list_blocks(encoding.gather_extent(table, selections), 0)
        assert np.array_equal(encoding.decode_column(block, pa.int64()), expected)


@pytest.mark.parametrize("max_length", [2, 9, 300, 5000])
def test_sizing_counts_each_selected_byte(max_length):
    rng, row_count = np.random.default_rng(0), ROW_COUNTS[1]
    lengths = 8 + rng.integers(max_length, size=row_count) * (np.arange(row_count) > 3000)
    table = encoding.build_table([[encoding.encode_column(pa.array(map(rng.bytes, lengths)))]])
    for mask in generate_masks(rng, row_count):
        [size] = encoding.measure_selections(table, build_selections([mask]))
        assert size[encoding.LOGICAL_BYTES] == (4 + lengths[mask]).sum()
