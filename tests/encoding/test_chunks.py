"""Gathering chunks from block tables: the rows, the size bound and the detection of corruption."""

from contextlib import suppress
from itertools import pairwise

import numpy as np
import pyarrow as pa
import pytest

from benchmarks.tables import TABLES
from shardwire import encoding
from shardwire.encoding import FIXED_BYTES, LOGICAL_BYTES, SELECTED_ROWS, STORED_BYTES
from shardwire.errors import InvalidRequestError
from shardwire.sample_data import generate_events
from tests.encoding.columns import (
    ENCODED_TYPES,
    ROW_COUNTS,
    build_selections,
    generate_column,
    generate_indices,
    list_exact_values,
    select_values,
)
from tests.encoding.test_malformed_input import SEEDS, mutate_bytes


def decode_rows(table, data_type):
    schema = pa.schema({"column": data_type})
    return [
        value
        for extent in range(len(table.entries))
        for batch in encoding.decode_batches(encoding.list_blocks(table, extent), schema)
        for value in list_exact_values(batch[0])
    ]


def generate_mask(rng, row_count):
    mask = np.zeros(row_count, bool)
    mask[generate_indices(rng, row_count)] = True
    return mask


def gather_and_validate(table, selections, ranges=None):
    chunk, row_counts = encoding.gather_chunk(table, selections, ranges)
    encoding.verify_blocks(chunk)
    assert chunk.entries[..., encoding.SIZE].sum() == len(chunk.memory)
    return chunk, encoding.validate_chunk(chunk, row_counts)[0].sum()


@pytest.mark.parametrize("data_type", ENCODED_TYPES, ids=str)
def test_chunk_has_the_selected_rows_and_stays_within_its_bound(data_type):
    for seed in range(20 * len(SEEDS)):
        rng = np.random.default_rng([seed, ENCODED_TYPES.index(data_type)])
        row_counts = rng.choice(ROW_COUNTS, rng.integers(1, 6))
        arrays = [generate_column(rng, data_type, count) for count in row_counts]
        masks = [generate_mask(rng, count) for count in row_counts]
        ranges = np.array([sorted(rng.integers(mask.sum() + 1, size=2)) for mask in masks])
        for extent in np.flatnonzero(rng.random(len(masks)) < 0.6):
            ranges[extent] = 0, masks[extent].sum()
        table = encoding.build_table([[encoding.encode_column(array)] for array in arrays])

        sizes = encoding.measure_selections(table, build_selections(masks), ranges).sum(axis=0)
        chunk, _ = gather_and_validate(table, build_selections(masks), ranges)

        expected = [
            value
            for array, mask, (start, stop) in zip(arrays, masks, ranges, strict=True)
            for value in select_values(array, np.flatnonzero(mask)[start:stop])
        ]
        assert decode_rows(chunk, data_type) == expected, f"{seed=}"
        assert sizes[SELECTED_ROWS] == len(expected)
        assert len(chunk.memory) <= sizes[STORED_BYTES], f"{seed=}"


@pytest.mark.parametrize("data_type", ENCODED_TYPES, ids=str)
def test_each_cut_of_a_selection_adds_at_most_its_fixed_bytes(data_type):
    for seed in range(20 * len(SEEDS)):
        rng = np.random.default_rng([seed, ENCODED_TYPES.index(data_type)])
        array = generate_column(rng, data_type, rng.choice(ROW_COUNTS[-5:]))
        # A second, wide column changes which values are worth measuring.
        padding = pa.array(["x"] * len(array) if seed % 2 else [rng.bytes(300) for _ in array])
        table = encoding.build_table([list(map(encoding.encode_column, [array, padding]))])
        selections = build_selections([generate_mask(rng, len(array))])
        [whole] = encoding.measure_selections(table, selections)
        cuts = sorted(rng.integers(whole[SELECTED_ROWS] + 1, size=rng.integers(1, 4)))

        total_bytes = 0
        for ranks in pairwise([0, *cuts, whole[SELECTED_ROWS]]):
            [size] = encoding.measure_selections(table, selections, np.array([ranks]))
            chunk, _ = gather_and_validate(table, selections, np.array([ranks]))
            assert len(chunk.memory) <= size[STORED_BYTES], f"{seed=}"
            total_bytes += size[STORED_BYTES]

        assert total_bytes <= whole[STORED_BYTES] + len(cuts) * whole[FIXED_BYTES], f"{seed=}"


@pytest.mark.parametrize("share", [0.001, 0.3, 0.999])
@pytest.mark.parametrize("name", ["text", "skewed", "high-entropy", "nulls", "events", "meters"])
def test_large_blocks_are_merged_with_their_selected_rows(name, share):
    rng, row_counts = np.random.default_rng(0), [40_000, 5, 70_000, 30_000]
    batches = [TABLES[name].generate_batch(0, 10**5 * i, n) for i, n in enumerate(row_counts)]
    masks = [rng.random(count) < share for count in row_counts]
    table = encoding.build_table(list(map(encoding.encode_batch, batches)))

    extent = encoding.gather_extent(table, build_selections(masks))

    expected = pa.concat_batches([b.filter(mask) for b, mask in zip(batches, masks, strict=True)])
    assert encoding.decode_batch(encoding.list_blocks(extent, 0), expected.schema) == expected


