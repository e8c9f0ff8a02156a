"""Joins Parquet files without decoding them, because pyarrow's writer uses only one thread."""

import struct
from collections.abc import Iterable, Mapping

import pyarrow as pa
import pyarrow.parquet as pq

from shardwire.files.thrift import FieldPath, add_to_fields

_MAGIC = b"PAR1"
_TRAILER = struct.Struct("<I4s")  # Footer size, magic.

# Field IDs in parquet.thrift, from FileMetaData.
_ROW_GROUP = (4,)
_COLUMN_METADATA = (*_ROW_GROUP, 1, 3)
_ORDINAL = (*_ROW_GROUP, 7)
_FILE_OFFSETS = [
    (*_ROW_GROUP, 5),  # file_offset
    (*_COLUMN_METADATA, 9),  # data_page_offset
    (*_COLUMN_METADATA, 11),  # dictionary_page_offset
]


def serialize_parquet(table: pa.Table) -> pa.Buffer:
    sink = pa.BufferOutputStream()
    # A page index would contain file offsets outside the footer.
    pq.write_table(table, sink, write_page_index=False)
    return sink.getvalue()


def concatenate_parquet(files: Iterable[pa.Buffer], schema: pa.Schema, sink: pa.NativeFile) -> None:
    """Write one file with the row groups of `files`, which `serialize_parquet` returned."""
    empty_file = pa.BufferOutputStream()
    pq.ParquetWriter(empty_file, schema).close()
    metadata = pq.read_metadata(empty_file.getvalue())
    sink.write(_MAGIC)
    page_bytes = 0
    for file in files:
        footer_stop = file.size - _TRAILER.size
        footer_start = footer_stop - _TRAILER.unpack_from(file, footer_stop)[0]
        increments = {**dict.fromkeys(_FILE_OFFSETS, page_bytes), _ORDINAL: metadata.num_row_groups}
        metadata.append_row_groups(_parse_footer(file[footer_start:footer_stop], increments))
        page_bytes += sink.write(file[len(_MAGIC) : footer_start])
    footer_file = pa.BufferOutputStream()
    metadata.write_metadata_file(footer_file)
    sink.write(footer_file.getvalue()[len(_MAGIC) :])


def _parse_footer(footer: pa.Buffer, increments: Mapping[FieldPath, int]) -> pq.FileMetaData:
    data = add_to_fields(footer.to_pybytes(), increments)
    return pq.read_metadata(pa.py_buffer(_MAGIC + data + _TRAILER.pack(len(data), _MAGIC)))
