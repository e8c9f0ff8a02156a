"""Arrays as Dask data frames."""

import socket
import time
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import cache, partial
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from shardwire.arrays.categories import list_dictionary_indices
from shardwire.arrays.messages import MAX_STAGED_SHARD_COUNT, WriteMode
from shardwire.client.arguments import convert_argument, convert_columns
from shardwire.client.client import Client, DelegatingClient
from shardwire.client.dictionaries import recode_column
from shardwire.client.pinning import PinnedVersion
from shardwire.client.sources import align_types, convert_data
from shardwire.errors import InvalidRequestError
from shardwire.files.common_types import find_common_type
from shardwire.model.column_spec import bind_column_times, describe_columns
from shardwire.model.leaves import has_nested_type, iterate_leaves, list_leaf_types, map_leaf_types
from shardwire.model.schema import is_string_type
from shardwire.model.statement_time import bind_time
from shardwire.rpc.delegation import ReadRestriction
from shardwire.system.extras import require_extra

with require_extra("dask"):
    import dask
    import dask.dataframe as dd
    import distributed
    import pandas as pd
    from dask.dataframe.extensions import make_array_nonempty
    from dask.dataframe.utils import UNKNOWN_CATEGORIES, meta_nonempty
    from dask.task_spec import Task
    from distributed.shuffle._shuffle import DataFrameShuffleSpec

    from shardwire.client.dask_shuffle import ExactShuffleSpec
    from shardwire.client.frame_types import find_frame_types
    from shardwire.client.pandas_frames import MIN_INEXACT_INTEGER, list_index_names
    from shardwire.client.pandas_objects import ExactObjectArray, ExactObjectDtype

# Readers need no kernels.
if TYPE_CHECKING:
    from shardwire.client.staged_write import ShardResult, WriteHandle

_CLEARING_DELAY_SECONDS = 1.0
# The classes of Dask's expressions that only select or move the rows and columns of a frame.
_SELECTING_OPERATIONS = {
    *("Projection", "Drop", "Filter", "Query", "Loc", "DropnaFrame", "DropDuplicates", "Sample"),
    *("Head", "Tail", "Partitions", "Repartition", "RearrangeByColumn", "SortValues", "ResetIndex"),
}


def _build_sample_objects(dtype: ExactObjectDtype) -> ExactObjectArray:
    """Dask infers the result of an operation from sample values of each dtype."""
    return ExactObjectArray(meta_nonempty(pd.Series(dtype=object)).to_numpy(copy=True))


make_array_nonempty.register(ExactObjectDtype, _build_sample_objects)


@dataclass(frozen=True)
class _RowRange:
    rows: range
    # The name and the addresses of the host from which `rows` are read.
    hosts: tuple[str, ...]


def read_array(
    client: Client,
    name: str,
    *,
    columns: Sequence[str] | Mapping[str, str] | None = None,
    where: str | None = None,
    version: str | None = None,
) -> dd.DataFrame:
    """Return a frame of one version, with one partition for each entry of `list_partitions`.

    The version stays pinned while the frame, or a task of it, exists in any process. On a
    distributed scheduler, tasks prefer the hosts that store their rows.
    """
    pinned = PinnedVersion.open(client, name, version)
    try:
        reader = _PartitionReader(pinned, columns, where)
        partitions = client.list_partitions(name, version=pinned.description.version)
    except BaseException:
        pinned.close()
        raise
    ranges = [
        _RowRange(each.rows, _resolve_host(each.hosts[0]) if each.hosts else ())
        for each in partitions
    ] or [_RowRange(range(0), ())]
    divisions = None
    if reader.has_row_labels and all(each.rows for each in ranges):
        divisions = [*(each.rows.start for each in ranges), ranges[-1].rows.stop - 1]
    # The conversion would turn decimals, dates and bytes into text.
    with dask.config.set({"dataframe.convert-string": False}):
        frame: dd.DataFrame = dd.from_map(
            reader, ranges, meta=reader.meta, divisions=divisions, label="read-shardwire"
        )
    return frame


