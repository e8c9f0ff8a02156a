import numpy as np
import pytest

from shardwire.encoding import (
    ALL_ROWS,
    CHECKSUM,
    NO_ROWS,
    OFFSET,
    CorruptBlockError,
    Selections,
    build_table,
    count_selected_rows,
    verify_blocks,
)
from shardwire.system.checksum import compute_checksum


def test_kernel_checksum_equals_xxh3_at_every_size_and_alignment():
    random = np.random.default_rng(0)
    blocks = [random.integers(0, 256, size, np.uint8) for size in [*range(3200), 1 << 20]]

    checksums = build_table([blocks]).entries[0, :, CHECKSUM].astype(np.uint64)

    assert checksums.tolist() == list(map(compute_checksum, blocks))


def test_verification_names_the_corrupt_block():
    table = build_table([[np.full(4096, column, np.uint8) for column in range(3)]] * 4)
    verify_blocks(table)

    table.memory[table.entries[2, 1, OFFSET] + 1000] ^= 4

    with pytest.raises(CorruptBlockError) as raised:
        verify_blocks(table)
    assert (raised.value.extent_index, raised.value.column_index) == (2, 1)


def test_selected_rows_are_counted_with_and_without_a_bitmap():
    offsets = np.array([1, ALL_ROWS, NO_ROWS, 0])
    selections = Selections(np.array([5, -1, 1]), offsets, np.array([65, 7, 9, 3]))

    assert count_selected_rows(selections).tolist() == [65, 7, 0, 2]
