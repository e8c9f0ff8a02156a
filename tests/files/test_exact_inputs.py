"""Parquet and Arrow files, sets of files, and keys files."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardwire.files import parquet_reader
from shardwire.files.formats import CsvOptions
from shardwire.files.reader import open_files


@pytest.mark.parametrize("row_group_size", [300, 10_000])
@pytest.mark.parametrize("first_value", [None, "x"])
def test_parquet_batches_are_bounded_after_small_values(
    tmp_path, monkeypatch, row_group_size, first_value
):
    monkeypatch.setattr(parquet_reader, "_BATCH_BYTES", 100_000)
    table = pa.table({"long.text": [first_value] * 300 + ["x" * 1000] * 5000})
    pq.write_table(table, path := tmp_path / "repeated.parquet", row_group_size)
    batches = list(open_files([path], None, CsvOptions()))
    assert max(batch.nbytes for batch in batches) < 110_000
    assert pa.Table.from_batches(batches) == table