class _PartitionReader:
    def __init__(self, pinned: PinnedVersion, columns: Any, where: str | None) -> None:
        # now() has one value in all partitions.
        unix_seconds = time.time()
        where = bind_time(convert_argument("where", where, str | None), unix_seconds)
        columns = describe_columns(bind_column_times(convert_columns(columns), unix_seconds))
        self._pinned, self._where = pinned, where
        self._expressions = columns if isinstance(columns, dict) else None
        if isinstance(columns, list):
            index_names = list_index_names(pinned.description.schema)
            columns = [*columns, *(each for each in index_names if each not in columns)]
        # This validates the arguments, and moves no rows.
        empty = pinned.read(columns=columns, where=where, rows=range(0)).read_all()
        self._index_names = list_index_names(empty.schema)
        self.types = find_frame_types(pinned, empty, self._expressions, where)
        # The columns whose dtypes do not tell their types.
        self.stored_types = dict(self.types.promoted_types) | {
            field.name: field.type for field in empty.schema if field.type.num_fields
        }
        self.meta = frame = self.types.convert_table(empty)
        self.has_row_labels = where is None and not self._index_names and not frame.index.name
        # A label is not text if it was not in the frame that was written.
        names = [each for each in empty.schema.names if each not in self._index_names]
        self._names_by_label = dict(zip(frame.columns, names, strict=True))
        pinned.restrict_copies(ReadRestriction(convert_columns(columns), where))

    def __call__(self, row_range: _RowRange, columns: list[Any]) -> pd.DataFrame:
        names = [*map(self._names_by_label.__getitem__, columns), *self._index_names]
        if self._expressions is None:
            selected: Any = self._pinned.choose_columns(names)
        else:
            selected = {name: self._expressions[name] for name in names} or self._expressions
        reader = self._pinned.read(columns=selected, where=self._where, rows=row_range.rows)
        frame = self.types.convert_table(reader.read_all())[columns]
        for label, dtype in frame.dtypes.items():
            if isinstance(dtype, pd.ArrowDtype) and dtype != self.meta[label].dtype:
                raise InvalidRequestError(
                    f"column {label!r} has the value -2**63, which {self.meta[label].dtype} takes "
                    "for NaT: exclude it with `where` or `columns`"
                )
        if self.has_row_labels:
            frame.index = pd.RangeIndex.from_range(row_range.rows)
        return frame

    def __setstate__(self, state: dict[str, Any]) -> None:
        """A scheduler unpickles a graph before it runs its plugins."""
        self.__dict__.update(state)
        for scheduler in list(distributed.Scheduler._instances):
            if _SchedulerPlugin.name not in scheduler.plugins:
                scheduler.add_plugin(_SchedulerPlugin(scheduler))

    def __dask_tokenize__(self) -> str:
        return self._pinned.identity


@cache
def _resolve_host(host: str) -> tuple[str, ...]:
    """The scheduler knows a worker's host by its address."""
    try:
        return tuple({host, *(str(entry[4][0]) for entry in socket.getaddrinfo(host, None))})
    except OSError:
        return (host,)


