"""Finds the pandas dtypes that every row range of a read has, whichever values it holds."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import chain

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.compute as pc

from shardwire.arrays.messages import OPEN_READ, OpenReadRequest
from shardwire.client.dictionaries import decode_dictionary, get_large_form, recode_column
from shardwire.client.pandas_frames import (
    MIN_INEXACT_INTEGER,
    NANOSECOND_TIME,
    convert_table,
    has_inexact_integers,
    has_nanosecond_objects,
    list_index_names,
)
from shardwire.client.parallel import Result, map_parallel
from shardwire.client.pinning import PinnedVersion
from shardwire.errors import InsufficientMemoryError, InvalidRequestError
from shardwire.model.categories import find_enum_key, has_order
from shardwire.model.column_spec import quote_name, quote_text
from shardwire.model.statement_time import split_time
from shardwire.query.messages import MAX_TIMEOUT_SECONDS

# Every task carries the categories, so an unordered column with more becomes plain strings.
_MAX_CATEGORY_COUNT = 100_000
# With the longest names, a query of this many columns stays within the limit of its length.
_MAX_QUERIED_COLUMN_COUNT = 80
# The lists of categories in one query share these bytes.
_MAX_LISTED_CATEGORY_BYTES = 160_000
_QUERY_THREAD_COUNT = 8
_SEARCH_ROWS_PER_COLUMN = 8
# A read takes longer to start than a query, but less time for each column.
_MAX_SEARCH_QUERY_COLUMN_COUNT = 8
_SAMPLE_ROWS_PER_CATEGORY = 4
# Unlike NOT BETWEEN, bounds can exclude this in a column with nulls.
_INEXACT_CONDITION = f"{{0}} >= {MIN_INEXACT_INTEGER} OR {{0}} <= -{MIN_INEXACT_INTEGER}"
# Up to this many rows, and values in all, one read costs less than a query for each column.
_MAX_READ_ROW_COUNT, _MAX_READ_VALUE_COUNT = 100_000, 20_000_000


@dataclass(frozen=True)
class FrameTypes:
    # The integer columns with a null that become float64, as in `read_pandas`, and their types.
    promoted_types: Mapping[str, pa.DataType]
    # The other integer and boolean columns that may have a null, and those with nanoseconds.
    nullable_names: frozenset[str]
    # All values of each dictionary column, or None if it becomes plain strings.
    categories: Mapping[str, pa.Array | None]

    def convert_table(self, table: pa.Table) -> pd.DataFrame:
        for index, field in enumerate(table.schema):
            if field.name in self.categories:
                column = _convert_dictionaries(table[index], self.categories[field.name])
                table = table.set_column(index, field.name, column)
            elif field.name in self.promoted_types:
                table = table.set_column(index, field.name, table[index].cast(pa.float64(), False))
        return convert_table(table, self.nullable_names, use_threads=False)


def _convert_dictionaries(column: pa.ChunkedArray, values: pa.Array | None) -> pa.ChunkedArray:
    value_type = get_large_form(column.type.value_type)
    if values is None:
        return pa.chunked_array(list(map(decode_dictionary, column.chunks)), value_type)
    dictionaries = [each.dictionary.cast(values.type) for each in column.chunks]
    if dictionaries and all(map(values.equals, dictionaries)):
        return column
    data_type = pa.dictionary(pa.int32(), value_type, column.type.ordered)
    # A column without chunks would have no categories.
    chunks = column.chunks or [pa.nulls(0, data_type)]
    return pa.chunked_array([recode_column(each, values, data_type) for each in chunks])


def find_frame_types(
    pinned: PinnedVersion, empty: pa.Table, expressions: Mapping[str, str] | None, where: str | None
) -> FrameTypes:
    """`empty` is the result of the read for no rows, which has the recorded categories."""
    stored_names = _find_stored_names(pinned.description.schema, empty.schema, expressions)
    texts = expressions or {name: quote_name(name) for name in empty.schema.names}
    recorded = {
        field.name: _unite_values(*(chunk.dictionary for chunk in column.chunks))
        for field, column in zip(empty.schema, empty.columns, strict=True)
        if pa.types.is_dictionary(field.type)
    }
    # The record of a Polars Enum has all values.
    open_fields = [
        field
        for field in map(empty.schema.field, recorded)
        if not (find_enum_key(field) and field.name in stored_names)
    ]
    selection = _Selection(pinned, texts, stored_names, where)
    fields = _list_unmasked_fields(empty)
    is_inexact = selection.find_nulls(fields)
    categories = selection.find_categories(open_fields, recorded)
    promoted_types = {
        field.name: field.type
        for field in fields
        if field.type != pa.bool_() and not is_inexact.get(field.name, True)
    }
    nullable_names = is_inexact.keys() - promoted_types
    nullable_names.update(
        field.name
        for field in empty.schema
        if field.type == NANOSECOND_TIME
        or (field.type.num_fields and has_nanosecond_objects(field.type))
    )
    return FrameTypes(promoted_types, frozenset(nullable_names), recorded | categories)


def _list_unmasked_fields(empty: pa.Table) -> list[pa.Field]:
    """Return the integer and boolean fields that allow a null, and whose dtype does not."""
    index_names = list_index_names(empty.schema)
    names = [name for name in empty.schema.names if name not in index_names]
    dtypes = zip(names, convert_table(empty).dtypes, strict=True)
    masked_names = {name for name, dtype in dtypes if not isinstance(dtype, np.dtype)}
    return [
        field
        for field in empty.schema
        if pa.types.is_integer(field.type) or field.type == pa.bool_()
        if field.nullable and field.name not in masked_names
    ]


def _find_stored_names(
    stored: pa.Schema, schema: pa.Schema, expressions: Mapping[str, str] | None
) -> dict[str, str]:
    """Return the name of the stored column for each output that only repeats one."""
    if expressions is None:
        return {name: name for name in schema.names}
    fields = {quote_name(field.name): field for field in stored}
    fields |= {field.name: field for field in stored if field.name.isidentifier()}
    return {
        name: fields[text].name
        for name, text in expressions.items()
        if text in fields and fields[text].type == schema.field(name).type
    }


class _Selection:
    """Finds the nulls and the categories of the rows that `where` selects."""

    def __init__(
        self,
        pinned: PinnedVersion,
        texts: Mapping[str, str],
        stored_names: Mapping[str, str],
        where: str | None,
    ) -> None:
        self._pinned, self._texts = pinned, texts
        self._stored_names, self._where = stored_names, where
        self._row_count = self._count_candidate_rows()
        # Stored dictionaries are inspected without the filter, which may cost more than they do,
        # unless it excludes shards.
        self._shard_filter = where if self._row_count < pinned.description.row_count else None

    def find_nulls(self, fields: list[pa.Field]) -> dict[str, bool]:
        """Return, for each of `fields` that has a null, whether a float64 may round its values."""
        stored = [field for field in fields if field.name in self._stored_names]
        computed = [field for field in fields if field.name not in self._stored_names]
        return dict(
            chain(
                _map_batches(self._search_nulls, stored), _map_batches(self._count_nulls, computed)
            )
        )

    def find_categories(
        self, fields: list[pa.Field], recorded: Mapping[str, pa.Array]
    ) -> dict[str, pa.Array | None]:
        """The result may omit the columns that have only `recorded` values."""
        names = [field.name for field in fields]
        if names and self._row_count <= min(
            _MAX_READ_ROW_COUNT, _MAX_READ_VALUE_COUNT / len(names)
        ):
            table = self._read_columns(names, self._where).read_all()
            return {f.name: _list_categories(table[f.name], f, recorded[f.name]) for f in fields}
        max_bytes = _MAX_LISTED_CATEGORY_BYTES / min(len(names) or 1, _MAX_QUERIED_COLUMN_COUNT)
        listed = [
            field
            for field in fields
            if field.name in self._stored_names
            and get_large_form(field.type.value_type) == pa.large_string()
            and len(recorded[field.name])
            and recorded[field.name].nbytes <= max_bytes
        ]
        complete_names = {field.name for field in listed}
        complete_names -= set(_map_batches(partial(self._search_unrecorded, recorded), listed))
        fields = [field for field in fields if field.name not in complete_names]
        results = map_parallel(
            lambda field: self._query_categories(field, recorded[field.name]),
            fields,
            _QUERY_THREAD_COUNT,
        )
        return {field.name: values for field, values in zip(fields, results, strict=True)}

    def _count_candidate_rows(self) -> int:
        """Return the row count of the shards whose bounds allow a match. This reads no row."""
        description = self._pinned.description
        if self._where is None:
            return description.row_count
        columns = tuple(self._pinned.choose_columns([*self._stored_names.values()][:1]))
        request = OpenReadRequest(
            description.name, columns, where=self._where, version_id=description.version
        )
        plan = self._pinned.client._session.control.call(OPEN_READ, request)
        excluded = (plan.shards[index].shard.row_count for index in plan.excluded_indices)
        return sum(signed.shard.row_count for signed in plan.shards) - sum(excluded)

    def _read_columns(
        self, names: list[str], where: str | None, limit: int | None = None
    ) -> pa.RecordBatchReader:
        columns = {name: self._texts[name] for name in names}
        return self._pinned.read(columns=columns, where=where, limit=limit)

    def _run_query(self, outputs: list[str], where: str | None, limit: str = "") -> pa.Table:
        name, version = self._pinned.description.name, self._pinned.description.version
        # A line break ends a comment. The comment that fixes now() must end the statement.
        bound = next(
            (each for each in [*self._texts.values(), self._where or ""] if split_time(each)[1]), ""
        )
        clauses = [
            f"WHERE {where}" if where else "",
            limit,
            bound.removeprefix(split_time(bound)[0]),
        ]
        # The array's name would qualify a dotted name, which in a read is a field of a struct.
        source = f"FROM {quote_name(name)} AS {quote_name(version)}"
        sql = "\n".join([f"SELECT {', '.join(outputs)}", source, *clauses])
        return self._pinned.client.query(sql, version=version, timeout=MAX_TIMEOUT_SECONDS)

    def _search_columns(
        self,
        conditions: Mapping[str, str],
        has_match: Callable[[str, pa.ChunkedArray], bool],
        where: str | None,
    ) -> set[str]:
        """Return the columns whose condition holds on a row. `has_match` tests it on the client.

        A query ends at its first rows, and skips blocks whose bounds or headers exclude a match.
        """
        remaining = dict(conditions)
        while remaining:
            limit = 1 + _SEARCH_ROWS_PER_COLUMN * (len(remaining) - 1)
            try:
                table = self._fetch_rows(
                    [*remaining], " OR ".join(remaining.values()), where, limit
                )
            except InvalidRequestError:
                # The filter fails on some row, or has become too long. A superset is safe.
                return self._search_columns(conditions, has_match, None) if where else {*conditions}
            if not (names := [name for name in remaining if has_match(name, table[name])]):
                break
            for name in names:
                del remaining[name]
            if len(table) < limit:
                break
        return conditions.keys() - remaining

    def _fetch_rows(
        self, names: list[str], condition: str, where: str | None, limit: int
    ) -> pa.Table:
        if where:
            # The comment that fixes now() must end the filter.
            text = split_time(where)[0]
            condition = f"({condition}) AND ({text}\n){where.removeprefix(text)}"
        if len(names) > _MAX_SEARCH_QUERY_COLUMN_COUNT:
            return self._read_columns(names, condition, limit).read_all()
        outputs = [f"{self._texts[name]} AS c{index}" for index, name in enumerate(names)]
        return self._run_query(outputs, condition, f"LIMIT {limit}").rename_columns(names)

    def _search_nulls(self, fields: Sequence[pa.Field]) -> list[tuple[str, bool]]:
        conditions = {field.name: f"{self._texts[field.name]} IS NULL" for field in fields}
        names = self._search_columns(conditions, lambda _, values: values.null_count, self._where)
        conditions = {
            field.name: _INEXACT_CONDITION.format(self._texts[field.name])
            for field in fields
            if field.name in names and field.type.bit_width == 64
        }
        inexact_names = self._search_columns(
            conditions, lambda _, values: has_inexact_integers(values), self._where
        )
        return [(name, name in inexact_names) for name in names]

    def _search_unrecorded(
        self, recorded: Mapping[str, pa.Array], fields: Sequence[pa.Field]
    ) -> list[str]:
        """Return the names of the `fields` that have a value outside `recorded`."""

        def build_condition(name: str) -> str:
            values = recorded[name].cast(pa.large_string()).to_pylist()
            return f"{self._texts[name]} NOT IN ({', '.join(map(quote_text, values))})"

        def has_unrecorded(name: str, column: pa.ChunkedArray) -> bool:
            values = _unite_values(recorded[name], _list_used_values(column))
            return len(values) > len(recorded[name])

        conditions = {field.name: build_condition(field.name) for field in fields}
        return list(self._search_columns(conditions, has_unrecorded, self._shard_filter))

    def _count_nulls(self, fields: Sequence[pa.Field]) -> list[tuple[str, bool]]:
        """Like `_search_nulls`, with one evaluation of each expression."""
        # A float64 holds every narrower integer, so those need no bounds, and no scan.
        functions = [
            (field.name, function)
            for field in fields
            for function in (("count", "min", "max") if field.type.bit_width == 64 else ("count",))
        ]
        outputs = [f"{function}({self._texts[name]}\n)" for name, function in functions]
        try:
            result = self._run_query(["count(*)", *outputs], self._where)
        except InvalidRequestError:
            # An expression fails on some row, or the statement exceeds a limit that a read meets.
            return [(field.name, True) for field in fields]
        row_count, *results = (value.as_py() or 0 for [value] in result.columns)
        values = dict(zip(functions, results, strict=True))
        return [
            (
                name,
                max(-values.get((name, "min"), 0), values.get((name, "max"), 0))
                >= MIN_INEXACT_INTEGER,
            )
            for name in (field.name for field in fields)
            if values[name, "count"] < row_count
        ]

    def _query_categories(self, field: pa.Field, recorded: pa.Array) -> pa.Array | None:
        """Appends, updates and expressions can give values that no recorded dictionary has."""
        where = self._shard_filter if field.name in self._stored_names else self._where
        if not (len(recorded) or has_order(field)) and self._starts_with_many_values(field, where):
            return None
        values, output = None, f"DISTINCT {self._texts[field.name]}"
        with suppress(InsufficientMemoryError, InvalidRequestError):
            [distinct] = self._run_query(
                [output], where, f"LIMIT {_MAX_CATEGORY_COUNT + 1}"
            ).columns
            values = _add_distinct_values(recorded, distinct)
        if not has_order(field) or (values is not None and len(values) - len(recorded) <= 1):
            return values
        # Only the blocks have the order of several such values.
        with self._read_columns([field.name], where) as reader:
            return _read_categories((batch[0] for batch in reader), recorded, values)

    def _starts_with_many_values(self, field: pa.Field, where: str | None) -> bool:
        """Return whether the first rows exceed the limit of categories. DISTINCT scans all rows."""
        limit = _SAMPLE_ROWS_PER_CATEGORY * _MAX_CATEGORY_COUNT
        if self._row_count < _SAMPLE_ROWS_PER_CATEGORY * limit:
            return False
        with suppress(InvalidRequestError):
            [column] = self._read_columns([field.name], where, limit).read_all().columns
            return len(_list_used_values(column)) > _MAX_CATEGORY_COUNT
        return False


def _map_batches(
    function: Callable[[Sequence[pa.Field]], list[Result]], fields: Sequence[pa.Field]
) -> Iterator[Result]:
    starts = range(0, len(fields), _MAX_QUERIED_COLUMN_COUNT)
    batches = [fields[start : start + _MAX_QUERIED_COLUMN_COUNT] for start in starts]
    return chain.from_iterable(map_parallel(function, batches, _QUERY_THREAD_COUNT))


def _unite_values(*arrays: pa.Array | pa.ChunkedArray) -> pa.Array:
    chunks = [chunk for each in arrays for chunk in getattr(each, "chunks", [each])]
    binary_chunks = [chunk.cast(pa.large_binary()) for chunk in chunks]
    return pa.chunked_array(binary_chunks, pa.large_binary()).unique().drop_null()


def _list_used_values(column: pa.ChunkedArray) -> pa.Array:
    if not pa.types.is_dictionary(column.type):
        return _unite_values(column)
    return _unite_values(
        *(
            each.dictionary.cast(pa.large_binary()).take(each.indices.unique())
            for each in column.chunks
        )
    )


def _add_distinct_values(
    recorded: pa.Array, distinct: pa.Array | pa.ChunkedArray
) -> pa.Array | None:
    if len(distinct) > _MAX_CATEGORY_COUNT:
        return None
    return _unite_values(recorded, _unite_values(distinct).sort())


def _list_categories(
    column: pa.ChunkedArray, field: pa.Field, recorded: pa.Array
) -> pa.Array | None:
    values = _read_categories(column.chunks, recorded, None)
    return values if has_order(field) else _add_distinct_values(recorded, values)


def _read_categories(
    chunks: Iterable[pa.DictionaryArray], recorded: pa.Array, expected: pa.Array | None
) -> pa.Array:
    """Return the categories in the order of `read_pandas`. Stop once all of `expected` are seen."""
    values = recorded
    for chunk in chunks:
        values = _unite_values(values, chunk.dictionary)
        if expected is not None and pc.all(pc.is_in(expected, values)).as_py():
            break
    return values
