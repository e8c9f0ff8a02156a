"""Stores and backups keep deletion filters, so each release must select the same rows with them."""

from pathlib import Path

import numpy as np
import pyarrow as pa

from shardwire.encoding import encode_column
from shardwire.manifest.deletions import encode_deletion_vector, read_deleted_rows


def test_stored_filter_selects_the_rows_of_its_checksum():
    """Its conditions use comparisons, integer and float division, `round`, `hash` and LIKE."""
    values = pa.array(range(-32768, 32768), pa.int16())
    blocks = [
        encode_column(values),
        encode_column(values.cast(pa.string())),
        np.fromfile(Path(__file__).with_name("deletion_filter.block"), np.uint8),
        encode_deletion_vector(np.zeros(len(values), np.bool_)),
    ]

    assert read_deleted_rows(blocks.__getitem__, 2, len(values)).sum() == 19_698
