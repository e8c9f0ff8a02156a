"""Parquet input, divided into parts that separate threads decode."""

import mmap
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from shardwire.client.parallel import prefetch_items
from shardwire.model.leaves import iterate_leaves

_BATCH_BYTES = 16 << 20
_MAX_BATCH_ROWS = 131_072
_SAMPLE_ROW_COUNT = 256
_PREFETCHED_BATCH_COUNT = 4
# The metadata gives no bound for the prefix that a value shares with the previous one.
_ASSUMED_PREFIX_BYTES = 4096
# A column chunk with a longer value is read twice, first to measure the values of its rows.
_LONG_VALUE_BYTES = 16 << 10
# That read holds all distinct values of the chunk.
_MAX_MEASURED_CHUNK_BYTES = 64 << 20


def open_parquet(
    path: Path, columns: Collection[str] | None, int96_unit: str
) -> tuple[pa.Schema, Iterator[Iterator[pa.RecordBatch]]]:
    """Return the schema and the parts in row order. A part starts decoding when it is yielded.

    The batches may lack the columns outside `columns`.
    """
    metadata = pq.read_metadata(path)
    _check_single_file(path, metadata)

    def open_file(**options: object) -> pq.ParquetFile:
        return _open_file(path, metadata, coerce_int96_timestamp_unit=int96_unit, **options)

    def iterate_parts() -> Iterator[Iterator[pa.RecordBatch]]:
        names = None if columns is None else [name for name in schema.names if name in columns]
        with _explain_null_arrays(metadata):
            max_batch_rows = _choose_batch_rows(open_file(), names)

        def read_part(indices: range) -> Iterator[pa.RecordBatch]:
            row_bytes = max(
                _estimate_expanded_row_bytes(open_file, metadata, index, names) for index in indices
            )
            batch_rows = min(max_batch_rows, _count_batch_rows(row_bytes))
            with _explain_null_arrays(metadata):
                yield from open_file().iter_batches(batch_rows, indices, names)

        for indices in _coalesce_row_groups(metadata, max_batch_rows):
            yield prefetch_items(read_part(indices), _PREFETCHED_BATCH_COUNT)

    schema = open_file().schema_arrow
    return schema, iterate_parts()


@contextmanager
def _explain_null_arrays(metadata: pq.FileMetaData) -> Iterator[None]:
    try:
        yield
    except pa.ArrowInvalid as error:
        if "DuckDB" not in (metadata.created_by or "") or "list offsets" not in str(error):
            raise
        raise ValueError(
            f"{error}; DuckDB saves a null ARRAY with invalid levels, so cast that column to a "
            "list, such as FLOAT[], before saving it"
        ) from None


def _open_file(path: Path, metadata: pq.FileMetaData, **options: object) -> pq.ParquetFile:
    return pq.ParquetFile(
        path,
        metadata=metadata,
        buffer_size=1 << 20,
        # pre_buffer would keep every row group that has been read in memory.
        pre_buffer=False,
        page_checksum_verification=True,
        **options,
    )


def _check_single_file(path: Path, metadata: pq.FileMetaData) -> None:
    """Refuse concatenated files, in which the last footer locates pages of the first file."""
    data_stop = 0
    if metadata.num_row_groups and metadata.num_columns:
        chunk = metadata.row_group(metadata.num_row_groups - 1).column(metadata.num_columns - 1)
        data_stop = (
            chunk.dictionary_page_offset or chunk.data_page_offset
        ) + chunk.total_compressed_size
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as content:
        if content.find(b"\0PAR1PAR1\x15", data_stop, len(content) - metadata.serialized_size) >= 0:
            raise ValueError("it consists of several Parquet files: save each one separately")


def _list_int96_columns(metadata: pq.FileMetaData, columns: Collection[str] | None) -> list[str]:
    paths = [column.path for column in metadata.schema if column.physical_type == "INT96"]
    # Both a name and the path of a leaf can have dots.
    prefixes = {
        path.rsplit(".", count)[0] for path in paths for count in range(path.count(".") + 1)
    }
    names = metadata.schema.to_arrow_schema().names if paths else ()
    return [name for name in names if name in prefixes and (columns is None or name in columns)]


def find_inexact_int96_columns(path: Path, columns: Collection[str] | None) -> dict[str, str]:
    """Return, by unit, an INT96 column with a time that Arrow would wrap or truncate in it."""
    metadata, inexact = pq.read_metadata(path), dict[str, str]()
    if not (names := _list_int96_columns(metadata, columns)):
        return inexact
    # Milliseconds never wrap, and wrapped nanoseconds still have the right low bits.
    readers = (
        _open_file(path, metadata, coerce_int96_timestamp_unit=unit).iter_batches(columns=names)
        for unit in ("ms", "us", "ns")
    )
    for batches in zip(*readers, strict=True):
        for name in names:
            for leaves in zip(*(iterate_leaves(batch[name]) for batch in batches), strict=True):
                # Only the type of an INT96 leaf depends on the unit.
                if leaves[0].type != leaves[1].type:
                    inexact = dict.fromkeys(_iterate_inexact_units(*leaves), name) | inexact
    return inexact


