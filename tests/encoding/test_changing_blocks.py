"""Kernels on blocks whose bits flip, and flip back, while they are read."""

import mmap
import subprocess
import sys
import time
from contextlib import contextmanager, suppress

import numpy as np
import pytest

from benchmarks.tables import TABLES
from shardwire import encoding
from shardwire.encoding import layout
from shardwire.errors import CorruptDataError, VersionMismatchError
from shardwire.expressions import compile_filter
from tests.encoding.columns import build_selections

# Another process, so that the flips do not wait for the GIL.
FLIP_BITS = """
import mmap, os, random, sys, time
memory, positions = mmap.mmap(int(sys.argv[1]), 0), list(map(int, sys.argv[2:]))
parent_id = os.getppid()
print(flush=True)
while os.getppid() == parent_id:
    position, bit = random.choice(positions) + random.randrange(8), 1 << random.randrange(8)
    for seconds in (3e-4, 3e-3):
        memory[position] ^= bit
        time.sleep(random.random() * seconds)
"""
# Small blocks are copied together, and large ones one at a time.
ROW_COUNTS = [3000, 60_000]


def build_batches(name, row_count):
    return [TABLES[name].generate_batch(0, index * row_count, row_count) for index in range(3)]


def list_sensitive_positions(table):
    """Return the byte offsets of the headers of all blocks and streams, and of some values."""
    positions, rng = [], np.random.default_rng(0)
    for offset, size, _ in table.entries.reshape(-1, 3).tolist():
        block, start = table.memory[offset : offset + size].view(np.int64), layout.HEADER_WORDS
        words = [*range(start), *rng.integers(len(block), size=20)]
        for index in range(layout.count_streams(block)):
            words += range(start, start + 4)
            start += len(layout.get_stream(block, index))
        positions += [offset + 8 * word for word in words]
    return positions


@contextmanager
def flip_bits(table, path):
    """Provide a copy of table in which bits flip for short periods."""
    path.write_bytes(table.memory)
    with path.open("r+b") as file:
        memory = np.frombuffer(mmap.mmap(file.fileno(), 0), np.uint8)
        arguments = map(str, [file.fileno(), *list_sensitive_positions(table)])
        command = [sys.executable, "-c", FLIP_BITS, *arguments]
        with subprocess.Popen(command, pass_fds=[file.fileno()], stdout=subprocess.PIPE) as process:
            try:
                process.stdout.readline()
                yield encoding.BlockTable(memory, table.entries)
            finally:
                process.kill()


def assert_correct_or_refused(compute, table, path):
    expected, counts = compute(table), {True: 0, False: 0}
    with flip_bits(table, path) as changing:
        deadline = time.monotonic() + 0.5
        while time.monotonic() < deadline or min(counts.values()) < 5:
            try:
                assert np.array_equal(compute(changing), expected)
                counts[True] += 1
            except encoding.CorruptBlockError:
                counts[False] += 1


@pytest.mark.parametrize("row_count", ROW_COUNTS)
@pytest.mark.parametrize("name", ["events", "high-entropy", "nulls", "text"])
def test_gather_returns_the_verified_rows(name, row_count, tmp_path):
    table = encoding.build_table(list(map(encoding.encode_batch, build_batches(name, row_count))))
    selections = build_selections(np.random.default_rng(0).random((3, row_count)) < 0.3)
    max_bytes = np.full(3, 1 << 22)

    def gather_rows(source):
        return encoding.gather_chunk(source, selections, max_bytes=max_bytes)[0].memory

    assert_correct_or_refused(gather_rows, table, tmp_path / "blocks")


@pytest.mark.parametrize("name", ["value", "is_alarm", "site", "message"])
def test_gather_refuses_a_large_block_with_any_changed_header(name):
    """These blocks exceed the size that is verified before its use."""
    column = TABLES["events"].generate_batch(0, 0, 70_000)[name]
    table = encoding.build_table([[encoding.encode_column(column)]])
    entries = np.repeat(table.entries, (600 << 10) // len(table.memory) + 2, axis=0)
    masks = np.random.default_rng(0).random((len(entries), len(column))) < 0.15
    selections, words = build_selections(masks), table.memory.view(np.int64)
    encoding.gather_extent(table._replace(entries=entries), selections)
    for position in list_sensitive_positions(table):
        for bits in (1, 8, 1 << 6, 1 << 17, 1 << 23, 1 << 39, -(1 << 63)):
            words[position // 8] ^= bits
            with pytest.raises(encoding.CorruptBlockError):
                encoding.gather_extent(table._replace(entries=entries), selections)
            words[position // 8] ^= bits


@pytest.mark.parametrize("row_count", ROW_COUNTS)
def test_filter_decides_by_the_verified_values(row_count, tmp_path):
    batches = build_batches("events", row_count)
    where = "event_id > 10 AND channel < 500 AND value > 0 AND message LIKE '%1%'"
    row_filter = compile_filter(where, batches[0].schema)
    table = encoding.build_table(
        [encoding.encode_batch(batch.select(row_filter.column_indices)) for batch in batches]
    )

    def select_rows(source):
        return row_filter.select_batch(source, encoding.select_all_rows([row_count] * 3))[0].words

    assert_correct_or_refused(select_rows, table, tmp_path / "blocks")


def test_copy_has_the_verified_bytes(tmp_path):
    table = encoding.build_table(list(map(encoding.encode_batch, build_batches("events", 9000))))
    assert_correct_or_refused(
        lambda source: encoding.copy_verified_blocks(source).memory, table, tmp_path / "blocks"
    )


@pytest.mark.parametrize("name", ["events", "nulls"])
def test_sizing_and_validation_survive_changing_blocks(name, tmp_path):
    table = encoding.build_table(list(map(encoding.encode_batch, build_batches(name, 60_000))))
    selections = build_selections(np.random.default_rng(0).random((3, 60_000)) < 0.02)
    _, expected_headers = encoding.validate_chunk(table, [60_000] * 3)
    with flip_bits(table, tmp_path / "blocks") as changing:
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            with suppress(encoding.CorruptBlockError):
                sizes = encoding.measure_selections(changing, selections)
                assert (sizes[:, encoding.SELECTED_ROWS] > 0).all()
            received = changing._replace(entries=table.entries.copy())
            with suppress(CorruptDataError, VersionMismatchError):
                _, headers = encoding.validate_chunk(received, [60_000] * 3)
                if np.array_equal(received.entries, table.entries):
                    assert np.array_equal(headers.memory, expected_headers.memory)


@pytest.mark.parametrize("size", [0, 1, 15, 240, 241, 1024, 1025, 1087, 5003])
def test_copy_of_any_size_is_verified(size):
    content = np.random.default_rng(size).integers(256, size=size, dtype=np.uint8)
    table = encoding.build_table([[content, content[:3]]])
    assert np.array_equal(encoding.list_blocks(encoding.copy_verified_blocks(table), 0)[0], content)
    for position in range(0, size, 7):
        table.memory[position] ^= 1
        with pytest.raises(encoding.CorruptBlockError):
            encoding.copy_verified_blocks(table)
        table.memory[position] ^= 1