def assert_tight_bound(batch, mask, max_ratio=1.05):
    table, selections = (
        encoding.build_table([encoding.encode_batch(batch)]),
        build_selections([mask]),
    )
    [size] = encoding.measure_selections(table, selections)
    chunk, logical_bytes = gather_and_validate(table, selections)
    assert 1 <= size[STORED_BYTES] / len(chunk.memory) < max_ratio
    assert size[LOGICAL_BYTES] == pytest.approx(logical_bytes, rel=0.02)


@pytest.mark.parametrize(
    "name",
    ["events", "incompressible", "wide", "text", "high-entropy", "nulls", "skewed", "metrics"],
)
def test_bound_is_tight_on_benchmark_tables(name):
    batch = TABLES[name].generate_batch(0, 0, 30_000)
    draws = np.random.default_rng(0).random(len(batch))
    for mask in (draws < 0.075, draws < 0.3, draws < 1):
        assert_tight_bound(batch, mask)
    # A part of a random walk has a narrower range, which is not measured for every column.
    assert_tight_bound(batch, np.arange(len(batch)) > 20_000, max_ratio=1.15)


def test_bound_is_tight_when_the_filter_narrows_the_values():
    batch = generate_events(0, 0, 131_072)
    message_lengths = np.diff(np.frombuffer(batch["message"].buffers()[1], np.int32))
    assert_tight_bound(batch, message_lengths > 60)
    assert_tight_bound(
        batch.select(["sensor_id", "site", "value"]), batch["sensor_id"].to_numpy() == 48_271
    )


def test_pieces_are_merged_only_where_that_is_no_larger():
    rng = np.random.default_rng(0)
    selections = build_selections(rng.random((8, 10_000)) < 0.3)

    def count_extents(spacing):
        columns = [pa.array(index * spacing + rng.integers(16, size=10_000)) for index in range(8)]
        table = encoding.build_table([[encoding.encode_column(column)] for column in columns])
        return len(gather_and_validate(table, selections)[0].entries)

    assert (count_extents(spacing=0), count_extents(spacing=2**40)) == (1, 8)


@pytest.fixture
def events_table():
    batches = [generate_events(0, 3000 * index, 3000) for index in range(3)]
    return encoding.build_table(list(map(encoding.encode_batch, batches)))


@pytest.mark.parametrize("share", [0.3, 1])
def test_gather_names_each_corrupt_block_that_it_reads(events_table, share):
    rng = np.random.default_rng(0)
    selections = build_selections(rng.random((3, 3000)) < [[0], [0], [share]])
    events_table.memory[:1000] = 0xFF  # No row of the first extent is selected.
    for column, (offset, size, _) in enumerate(events_table.entries[2]):
        position = offset + rng.integers(size)
        events_table.memory[position] ^= 16
        for gather in (encoding.gather_chunk, encoding.gather_extent):
            with pytest.raises(encoding.CorruptBlockError) as raised:
                gather(events_table, selections)
            assert (raised.value.extent_index, raised.value.column_index) == (2, column)
        events_table.memory[position] ^= 16


def test_chunk_is_written_to_the_given_buffer(events_table):
    selections = build_selections(np.random.default_rng(0).random((3, 3000)) < 0.3)
    buffer = np.full(1 << 20, 0xAA, np.uint8)

    chunk, _ = encoding.gather_chunk(events_table, selections, buffer=buffer)

    expected, _ = encoding.gather_chunk(events_table, selections, buffer=buffer[:8].copy())
    assert chunk.memory.ctypes.data == buffer.ctypes.data
    assert np.array_equal(chunk.memory, expected.memory)


@pytest.mark.parametrize("ranks", [(-1, 5), (5, 4), (0, 3001)])
def test_range_outside_the_selection_is_refused(events_table, ranks):
    selections = encoding.select_all_rows([3000] * 3)
    with pytest.raises(InvalidRequestError, match="outside the selected rows"):
        encoding.gather_chunk(events_table, selections, np.array([(0, 1), ranks, (0, 1)]))


@pytest.mark.parametrize("seed", SEEDS)
def test_sizing_stays_within_a_corrupt_block(seed):
    rng = np.random.default_rng(seed)
    measured_count = 0
    for data_type in ENCODED_TYPES * 3:
        row_count = rng.choice([40, 300, 5000])
        original = encoding.encode_column(generate_column(rng, data_type, row_count))
        for _ in range(25):
            block = mutate_bytes(rng, original)
            selections = build_selections([generate_mask(rng, row_count)])
            with suppress(encoding.CorruptBlockError):
                sizes = encoding.measure_selections(encoding.borrow_table([[block]]), selections)
                assert (sizes >= 0).all()
                measured_count += 1
    assert 0.2 < measured_count / (len(ENCODED_TYPES) * 3 * 25) < 0.9


@pytest.mark.parametrize("effort", range(1, encoding.MAX_EFFORT + 1))
@pytest.mark.parametrize("name", ["events", "wide", "source-code"])
def test_chunk_of_several_extents_survives_the_wire(name, effort):
    batches = [TABLES[name].generate_batch(0, 0, row_count) for row_count in (6000, 1, 3000)]
    chunk = encoding.build_table(list(map(encoding.encode_batch, batches)))
    sizes = chunk.entries[..., encoding.SIZE]
    received = encoding.BlockTable(~chunk.memory, encoding.build_entries(sizes))

    encoding.decompress_chunk(encoding.compress_chunk(chunk, effort), received)
    encoding.validate_chunk(received, list(map(len, batches)))

    assert np.array_equal(received.memory, chunk.memory)
    assert np.array_equal(received.entries, chunk.entries)
