"""Executes the requests on the arrays of chaos.table_model."""

from itertools import groupby
from types import SimpleNamespace
from typing import Any

import pyarrow as pa

import shardwire
from chaos.history import Request, Response
from chaos.table_model import KEY, Run, Table
from shardwire.arrays.messages import APPEND_ROWS, OPEN_WRITE
from shardwire.client.session import Session
from shardwire.client.writing import write_array
from shardwire.model.schema import deserialize_schema
from shardwire.rpc.endpoint import Endpoint


def call_table_command(client: shardwire.Client, request: Request) -> Response:
    name, argument = request.array, request.table
    match request.kind:
        case "append" if request.is_staged:
            return _stage_append(client, request)
        case "append":
            return _append_rows(client, request)
        case "create":
            client.write(name, _build_rows(argument), replicas=request.replicas)
        case "add_columns":
            client.add_columns(name, _build_rows(argument).drop_columns(KEY).schema)
        case "drop_columns":
            client.drop_columns(name, argument.names)
        case "alter_column":
            (column, _), (new_name, bit_width) = argument.columns
            new_type = pa.type_for_alias(f"int{bit_width}") if bit_width else None
            client.alter_column(name, column, new_name=new_name, type=new_type)
        case "upsert":
            result = client.upsert(name, _build_rows(argument), on=KEY)
            return Response(totals=(result.updated_row_count, result.inserted_row_count))
        case "delete_keys":
            return Response(row_count=client.delete(name, keys=_build_rows(argument)))
        case "read":
            return Response(table=_summarize_rows(client.read(name).read_all()))
        case "drop":
            client.drop(name)
        case _:
            raise ValueError(f"unknown request kind {request.kind!r}")
    return Response()


def _stage_append(client: shardwire.Client, request: Request) -> Response:
    rows = _build_rows(request.table)
    options = {"mode": "append", "replicas": request.replicas}
    with client.begin_write(request.array, rows.schema, 1, **options) as write:
        write.commit([client.stage_shard(write.handle, 0, rows)])
    return _describe_append(request, write.handle.plan.schema)


class _RecordingSession(Session):
    """Shares the connections of `session`, and keeps the last schema that a node accepted."""

    def __init__(self, session: Session) -> None:
        vars(self).update(vars(session))
        self.schema = b""

    @property
    def control(self) -> Any:
        return SimpleNamespace(call=self._call_node)

    def _call_node(self, endpoint: Endpoint[Any, Any], request: Any, **options: Any) -> Any:
        response = super().control.call(endpoint, request, **options)
        if endpoint in (OPEN_WRITE, APPEND_ROWS):
            self.schema = request.schema
        return response


def _append_rows(client: shardwire.Client, request: Request) -> Response:
    """This is `Client.write`, which does not reveal the types to which it converts."""
    session, rows = _RecordingSession(client._session), _build_rows(request.table)
    write_array(session, request.array, rows, "append", request.replicas, None, None)
    return _describe_append(request, session.schema)


def _describe_append(request: Request, serialized_schema: bytes) -> Response:
    schema = deserialize_schema(serialized_schema)
    columns = tuple((name, schema.field(name).type.bit_width) for name in request.table.names)
    return Response(table=Table(columns))


def _build_rows(table: Table) -> pa.Table:
    runs = [run for run in table.runs for _ in range(run.row_count)]
    columns = {
        name: pa.array([run.values[index] for run in runs], f"int{bit_width}")
        for index, (name, bit_width) in enumerate(table.columns)
    }
    return pa.table({KEY: pa.array([run.key for run in runs], pa.int64())} | columns)


def _summarize_rows(rows: pa.Table) -> Table:
    columns = tuple((field.name, field.type.bit_width) for field in rows.drop_columns(KEY).schema)
    groups = groupby(zip(*rows.to_pydict().values(), strict=True))
    return Table(columns, tuple(Run(len(list(group)), row[0], row[1:]) for row, group in groups))
