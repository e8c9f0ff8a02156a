"""A pyarrow dataset of one pinned version.

Python callers, DuckDB among them, use `scanner`, which pushes columns and filters down. Native
callers, such as joins and unions, bypass it. They see row ranges as the files of a virtual file
system, and so get the same rows.
"""

import atexit
import threading
import time
import weakref
from collections.abc import Callable, Iterator, Mapping
from itertools import pairwise
from typing import Any, Self

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.dataset as ds
from pyarrow.fs import FileSystemHandler, PyFileSystem

from shardwire.client.arrow_expressions import parse_expression
from shardwire.client.dictionaries import decode_dictionary
from shardwire.client.pinning import PinnedVersion, VersionReference
from shardwire.client.pushdown import build_filter, list_column_names
from shardwire.errors import InvalidRequestError
from shardwire.model.categories import has_order
from shardwire.model.leaves import has_nested_type, list_leaf_types, map_leaves
from shardwire.model.statement_time import bind_time, split_time
from shardwire.rpc.delegation import ReadRestriction

_FRAGMENT_BYTES = 32 << 20
_DEFAULT_BATCH_SIZE = 1 << 17
_EXIT_TIMEOUT_SECONDS = 5.0
# In this time, an Arrow thread that is between two calls makes the next one.
_EXIT_DELAY_SECONDS = 0.05


