"""Parses CSV text on several threads, which pyarrow does only for a whole file in memory.

Only a sequential parse knows whether a line break is inside a quoted value. Chunks are therefore
cut at probable row ends, and each cut is verified by the parse of the chunk before it.
"""

from codecs import BOM_UTF8
from collections.abc import Iterator
from functools import partial
from itertools import chain, pairwise, repeat

import numpy as np
import pyarrow as pa
from pyarrow import csv

from shardwire.client.parallel import map_parallel
from shardwire.files.csv_checks import CsvChecker, QuoteError
from shardwire.host_limits import count_cores

_MAX_THREAD_COUNT = 12
_MAX_SEARCHED_LINE_COUNT = 1000


def parse_chunks(
    stream: pa.NativeFile,
    schema: pa.Schema,
    read_options: csv.ReadOptions,
    parse_options: csv.ParseOptions,
    convert_options: csv.ConvertOptions,
    checker: CsvChecker,
) -> Iterator[pa.RecordBatch]:
    """Yield the rows of a UTF-8 stream. `convert_options` must have the type of every column.

    Raises:
        ValueError: The text is invalid or a cut is wrong. The rows yielded so far are right.
    """
    # A chunk that ends inside quotes takes this row as part of its last value.
    null_row = (parse_options.delimiter * (len(schema) - 1) + "\n").encode()

    def parse_chunk(task: tuple[tuple[bytes, bytes], csv.ReadOptions]) -> list[pa.RecordBatch]:
        (text, next_text), header_options = task
        if header_options is not read_options and text.startswith(BOM_UTF8):
            raise ValueError("the parser would drop the first character of the chunk")
        options = csv.ReadOptions(
            use_threads=False,
            block_size=len(text),
            skip_rows=header_options.skip_rows,
            column_names=header_options.column_names,
        )
        may_have_identifier = checker.search_chunk(text, options.skip_rows)
        parse = partial(csv.read_csv, pa.py_buffer(text), options, parse_options)
        table = parse(convert_options)
        if table.schema != schema or not table.num_rows:
            raise ValueError("the chunk ends inside the header")
        if (last_value := table.columns[-1][-1]).is_valid:
            message = f"the quote before {str(last_value).strip()[:40]!r} is never closed"
            raise ValueError(message) if next_text else QuoteError(message)
        if may_have_identifier or checker.has_suspect_values(table):
            checker.check_values(table, parse(checker.text_options))
        return list(table[:-1].to_batches())

    chunks = _cut_chunks(stream, read_options.block_size, null_row)
    header_options = chain([read_options], repeat(csv.ReadOptions(column_names=schema.names)))
    tasks = zip(pairwise(chain(chunks, [b""])), header_options, strict=False)
    for batches in map_parallel(parse_chunk, tasks, min(count_cores(), _MAX_THREAD_COUNT)):
        yield from batches


def _cut_chunks(stream: pa.NativeFile, block_bytes: int, suffix: bytes) -> Iterator[bytes]:
    """Yield runs of whole lines, each followed by `suffix`."""
    remainder = b""
    while block := stream.read(block_bytes):
        stop = _find_row_end(block, remainder.count(b'"'))
        if stop:
            yield b"".join([remainder, memoryview(block)[:stop], suffix])
            remainder = b""
        remainder += block[stop:]
        if len(remainder) > block_bytes:
            raise ValueError(f"a row is longer than {block_bytes=}")
    if remainder:
        yield remainder + b"\n" + suffix


def _find_row_end(block: bytes, previous_quote_count: int) -> int:
    """Return the end of the last line with balanced quotes, or else of the last line, or 0."""
    is_quote = np.frombuffer(block, np.uint8) == ord('"')
    quote_count, stop = previous_quote_count + int(np.count_nonzero(is_quote)), len(block)
    for _ in range(_MAX_SEARCHED_LINE_COUNT):
        if (position := block.rfind(b"\n", 0, stop)) < 0:
            break
        quote_count -= block.count(b'"', position, stop)
        if quote_count % 2 == 0:
            return position + 1
        stop = position
    # A quote inside an unquoted value is an ordinary character.
    return block.rfind(b"\n") + 1
