"""Client commands that write, read, describe and drop arrays.

The modules that need pyarrow are imported on first use, so metadata commands start quickly.
"""

from __future__ import annotations

import time
from collections.abc import Iterable, Mapping, Sequence
from contextlib import AbstractContextManager
from typing import TYPE_CHECKING, Annotated, Any

from msgspec import Meta

from shardwire.arrays import messages
from shardwire.arrays.messages import MutationRequest, OpenReadRequest, WriteMode
from shardwire.client.arguments import (
    RangeIndexOption,
    build_message,
    convert_argument,
    convert_columns,
    convert_version,
    require_instance,
)
from shardwire.client.fork_guard import check_fork_imports
from shardwire.client.session import Session
from shardwire.client.subsets import build_subset
from shardwire.limits import validate_name
from shardwire.model.column_spec import bind_column_times
from shardwire.model.statement_time import bind_time
from shardwire.rpc.endpoint import Empty

if TYPE_CHECKING:
    import pyarrow as pa

    from shardwire.client.description import ArrayDescription
    from shardwire.client.partitions import Partition
    from shardwire.client.staged_write import ShardResult, StagedWrite, WriteHandle


class ArrayCommands:
    _session: Session

    def write(
        self,
        name: str,
        data: Any,
        *,
        mode: WriteMode = "create",
        replicas: int | None = None,
        if_version: str | None = None,
        range_index: RangeIndexOption = None,
    ) -> None:
        """Write `data` atomically, spread evenly over the nodes.

        Args:
            data: An Arrow stream (pyarrow, pandas, Polars, DuckDB), an iterable of record
                batches or a dict of NumPy arrays. A stream is consumed in bounded memory.
            mode: "create" needs a new name, "append" an existing one; "replace" takes either.
            replicas: The number of copies. The default is two, or the array's own for an append.
            if_version: Raise VersionChangedError unless the array has this version at the commit.
            range_index: Whether a named pandas RangeIndex in Arrow metadata becomes a "column", or
                is discarded ("drop"). Without this choice, such data is refused.
        """
        check_fork_imports()
        from shardwire.client.writing import write_array

        if_version = convert_version("if_version", if_version)
        write_array(
            self._session, name, data, mode, _convert_replicas(replicas), if_version, range_index
        )

    def write_shards(
        self,
        name: str,
        shards: Iterable[Any],
        *,
        mode: WriteMode = "create",
        replicas: int | None = None,
        if_version: str | None = None,
        range_index: RangeIndexOption = None,
    ) -> None:
        """Like `write`, with one table or stream for each node, in row order."""
        check_fork_imports()
        from shardwire.client.writing import write_shards

        if_version = convert_version("if_version", if_version)
        write_shards(
            self._session, name, shards, mode, _convert_replicas(replicas), if_version, range_index
        )

    def begin_write(
        self,
        name: str,
        schema: pa.Schema,
        shard_count: int,
        *,
        mode: WriteMode = "create",
        replicas: int | None = None,
        if_version: str | None = None,
        range_index: RangeIndexOption = None,
    ) -> StagedWrite:
        """Open an atomic write whose `shard_count` shards any number of processes can stage."""
        check_fork_imports()
        import pyarrow as pa

        from shardwire.client.staged_write import StagedWrite

        require_instance("schema", schema, pa.Schema)
        shard_count = convert_argument("shard_count", shard_count, int)
        if_version = convert_version("if_version", if_version)
        return StagedWrite(
            self._session,
            name,
            schema,
            shard_count,
            mode,
            _convert_replicas(replicas),
            if_version,
            range_index,
        )

    def stage_shard(
        self, handle: WriteHandle, index: int, data: Any, *, range_index: RangeIndexOption = None
    ) -> ShardResult:
        """Store shard `index` of an open write. Pass the result to `StagedWrite.commit`."""
        check_fork_imports()
        from shardwire.client.staged_write import WriteHandle, stage_shard

        require_instance("handle", handle, WriteHandle)
        index = convert_argument("index", index, int)
        return stage_shard(self._session, handle, index, data, range_index)

    def read(
        self,
        name: str,
        *,
        columns: Sequence[str] | Mapping[str, str] | None = None,
        where: str | None = None,
        rows: range | None = None,
        keys: Any = None,
        range_index: RangeIndexOption = None,
        sample: float | None = None,
        seed: int = 0,
        limit: int | None = None,
        shard: int | None = None,
        version: str | None = None,
    ) -> pa.RecordBatchReader:
        """Stream one version of the array in row order.

        Args:
            columns: Names, or a dict from output name to SQL expression, which the nodes evaluate.
            rows: A range of row indices in the array.
            keys: A table. A row matches if it equals one of the table's rows in those columns.
            range_index: As in `write`, for `keys`.
            sample: The probability of each row. One version and `seed` always give the same rows.
            limit: Keep this many of the first rows that pass all other conditions.
            shard: An index into `describe(name).shards`, to read only those rows.
            version: A `describe(name).version` or a tag. Raises ArrayNotFoundError if it is gone.
        """
        check_fork_imports()
        from shardwire.client.reading import open_reader

        validate_name("array", name)
        specs, unix_seconds = convert_columns(columns), time.time()
        subset, stage_keys = build_subset(
            self._session, rows, keys, sample, seed, limit, range_index
        )
        request = OpenReadRequest(
            name,
            # A reader sends its request again after a failure, and must get the same rows.
            bind_column_times(specs, unix_seconds),
            bind_time(convert_argument("where", where, str | None), unix_seconds),
            convert_version("version", version),
            convert_argument("shard", shard, int | None),
            subset,
        )
        with stage_keys(array=name, version_id=request.version_id):
            return open_reader(self._session, request)

    def describe(
        self, name: str, *, cluster: str | None = None, version: str | None = None
    ) -> ArrayDescription:
        """Describe an array of this cluster, or one that it may pull from `cluster`."""
        check_fork_imports()
        from shardwire.client.description import describe_version

        validate_name("array", name)
        version = convert_version("version", version)
        if cluster is not None:
            request = build_message(
                messages.SourceArrayRequest,
                source_cluster=cluster,
                array=name,
                version_name=version,
            )
            return describe_version(
                self._session.control.call(messages.DESCRIBE_SOURCE_ARRAY, request)
            )
        query = messages.DescribeRequest(name, version)
        return describe_version(self._session.control.call(messages.DESCRIBE_ARRAY, query))

    def list_partitions(
        self, name: str, *, version: str | None = None, target_bytes: int = 128_000_000
    ) -> list[Partition]:
        """Return row ranges that tile the version in order, each with the nodes that store it."""
        check_fork_imports()
        from shardwire.client.partitions import list_partitions

        validate_name("array", name)
        version = convert_version("version", version)
        target_bytes = convert_argument("target_bytes", target_bytes, Annotated[int, Meta(ge=1024)])
        request = OpenReadRequest(name, None, None, version, None)
        return list_partitions(self._session, request, target_bytes)

    def pin_version(
        self, name: str, *, version: str | None = None
    ) -> AbstractContextManager[ArrayDescription]:
        """Return a context manager that describes a version, and keeps it readable.

        Until it exits, any process can pass its `version` to `read`.
        """
        check_fork_imports()
        from shardwire.client.pinning import pin_version

        validate_name("array", name)
        return pin_version(self._session, name, convert_version("version", version))

    def list_arrays(self, *, cluster: str | None = None) -> list[str]:
        """Return the sorted names that the user may read, or that may be pulled from `cluster`."""
        if cluster is not None:
            request = build_message(messages.SourceRequest, source_cluster=cluster)
            return self._session.control.call(messages.LIST_SOURCE_ARRAYS, request).names
        return self._session.control.call(messages.LIST_ARRAYS, Empty()).names

    def drop(self, name: str, *, if_version: str | None = None) -> None:
        """Remove the name. Running reads and transfers keep the version that they started on."""
        if_version = convert_version("if_version", if_version)
        request = MutationRequest(name, self._session.open_intent(name), if_version=if_version)
        self._session.commit_intent(messages.DROP_ARRAY, request)


def _convert_replicas(replicas: object) -> int | None:
    return None if replicas is None else int(convert_argument("replicas", replicas, int))