class _SchedulerPlugin(distributed.SchedulerPlugin):  # type: ignore[misc]
    """Places the reads near their rows, and makes the shuffles that follow them exact.

    Data frames ignore annotations, so the scheduler finds the row ranges in fused tasks.
    """

    name = "shardwire"

    def __init__(self, scheduler: Any) -> None:
        self._scheduler = scheduler
        self._keys: set[Any] = set()
        self._is_clearing_due = False

    def list_worker_hosts(self) -> set[str]:
        return {worker.host for worker in self._scheduler.workers.values()}

    def update_graph(self, scheduler: Any, *, tasks: list[Any], **arguments: Any) -> None:
        worker_hosts = self.list_worker_hosts()
        states = list(map(scheduler.tasks.__getitem__, tasks))
        for state in states:
            if (row_range := next(_find_row_ranges(state.run_spec), None)) is None:
                continue
            self._keys.add(state.key)
            hosts = worker_hosts.intersection(row_range.hosts)
            is_free = not (state.host_restrictions or state.worker_restrictions)
            # A restriction exempts a task from queuing, so set only one that excludes a worker.
            if is_free and hosts and hosts != worker_hosts:
                state.host_restrictions, state.loose_restrictions = hosts, True
        for state in states:
            spec: Any = getattr(state.run_spec, "spec", None)
            if type(spec) is DataFrameShuffleSpec and self._depends_on_read(state):
                state.run_spec.spec = ExactShuffleSpec(**vars(spec))

    def _depends_on_read(self, state: Any) -> bool:
        pending, visited = [state], {state}
        while pending and self._keys:
            if (state := pending.pop()).key in self._keys:
                return True
            pending.extend(unvisited := state.dependencies - visited)
            visited |= unvisited
        return False

    def transition(self, key: Any, start: str, finish: str, *args: Any, **kwargs: Any) -> None:
        if finish == "forgotten" and key in self._keys:
            self._keys.remove(key)
            # The scheduler's statistics can keep the state of a task whose dependent has failed.
            self._scheduler.tasks[key].run_spec = None
            if not self._is_clearing_due:
                self._is_clearing_due = True
                self._scheduler.loop.call_later(_CLEARING_DELAY_SECONDS, self._clear_message_logs)

    def _clear_message_logs(self) -> None:
        """The log of the last messages to each worker would keep their tasks, and so the pin."""
        self._is_clearing_due = False
        for stream in self._scheduler.stream_comms.values():
            stream.recent_message_log.clear()


def _find_row_ranges(value: object) -> Iterator[_RowRange]:
    if isinstance(value, _RowRange):
        yield value
    elif isinstance(value, Task):
        for argument in value.args:
            yield from _find_row_ranges(argument)
    elif isinstance(value, dict):
        for task in value.values():
            yield from _find_row_ranges(task) if isinstance(task, Task) else ()


def write_array(
    client: Client,
    name: str,
    frame: dd.DataFrame,
    *,
    mode: WriteMode = "create",
    schema: pa.Schema | None = None,
    replicas: int | None = None,
    if_version: str | None = None,
) -> None:
    """Compute `frame` and publish it atomically. Each worker stores its own partitions.

    Args:
        schema: The column types. By default they follow from the frame's dtypes, and those of
            object columns from the first partition that has a value for them, or from all
            partitions if the values are lists or dicts.
    """
    if not isinstance(frame, dd.DataFrame):
        raise InvalidRequestError(f"frame must be a Dask DataFrame, not {type(frame).__name__}")
    if frame.npartitions > MAX_STAGED_SHARD_COUNT:
        frame = frame.repartition(npartitions=MAX_STAGED_SHARD_COUNT)
    partitions = frame.to_delayed()
    if schema is None:
        schema = _infer_schema(frame, partitions)
        if mode == "append":
            schema = _adopt_types(schema, client.describe(name).schema)
    with client.begin_write(
        name, schema, len(partitions), mode=mode, replicas=replicas, if_version=if_version
    ) as write:
        delegating = DelegatingClient(client, write._write.plan.delegated_token)
        stage = dask.delayed(partial(_stage_partition, delegating, write.handle, schema))
        write.commit(dask.compute(*map(stage, range(len(partitions)), partitions)))


def _infer_schema(frame: dd.DataFrame, partitions: list[Any]) -> pa.Schema:
    schema, stored_types = _convert_frame(frame._meta).schema, _find_stored_types(frame.expr)
    for index, field in enumerate(schema):
        if field.name in stored_types:
            schema = schema.set(index, field.with_type(stored_types[field.name]))
        elif pa.types.is_dictionary(field.type):
            # The partitions may have more categories.
            data_type = pa.dictionary(pa.int32(), field.type.value_type, field.type.ordered)
            schema = schema.set(index, field.with_type(data_type))
    get_schema = dask.delayed(lambda partition: _convert_frame(partition).schema)
    indices = [index for index, data_type in enumerate(schema.types) if data_type == pa.null()]
    for sample in (partitions[:1], partitions[1:]):
        # Any partition can have the first element of a list, or lists of another length.
        if any(schema[i].type == pa.null() or schema[i].type.num_fields for i in indices):
            for found in dask.compute(*map(get_schema, sample)):
                for index in indices:
                    schema = schema.set(index, _resolve_object_type(found, schema[index]))
    return schema


