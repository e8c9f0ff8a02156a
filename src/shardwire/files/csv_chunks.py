"""Cuts CSV text into chunks of whole rows, and checks their quotes, which Arrow does not."""

import re
from codecs import BOM_UTF8
from collections.abc import Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from shardwire.files.formats import MAX_CSV_ROW_BYTES, CsvOptions

_LINE_PATTERN = re.compile(rb"[^\r\n]*+(?:\r\n?|\n)")
_QUOTE_HINT = "see --no-quoting and --escape-character"


class CsvSplitter:
    """`options.delimiter` must be set. Malformed text raises ValueError."""

    def __init__(self, options: CsvOptions) -> None:
        self._options = options
        delimiter = rf"\x{ord(options.delimiter or ''):02x}"
        escape = rf"\x{ord(options.escape_character):02x}" if options.escape_character else ""
        escaped = f"|{escape}(?s:.)" if escape else ""
        separators = rf"\r\n{delimiter}"
        padding = "" if options.delimiter == " " else " *+"
        quoted = f'"(?:[^"{escape}]++|""{escaped})*+"{padding}'
        value = f"(?:[^{separators}{escape}]++{escaped})*+"
        if options.has_quoting:
            # A quote inside an unquoted value is an ordinary character.
            value = f'(?:{quoted}|(?:[^"{separators}{escape}]{escaped}){value}|)'
        leading_values = f"(?:{value}{delimiter})*+"
        row = rf"{leading_values}{value}(?:\r\n?|\n)"
        self._row_pattern = re.compile(row.encode())
        self._last_value_pattern = re.compile(f"({leading_values})({quoted})?".encode())
        # Arrow's engine never backtracks, and has no possessive quantifiers.
        self._rows_pattern = f"^(?:{row.replace('*+', '*').replace('++', '')})+"
        self._escape = (options.escape_character or "").encode()
        self._special_bytes = self._escape + b'"' * options.has_quoting

    def iterate_chunks(self, stream: pa.NativeFile, block_bytes: int) -> Iterator[bytes]:
        """Yield the rows of a UTF-8 stream, from the header on. Each ends in a line break."""
        text, skipped_count = stream.read(len(BOM_UTF8)).removeprefix(BOM_UTF8), 0
        is_before_header, is_last = not self._options.column_names, False
        while not is_last:
            # The size grows with a long row, so that its start is not scanned for every block.
            text += stream.read(max(block_bytes, len(text) // 2))
            next_byte = stream.read(1)
            is_last = not next_byte
            if next_byte == b"\n":
                # A chunk must not end between the two bytes of CRLF.
                text, next_byte = text + next_byte, b""
            if is_last and text and not text.endswith((b"\r", b"\n")):
                text += b"\n"
            start = 0
            while skipped_count < self._options.skip_rows:
                if not (line := _LINE_PATTERN.match(text, start)):
                    start = len(text)
                    break
                start, skipped_count = line.end(), skipped_count + 1
            text = text[start:].lstrip(b"\r\n") if is_before_header else text[start:]
            if stop := self._find_rows_end(text):
                chunk, text, is_before_header = text[:stop], text[stop:], False
                yield self._protect_literal_escapes(chunk)
            if text:
                self._check_incomplete_row(text, is_last)
            text += next_byte

    def split_first_row(self, chunk: bytes) -> tuple[bytes, bytes]:
        stop = match.end() if (match := self._row_pattern.match(chunk)) else 0
        return chunk[:stop], chunk[stop:]

    def _find_rows_end(self, text: bytes) -> int:
        """Return the size of the complete, well-formed rows at the start of `text`."""
        if not any(byte in text for byte in self._special_bytes):
            return max(text.rfind(b"\n"), text.rfind(b"\r")) + 1
        remainder = pc.replace_substring_regex(wrap_bytes(text), self._rows_pattern, "")
        return len(text) - int(pc.binary_length(remainder)[0].as_py())

    def _check_incomplete_row(self, text: bytes, is_last: bool) -> None:
        match = self._last_value_pattern.match(text)
        assert match is not None
        excerpt = text[match.end(1) : match.end(1) + 60].decode(errors="replace")
        if self._options.has_quoting and match[2] and match.end() < len(text):
            character = chr(text[match.end()])
            hint = f"pass --delimiter {character!r}" if character in ",;|\t" else _QUOTE_HINT
            raise ValueError(f"text follows the closing quote of the value at {excerpt!r}; {hint}")
        if not is_last and len(text) <= MAX_CSV_ROW_BYTES:
            return
        limit = f"the row limit of {MAX_CSV_ROW_BYTES} bytes"
        if self._options.has_quoting and excerpt.startswith('"') and not match[2]:
            state = "never closed" if is_last else f"not closed within {limit}"
            raise ValueError(f"the quote before {excerpt[1:]!r} is {state}; {_QUOTE_HINT}")
        problem = "ends in the escape character" if is_last else f"exceeds {limit}"
        raise ValueError(f"the row with the value {excerpt!r} {problem}")

    def _protect_literal_escapes(self, chunk: bytes) -> bytes:
        r"""Double an escape character before a letter or digit. Arrow would turn \N into N."""
        if not self._escape or self._escape not in chunk:
            return chunk
        escape = re.escape(self._escape)
        pattern = rb"(%b[^0-9A-Za-z\x80-\xff])|(%b)" % (escape, escape)
        return re.sub(pattern, lambda match: match[1] or match[2] * 2, chunk)


def wrap_bytes(data: bytes) -> pa.Array:
    """For Arrow's regular expressions, which take linear time and release the GIL."""
    buffers = [None, pa.py_buffer(np.array([0, len(data)], np.int64)), pa.py_buffer(data)]
    return pa.Array.from_buffers(pa.large_binary(), 1, buffers)