class ArrayDataset(ds.UnionDataset):  # type: ignore[misc]
    """The version stays pinned until `close`, or until this object is garbage-collected."""

    def __init__(self, pinned: PinnedVersion) -> None:
        description = pinned.description
        row_count = description.row_count
        count = min(row_count, description.logical_bytes // _FRAGMENT_BYTES + 1)
        bounds = {row_count * index // max(count, 1) for index in range(count + 1)}
        bounds.update(_list_dictionary_bounds(pinned))
        files = ds.FileSystemDataset.from_paths(
            [f"{start}-{stop}" for start, stop in pairwise(sorted(bounds))],
            description.schema,
            ds.IpcFileFormat(),
            PyFileSystem(_RowRangeFiles(pinned)),
        )
        super().__init__(description.schema, [files])
        self._pinned = pinned
        self._filter: pc.Expression | None = None

    @property
    def version(self) -> str:
        return self._pinned.description.version

    def scanner(self, columns: Any = None, filter: Any = None, **options: Any) -> Any:
        """Return a scanner that can be run once."""
        if not isinstance(filter, pc.Expression | None):
            return super().scanner(columns, filter, **options)
        return self._create_scanner(columns, filter, None, options)

    def head(self, num_rows: int, columns: Any = None, filter: Any = None, **options: Any) -> Any:
        return self._create_scanner(columns, filter, max(num_rows, 0), options).head(num_rows)

    def count_rows(self, filter: Any = None, **options: Any) -> int:
        if self._add_filter(filter) is None:
            return self._pinned.description.row_count
        return int(self.scanner([], filter, **options).count_rows())

    def filter(self, expression: pc.Expression) -> Self:
        filtered: Self = super().filter(expression)
        filtered._pinned, filtered._filter = self._pinned, self._add_filter(expression)
        return filtered

    def close(self) -> None:
        """Release the pin. Scans that have started keep their own."""
        self._pinned.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __reduce__(self) -> tuple[Callable[..., "ArrayDataset"], tuple[object, ...]]:
        where = None
        if self._filter is not None:
            where, _ = build_filter(parse_expression(self._filter, self.schema), self.schema)
        self._pinned.start_handover()
        restriction = ReadRestriction(None, bind_time(where, 0))
        return _unpickle_dataset, (self._pinned.build_reference(restriction), self._filter)

    def __repr__(self) -> str:
        return f"<shardwire dataset {self._pinned.description.name!r}, version {self.version}>"

    def _add_filter(self, expression: pc.Expression | None) -> pc.Expression | None:
        if self._filter is None or expression is None:
            return self._filter if expression is None else expression
        return self._filter & expression

    def _create_scanner(
        self, columns: Any, filter: pc.Expression | None, limit: int | None, options: dict[str, Any]
    ) -> ds.Scanner:
        # This reads nothing, and raises Arrow's own errors for the arguments.
        native_scanner = super().scanner(columns, filter, **options)
        schema, where, remainder = self.schema, None, self._add_filter(filter)
        if isinstance(columns, Mapping):
            nodes = [parse_expression(each, schema) for each in columns.values()]
            names = set[str]().union(*map(list_column_names, nodes))
        elif isinstance(columns, list | None):
            names = set(schema.names if columns is None else columns)
        else:
            return native_scanner
        if remainder is not None:
            predicate = parse_expression(remainder, schema)
            where, is_complete = build_filter(predicate, schema)
            if (restriction := self._pinned.restriction) and restriction.where:
                # An unpickled dataset may send only the filter with which it was pickled.
                is_complete &= where == split_time(restriction.where)[0]
                where = restriction.where
            if is_complete:
                remainder = None
            else:
                names, limit = names | list_column_names(predicate), None
        # Arrow resolves other names itself: dot paths, and fields such as `__filename`.
        if names.issubset(schema.names) and not any(name.startswith(".") for name in names):
            schema = pa.schema([each for each in schema if each.name in names], schema.metadata)
        batch_size = options.get("batch_size", _DEFAULT_BATCH_SIZE)
        batches = _guard_exit(_read_batches(self._pinned, schema, where, limit, batch_size))
        return ds.Scanner.from_batches(
            batches, schema=schema, columns=columns, filter=remainder, **options
        )


def _unpickle_dataset(reference: VersionReference, filter: pc.Expression | None) -> ArrayDataset:
    pinned = reference.open_copy()
    return ArrayDataset(pinned) if filter is None else ArrayDataset(pinned).filter(filter)


def _read_batches(
    pinned: PinnedVersion, schema: pa.Schema, where: str | None, limit: int | None, batch_size: int
) -> Iterator[pa.RecordBatch]:
    with pinned.read(columns=pinned.choose_columns(schema.names), where=where, limit=limit) as rows:
        for batch in rows:
            batch = batch.select(schema.names).replace_schema_metadata(schema.metadata)
            # A batch without rows has the categories.
            for start in range(0, max(len(batch), 1), batch_size):
                yield batch.slice(start, batch_size)


class _RowRangeFiles(FileSystemHandler):  # type: ignore[misc]
    """The path "start-stop" is an IPC file with those rows."""

    def __init__(self, pinned: PinnedVersion) -> None:
        self._pinned = pinned

    def get_type_name(self) -> str:
        return "shardwire"

    def normalize_path(self, path: str) -> str:
        return path

    def open_input_file(self, path: str) -> pa.BufferReader:
        return next(_guard_exit(map(self._build_file, [path])))

    def _build_file(self, path: str) -> pa.BufferReader:
        table = self._pinned.read(rows=range(*map(int, path.split("-")))).read_all()
        for index, field in enumerate(table.schema):
            column = _unify_dictionaries(table[index], field)
            table = table.set_column(index, field.with_type(column.type), column)
        sink = pa.BufferOutputStream()
        with pa.ipc.new_file(sink, table.schema) as writer:
            writer.write_table(table)
        return pa.BufferReader(sink.getvalue())

    def _refuse_operation(self, *arguments: object) -> None:
        raise NotImplementedError("the fragments of a Shardwire dataset can only be scanned")

    get_file_info = get_file_info_selector = create_dir = delete_dir = _refuse_operation
    delete_dir_contents = delete_root_dir_contents = delete_file = move = _refuse_operation
    copy_file = open_input_stream = open_output_stream = open_append_stream = _refuse_operation


def _has_list_view(data_type: pa.DataType) -> bool:
    return has_nested_type(data_type, pa.ListViewType, pa.LargeListViewType)


def _list_dictionary_bounds(pinned: PinnedVersion) -> Iterator[int]:
    """Arrow has no cast to a list view, so a fragment ends before its dictionary would overflow.

    That takes a read of such columns. Wider indices cannot overflow within a fragment.
    """
    names = [
        field.name
        for field in pinned.description.schema
        if _has_list_view(field.type)
        and any(
            isinstance(each, pa.DictionaryType) and each.bit_width < 32
            for each in list_leaf_types(field.type)
        )
    ]
    if not names or pinned.restriction is not None:
        return
    start_row, unified = 0, list[pa.RecordBatch]()
    with pinned.read(columns=names) as rows:
        for batch in rows:
            try:
                # An empty slice keeps its dictionaries.
                unified = [_unify_batches([*unified, batch[:0]])]
            except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
                unified = [batch[:0]]
                yield start_row
            start_row += len(batch)


def _unify_batches(batches: list[pa.RecordBatch]) -> pa.RecordBatch:
    """Return the first batch, with the dictionaries of all."""
    table = pa.Table.from_batches(batches).unify_dictionaries()
    return pa.RecordBatch.from_arrays([c.chunk(0) for c in table.columns], schema=table.schema)


def _unify_dictionaries(column: pa.ChunkedArray, field: pa.Field) -> pa.ChunkedArray:
    """A file has one dictionary. If that cannot hold all values, the scan encodes each batch."""
    try:
        return column.unify_dictionaries()
    except (pa.ArrowInvalid, pa.ArrowNotImplementedError):
        if has_order(field) or _has_list_view(field.type):
            raise InvalidRequestError(
                f"column {field.name!r} has more values than {field.type} can hold in one "
                "fragment: widen its index type with alter_column"
            ) from None
    chunks = [map_leaves(decode_dictionary, chunk) for chunk in column.chunks]
    return pa.chunked_array(chunks)


class _ExitGuard(Iterator[Any]):
    """The interpreter aborts if it exits while one of Arrow's threads is running Python code."""

    is_exiting = False

    def __init__(self, items: Iterator[Any]) -> None:
        self._items = items
        self.lock = threading.Lock()

    def __next__(self) -> Any:
        with self.lock:
            if _ExitGuard.is_exiting:
                raise InvalidRequestError("cannot scan a dataset while the interpreter exits")
            return next(self._items)


_guards = weakref.WeakSet[_ExitGuard]()


def _guard_exit(items: Iterator[Any]) -> Iterator[Any]:
    _guards.add(guard := _ExitGuard(items))
    return guard


@atexit.register
def _stop_scans() -> None:
    _ExitGuard.is_exiting, deadline = True, time.monotonic() + _EXIT_TIMEOUT_SECONDS
    if locks := [guard.lock for guard in list(_guards)]:
        while any(lock.locked() for lock in locks) and time.monotonic() < deadline:
            time.sleep(_EXIT_DELAY_SECONDS)
        time.sleep(_EXIT_DELAY_SECONDS)