def _find_stored_types(expression: Any) -> dict[str, pa.DataType]:
    """Return the stored types of the unchanged columns that `read_array` made floats or objects."""
    assigned_names = set[str]()
    while True:
        operation = type(expression).__name__
        if operation == "Assign":
            assigned_names.update(map(str, expression.keys))
        elif operation == "SetIndex":
            assigned_names.add(str(getattr(expression.operand("_other"), "name", None)))
        elif operation not in _SELECTING_OPERATIONS:
            break
        expression = expression.frame
    readers = (each for each in expression.operands if isinstance(each, _PartitionReader))
    types = next((reader.stored_types for reader in readers), dict[str, pa.DataType]())
    return {name: data_type for name, data_type in types.items() if name not in assigned_names}


def _resolve_object_type(found: pa.Schema, field: pa.Field) -> pa.Field:
    if not (field.type == pa.null() or field.type.num_fields) or field.name not in found.names:
        return field
    data_type = map_leaf_types(_widen_decimal, found.field(field.name).type)
    return field.with_type(find_common_type(field.type, data_type) or field.type)


def _widen_decimal(data_type: pa.DataType) -> pa.DataType:
    return pa.decimal128(38, data_type.scale) if pa.types.is_decimal128(data_type) else data_type


def _adopt_types(schema: pa.Schema, stored: pa.Schema) -> pa.Schema:
    fields = (stored.field(each.name) if each.name in stored.names else each for each in schema)
    return pa.schema(fields, schema.metadata)


def _convert_frame(frame: pd.DataFrame, schema: pa.Schema | None = None) -> pa.Table:
    source = convert_data(frame)
    # Only the expected type tells a map from a list of pairs, or from a struct.
    maps = (field for field in schema or () if has_nested_type(field.type, pa.MapType))
    source = align_types(source, pa.schema(maps))
    table = pa.Table.from_batches(source.batches, source.schema)
    for index in list_dictionary_indices(table.schema):
        chunks = list(map(_remove_placeholder, table[index].chunks))
        table = table.set_column(
            index, table.field(index), pa.chunked_array(chunks, table[index].type)
        )
    return table


def _remove_placeholder(column: pa.DictionaryArray) -> pa.Array:
    """An empty partition has the category with which Dask marks unknown ones, and passes it on."""
    if not is_string_type(column.type):
        return column
    values, placeholder = column.dictionary.cast(pa.large_binary()), UNKNOWN_CATEGORIES.encode()
    if (index := values.index(placeholder).as_py()) < 0 or column.indices.index(index).as_py() >= 0:
        return column
    return recode_column(
        column, pa.concat_arrays([values[:index], values[index + 1 :]]), column.type
    )


def _stage_partition(
    delegating: DelegatingClient,
    handle: "WriteHandle",
    schema: pa.Schema,
    index: int,
    partition: pd.DataFrame,
) -> "ShardResult":
    """A repeated task stores the shard again. Only the copy that the commit names is kept."""
    table = _convert_frame(partition, schema)
    for name in set(table.schema.names) & set(schema.names):
        _check_promoted_integers(table[name], schema.field(name))
    if set(table.schema.names) == set(schema.names):
        table = table.select(schema.names)
    return delegating.client.stage_shard(handle, index, table)


def _check_promoted_integers(column: pa.ChunkedArray, field: pa.Field) -> None:
    """pandas makes floats of a partition's integers if one is null, which rounds the large ones."""
    import pyarrow.compute as pc

    leaf_types = list_leaf_types(field.type)
    for chunk in column.chunks:
        for leaf, data_type in zip(iterate_leaves(chunk), leaf_types, strict=False):
            if not (leaf.type == pa.float64() and pa.types.is_integer(data_type)):
                continue
            if len(
                large := leaf.filter(pc.greater_equal(pc.abs(leaf), float(MIN_INEXACT_INTEGER)))
            ):
                raise InvalidRequestError(
                    f"column {field.name!r} has type {column.type}, expected {field.type}, and the "
                    f"value {large[0]} may be a rounded integer: use a nullable dtype"
                )
