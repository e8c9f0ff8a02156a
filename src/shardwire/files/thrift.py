"""Edits integers in a Thrift compact protocol message, and copies every other byte.

Generated Thrift classes would drop the fields that a later version of the schema adds.
"""

from collections.abc import Mapping

# The field IDs from the root struct to a field. Lists add nothing to a path.
FieldPath = tuple[int, ...]

_TRUE, _FALSE, _I8, _I16, _I32, _I64, _DOUBLE, _BINARY, _LIST, _SET, _MAP, _STRUCT = range(1, 13)
_FIXED_SIZES = {_TRUE: 1, _FALSE: 1, _I8: 1, _DOUBLE: 8}
_LONG_LIST = 15


def add_to_fields(message: bytes, increments: Mapping[FieldPath, int]) -> bytes:
    """Return `message` with `increments` added to its non-negative integer fields."""
    editor = _Editor(message, increments)
    editor.visit_struct(())
    return bytes(editor.output) + message[editor.copied_bytes :]


class _Editor:
    def __init__(self, message: bytes, increments: Mapping[FieldPath, int]) -> None:
        self.output = bytearray()
        self.copied_bytes = 0
        self._message = message
        self._increments = increments
        self._position = 0

    def visit_struct(self, path: FieldPath) -> None:
        field_id = 0
        while header := self._read_byte():
            delta, value_type = divmod(header, 16)
            # Zigzag encoding doubles a non-negative integer.
            field_id = field_id + delta if delta else self._read_varint() // 2
            # A boolean field has its value in the header.
            if value_type not in (_TRUE, _FALSE):
                self._visit_value(value_type, (*path, field_id))

    def _visit_value(self, value_type: int, path: FieldPath) -> None:
        if value_type in (_I16, _I32, _I64):
            start, value = self._position, self._read_varint()
            if path in self._increments:
                self.output += self._message[self.copied_bytes : start]
                self._write_varint(value + 2 * self._increments[path])
                self.copied_bytes = self._position
        elif value_type == _STRUCT:
            self.visit_struct(path)
        elif value_type in (_LIST, _SET):
            count, item_type = divmod(self._read_byte(), 16)
            for _ in range(self._read_varint() if count == _LONG_LIST else count):
                self._visit_value(item_type, path)
        elif value_type == _BINARY:
            size = self._read_varint()
            self._position += size
        elif value_type in _FIXED_SIZES:
            self._position += _FIXED_SIZES[value_type]
        else:
            raise ValueError(f"Thrift field {path} has the unsupported {value_type=}")

    def _read_byte(self) -> int:
        self._position += 1
        return self._message[self._position - 1]

    def _read_varint(self) -> int:
        value = shift = 0
        while (byte := self._read_byte()) & 0x80:
            value |= (byte & 0x7F) << shift
            shift += 7
        return value | byte << shift

    def _write_varint(self, value: int) -> None:
        while value >= 0x80:
            self.output.append(value & 0x7F | 0x80)
            value >>= 7
        self.output.append(value)
