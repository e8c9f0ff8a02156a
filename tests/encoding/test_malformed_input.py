"""Decoders reject or survive any input, and never touch memory outside their buffers."""

import ctypes
import mmap
import os
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pytest

from benchmarks.tables import generate_sentences
from shardwire import encoding
from shardwire.encoding import layout, streams
from shardwire.errors import CorruptDataError, VersionMismatchError
from shardwire.sample_data import generate_events
from shardwire.system.zstd import compress_frame
from tests.encoding.columns import (
    ENCODED_TYPES,
    build_selections,
    generate_column,
    generate_indices,
)

# Set SHARDWIRE_FUZZ_SEEDS for a longer run.
SEEDS = range(int(os.environ.get("SHARDWIRE_FUZZ_SEEDS", "2")))


def copy_before_guard_page(data):
    """Return a copy of data that ends where an access causes a segmentation fault."""
    size = -(-len(data) // mmap.PAGESIZE) * mmap.PAGESIZE
    memory = np.frombuffer(mmap.mmap(-1, size + mmap.PAGESIZE), np.uint8)
    guard_address = ctypes.c_void_p(memory.ctypes.data + size)
    assert ctypes.CDLL(None).mprotect(guard_address, mmap.PAGESIZE, 0) == 0
    copy = memory[size - len(data) : size]
    copy[:] = data
    return copy


def mutate_bytes(rng, original):
    data = np.frombuffer(original, np.uint8).copy()
    for _ in range(rng.integers(1, 3)):
        # Headers are a small share of the bytes, but most of the structure.
        limit = min(rng.choice([32, 200, len(data), len(data)]), len(data))
        position = rng.integers(limit) & rng.choice([-1, -8])
        data[position] = rng.choice([0, 1, 8, 64, 127, 255, data[position] ^ 1 << rng.integers(8)])
    return copy_before_guard_page(data[: rng.integers(len(data))] if rng.random() < 0.05 else data)


def compress_and_restore(blocks, effort):
    payload = np.frombuffer(
        encoding.compress_chunk(encoding.borrow_table([blocks]), effort), np.uint8
    )
    outputs = [copy_before_guard_page(~block) for block in blocks]
    encoding.decompress_chunk(
        copy_before_guard_page(payload).data, encoding.borrow_table([outputs])
    )
    return outputs


@pytest.mark.parametrize("seed", SEEDS)
def test_block_that_passes_validation_is_safe_in_every_kernel(seed):
    rng = np.random.default_rng(seed)
    rejected_count = 0
    for data_type in ENCODED_TYPES * 3:
        row_count = rng.choice([1, 40, 300, 2100])
        original = encoding.encode_column(generate_column(rng, data_type, row_count))
        for _ in range(25):
            block = mutate_bytes(rng, original)
            try:
                encoding.validate_blocks([block], row_count, pa.schema({"x": data_type}))
            except (CorruptDataError, VersionMismatchError):
                rejected_count += 1
                continue
            indices = generate_indices(rng, row_count)
            encoding.get_statistics(block)
            encoding.gather_chunk(
                encoding.build_table([[block]] * 2),
                build_selections(rng.random((2, row_count)) < 0.3),
            )
            encoding.decode_column(block, data_type).validate()
            reductions = [encoding.Reduction(name, 0, data_type) for name in ("sum", "min", "max")]
            encoding.BlockReducer(reductions).reduce_blocks(
                encoding.build_table([[block]]), lambda extent, index: None
            )
            [gathered] = encoding.gather_blocks([([block], indices), ([original], None)])
            encoding.validate_blocks(
                [gathered], encoding.get_row_count(gathered), pa.schema({"x": data_type})
            )
            [restored] = compress_and_restore([block], encoding.MAX_EFFORT)
            assert np.array_equal(restored, block)
    assert 0.2 < rejected_count / (len(ENCODED_TYPES) * 3 * 25) < 0.9


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("effort", range(1, encoding.MAX_EFFORT + 1))
def test_mutated_payload_stays_within_its_buffers(seed, effort):
    rng = np.random.default_rng([seed, effort])
    chunks = [encoding.encode_batch(generate_events(seed, 0, 600))] * 10
    chunks += [[encoding.encode_column(generate_sentences(rng, rng.integers(0, 20, 500)))]] * 3
    chunks += [[encoding.encode_column(generate_column(rng, item, 2100))] for item in ENCODED_TYPES]
    vectors = pa.FixedSizeListArray.from_arrays(rng.standard_normal(9900, np.float32), 33)
    chunks += [[encoding.encode_column(vectors)]] * 3
    rejected_count = 0
    for blocks in chunks:
        payload = encoding.compress_chunk(encoding.borrow_table([blocks]), effort)
        outputs = list(map(copy_before_guard_page, blocks))
        for _ in range(30):
            try:
                encoding.decompress_chunk(
                    mutate_bytes(rng, payload).data, encoding.borrow_table([outputs])
                )
            except CorruptDataError:
                rejected_count += 1
            with suppress(CorruptDataError, VersionMismatchError):
                encoding.validate_chunk(
                    encoding.borrow_table([outputs]), [encoding.get_row_count(blocks[0])]
                )
    assert rejected_count > 100


def test_every_truncation_is_rejected():
    blocks = encoding.encode_batch(generate_events(0, 0, 100))
    payload = encoding.compress_chunk(encoding.borrow_table([blocks]), encoding.MAX_EFFORT)
    for length in range(len(payload)):
        with pytest.raises(CorruptDataError):
            encoding.decompress_chunk(payload[:length], encoding.build_table([blocks]))
    for length in range(len(blocks[-1])):
        with pytest.raises(CorruptDataError):
            encoding.validate_chunk(encoding.borrow_table([[blocks[-1][:length]]]), [100])


def test_oversized_frame_is_rejected_before_decompression():
    frame = compress_frame(bytes(1 << 20))
    payload = bytes(8) + len(frame).to_bytes(8, "little") + frame
    with pytest.raises(CorruptDataError, match="declares 1048576 bytes"):
        encoding.decompress_chunk(
            memoryview(payload), encoding.build_table([[np.zeros(1024, np.uint8)]])
        )


@pytest.mark.parametrize(
    ("stream_index", "field", "value", "message"),
    [
        (layout.VALUES, streams.BASE, 1, "codes are out of range"),
        (layout.VALUES, streams.BASE, -1, "codes are out of range"),
        (layout.VALUES, streams.COUNT, 1 << 61, "streams do not match"),
        (layout.PREFIX_OFFSETS, streams.BASE, 5, "offsets"),
        (layout.SUFFIX_OFFSETS, streams.STEP, 1, "offsets"),
        (layout.VALIDITY, streams.STREAM_HEADER_WORDS, -1, "validity bitmap"),
    ],
)
def test_validation_names_the_defect(stream_index, field, value, message):
    block = encoding.encode_column(pa.array(["a", "bb", None] * 100))
    layout.get_stream(block.view(np.int64), stream_index)[field] = value
    with pytest.raises(CorruptDataError, match=message):
        encoding.validate_chunk(encoding.borrow_table([[block]]), [300])


def test_validation_checks_row_count_type_and_version():
    block = encoding.encode_column(pa.array([1, 2, 3]))
    with pytest.raises(CorruptDataError, match="3 rows, expected 4"):
        encoding.validate_chunk(encoding.borrow_table([[block]]), [4])
    with pytest.raises(CorruptDataError, match="cannot hold int32"):
        encoding.validate_blocks([block], 3, pa.schema({"x": pa.int32()}))
    block[0] = 99
    with pytest.raises(VersionMismatchError, match="version 99"):
        encoding.validate_chunk(encoding.borrow_table([[block]]), [3])


@pytest.mark.parametrize("indices", [[-1], [3], [1, 1], [2, 0]])
def test_invalid_indices_are_rejected(indices):
    block = encoding.encode_column(pa.array([1, 2, 3]))
    with pytest.raises(ValueError, match="strictly increasing"):
        encoding.decode_column(block, pa.int64(), np.array(indices, np.int32))
