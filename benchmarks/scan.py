"""The first full scan: the mean of each numeric column and the maximum of every other column."""

import pyarrow as pa
import pyarrow.compute as pc


def is_numeric(data_type: pa.DataType) -> bool:
    return pa.types.is_integer(data_type) or pa.types.is_floating(data_type)


def format_scan_query(array_name: str, schema: pa.Schema) -> str:
    aggregates = [
        f'{"avg" if is_numeric(field.type) else "max"}("{field.name}")' for field in schema
    ]
    return f"SELECT {', '.join(aggregates)} FROM {array_name}"


def aggregate_column(column: pa.ChunkedArray) -> pa.Scalar:
    if pa.types.is_dictionary(column.type):
        return pc.max(column.unique().dictionary_decode())
    return pc.mean(column) if is_numeric(column.type) else pc.max(column)


def scan_table(table: pa.Table) -> list[pa.Scalar]:
    return [aggregate_column(column) for column in table.columns]