def _iterate_inexact_units(*readings: pa.Array) -> Iterator[str]:
    milliseconds, microseconds, nanoseconds = (
        each.drop_null().view(pa.int64()).to_numpy() for each in readings
    )
    if ((microseconds * 1000 != nanoseconds) | (microseconds // 1000 != milliseconds)).any():
        yield "us"
    if (nanoseconds // 10**6 != milliseconds).any():
        yield "ns"


def sample_column(path: Path, name: str) -> Iterator[pa.Array] | None:
    """Return all rows of a column in small pieces, or None if the file does not store it."""
    file = _open_file(path, pq.read_metadata(path))
    if name not in file.schema_arrow.names:
        return None
    return (batch[name] for batch in file.iter_batches(_SAMPLE_ROW_COUNT, columns=[name]))


def estimate_logical_bytes(metadata: pq.FileMetaData) -> int:
    """Return the larger of the encoded size and the decoded size of the fixed-width columns."""
    types = filter(pa.types.is_primitive, metadata.schema.to_arrow_schema().types)
    row_bits = sum(data_type.bit_width for data_type in types if not pa.types.is_null(data_type))
    row_groups = map(metadata.row_group, range(metadata.num_row_groups))
    encoded_bytes = sum(group.total_byte_size for group in row_groups)
    return int(max(encoded_bytes, metadata.num_rows * row_bits // 8))


def _choose_batch_rows(file: pq.ParquetFile, columns: list[str] | None) -> int:
    row_groups = map(file.metadata.row_group, range(file.num_row_groups))
    row_bytes = max(
        (group.total_byte_size // group.num_rows for group in row_groups if group.num_rows),
        default=0,
    )
    # The metadata has encoded sizes, which runs and dictionaries make far smaller than decoded.
    sample_row_count = min(_SAMPLE_ROW_COUNT, _count_batch_rows(row_bytes))
    if sample := next(file.iter_batches(sample_row_count, columns=columns), None):
        # A dictionary does not grow with the row count.
        sample_bytes = sum(getattr(column, "indices", column).nbytes for column in sample.columns)
        row_bytes = max(row_bytes, sample_bytes // sample.num_rows)
    return _count_batch_rows(row_bytes)


def _count_batch_rows(row_bytes: int) -> int:
    return min(_MAX_BATCH_ROWS, _BATCH_BYTES // (row_bytes + 1) + 1)


def _estimate_expanded_row_bytes(
    open_file: Callable[..., pq.ParquetFile],
    metadata: pq.FileMetaData,
    index: int,
    columns: list[str] | None,
) -> int:
    """Return the most bytes that lists and repeated strings add to a row of row group `index`."""
    group, row_bytes, chunk_bytes = metadata.row_group(index), 0, {}
    for column_index in range(group.num_columns if group.num_rows else 0):
        chunk = group.column(column_index)
        if chunk.num_values > group.num_rows:
            row_bytes += 8 * chunk.num_values // group.num_rows
        elif chunk.physical_type == "BYTE_ARRAY" and (
            columns is None or chunk.path_in_schema in columns
        ):
            if "DELTA_BYTE_ARRAY" in chunk.encodings:
                row_bytes += min(chunk.total_uncompressed_size, _ASSUMED_PREFIX_BYTES)
            if any(encoding.endswith("_DICTIONARY") for encoding in chunk.encodings):
                chunk_bytes[chunk.path_in_schema] = chunk.total_uncompressed_size
    if names := list(chunk_bytes):
        file = open_file(read_dictionary=names)
        # The first row has the whole dictionary page, even if its value is null.
        first_row = next(file.iter_batches(1, [index], names))
        for name, column in zip(first_row.schema.names, first_row.columns, strict=True):
            if isinstance(column, pa.DictionaryArray) and len(column.dictionary):
                size = _measure_longest_value(column.dictionary)
                if size > _LONG_VALUE_BYTES and chunk_bytes[name] <= _MAX_MEASURED_CHUNK_BYTES:
                    batches = file.iter_batches(_MAX_BATCH_ROWS, [index], [name])
                    size = max(_measure_peak_row_bytes(batch[0]) for batch in batches)
                row_bytes += size
    return row_bytes


def _measure_peak_row_bytes(column: pa.DictionaryArray) -> int:
    """Return the mean value size in the fewest consecutive rows that fill a batch."""
    import pyarrow.compute as pc

    sizes = pc.binary_length(column.dictionary.cast(pa.large_binary())).take(column.indices)
    offsets = np.append(0, np.cumsum(sizes.fill_null(0).to_numpy()))
    stops = np.searchsorted(offsets, offsets + _BATCH_BYTES)
    row_counts = (stops - np.arange(len(offsets)))[stops < len(offsets)]
    return int(_BATCH_BYTES // row_counts.min() if len(row_counts) else offsets[-1] // len(column))


def _measure_longest_value(strings: pa.Array) -> int:
    import pyarrow.compute as pc

    return int(pc.max(pc.binary_length(strings.cast(pa.large_binary()))).as_py())


def _coalesce_row_groups(metadata: pq.FileMetaData, min_row_count: int) -> Iterator[range]:
    start = row_count = 0
    for stop in range(1, metadata.num_row_groups + 1):
        row_count += metadata.row_group(stop - 1).num_rows
        if row_count >= min_row_count or stop == metadata.num_row_groups:
            yield range(start, stop)
            start, row_count = stop, 0
