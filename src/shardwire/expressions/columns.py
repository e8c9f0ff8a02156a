"""Resolves column names, in any letter case where that is unambiguous."""

from collections import Counter
from collections.abc import Sequence

import pyarrow as pa

from shardwire.errors import InvalidRequestError
from shardwire.limits import suggest_name


class ColumnResolver:
    def __init__(self, schema: pa.Schema) -> None:
        self._schema = schema
        self._indices_by_folded_name: dict[str, list[int]] = {}

    def list_matches(self, name: str) -> list[int]:
        index = self._schema.get_field_index(name)
        if index >= 0:
            return [index]
        if not self._indices_by_folded_name:
            for index, candidate in enumerate(self._schema.names):
                self._indices_by_folded_name.setdefault(candidate.casefold(), []).append(index)
        return self._indices_by_folded_name.get(name.casefold(), [])

    def split_path(self, parts: Sequence[str]) -> tuple[str, Sequence[str]]:
        """Return the column, whose name may have dots, and the struct fields of a dotted name."""
        for count in range(len(parts), 0, -1):
            matches = self.list_matches(name := ".".join(parts[:count]))
            if matches and (count == len(parts) or self._schema.field(matches[0]).type.num_fields):
                return name, parts[count:]
        return ".".join(parts), ()

    def get_index(self, name: str, hint: str = "") -> int:
        """`hint` ends the error message if no column has a similar name."""
        matches = self.list_matches(name)
        if not matches:
            suggestion = suggest_name(name, self._schema.names) or hint
            raise InvalidRequestError(f"unknown column {name[:256]!r}{suggestion}")
        if len(matches) > 1:
            candidates = [self._schema.field(index).name for index in matches]
            raise InvalidRequestError(f"column {name!r} is ambiguous: it matches {candidates}")
        return matches[0]


def resolve_columns(schema: pa.Schema, names: Sequence[str] | None) -> list[int]:
    """Return the schema index of each name, or of every column if `names` is None."""
    if names is None:
        return list(range(len(schema)))
    if isinstance(names, str) or not names:
        raise InvalidRequestError(f"columns must be a non-empty list of names, got {names!r}")
    indices = list(map(ColumnResolver(schema).get_index, names))
    duplicates = [
        schema.field(index).name for index, count in Counter(indices).items() if count > 1
    ]
    if duplicates:
        raise InvalidRequestError(f"duplicate columns: {duplicates}")
    return indices
