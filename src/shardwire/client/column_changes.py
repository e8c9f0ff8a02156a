"""Client commands that add, drop, rename and widen columns."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from typing import TYPE_CHECKING, Any

from shardwire.arrays.messages import Receipt
from shardwire.client.arguments import convert_argument, convert_version, require_instance
from shardwire.client.fork_guard import check_fork_imports
from shardwire.client.session import Session
from shardwire.errors import InvalidRequestError
from shardwire.limits import MAX_COLUMN_COUNT, check_limit
from shardwire.query import messages
from shardwire.rpc.endpoint import Endpoint

if TYPE_CHECKING:
    import pyarrow as pa


class ColumnCommands:
    _session: Session

    def add_columns(
        self, name: str, fields: pa.Schema | Sequence[pa.Field], *, if_version: str | None = None
    ) -> None:
        """Atomically add nullable columns after the last one. Existing rows read as null."""
        check_fork_imports()
        import pyarrow as pa

        from shardwire.model.schema import serialize_schema, validate_schema

        fields = [fields] if isinstance(fields, pa.Field) else fields
        require_instance("fields", fields, pa.Schema, list, tuple)
        for index, field in enumerate(fields):
            require_instance(f"fields[{index}]", field, pa.Field)
        if not len(fields):
            raise InvalidRequestError("fields must have at least one field")
        validate_schema(schema := pa.schema(list(fields)))
        change = messages.AddColumns(serialize_schema(schema))
        self._change_columns(name, messages.ADD_COLUMNS, change, if_version)

    def drop_columns(
        self, name: str, columns: Sequence[str], *, if_version: str | None = None
    ) -> None:
        """Atomically remove columns, and free their memory. A name added again starts as null."""
        if isinstance(columns, str):
            raise InvalidRequestError(f"columns must be a list of names, not the str {columns!r}")
        names = list(columns) if isinstance(columns, Iterable) else columns
        names = convert_argument("columns", names, tuple[str, ...])
        check_limit("column count", len(names), MAX_COLUMN_COUNT)
        self._change_columns(name, messages.DROP_COLUMNS, messages.DropColumns(names), if_version)

    def alter_column(
        self,
        name: str,
        column: str,
        *,
        new_name: str | None = None,
        type: pa.DataType | None = None,
        if_version: str | None = None,
    ) -> None:
        """Atomically rename a column, or widen it to a type that holds all its values, or both."""
        change = messages.AlterColumn(
            convert_argument("column", column, str),
            convert_argument("new_name", new_name, str | None),
            None if type is None else _serialize_type(type),
        )
        self._change_columns(name, messages.ALTER_COLUMN, change, if_version)

    def _change_columns(
        self,
        name: str,
        endpoint: Endpoint[Any, Receipt],
        change: messages.ColumnChange,
        if_version: str | None,
    ) -> None:
        if_version = convert_version("if_version", if_version)
        timeout = min(self._session.timeout, messages.MAX_TIMEOUT_SECONDS)
        self._session.run_mutation(
            name,
            endpoint,
            lambda intent_id: endpoint.request_type(
                name, intent_id, change, timeout, if_version=if_version
            ),
        )


def _serialize_type(data_type: pa.DataType) -> bytes:
    check_fork_imports()
    import pyarrow as pa

    from shardwire.model.schema import serialize_schema, validate_schema

    require_instance("type", data_type, pa.DataType)
    validate_schema(schema := pa.schema({"type": data_type}))
    return serialize_schema(schema)
