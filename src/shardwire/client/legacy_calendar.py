"""Converts the dates of Spark and Hive files whose metadata declares the Julian calendar.

Such a file counts days in the Julian calendar before 1582-10-15, and Arrow in the proleptic
Gregorian one. The conversion keeps the year, month and day that the writer showed.
"""

import json
import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import partial
from itertools import chain, repeat
from typing import Any

import numpy as np
import numpy.typing as npt
import pyarrow as pa

from shardwire.errors import InvalidRequestError
from shardwire.model.leaves import list_leaf_types, map_leaves

_SPARK_SCHEMA_KEY = b"org.apache.spark.sql.parquet.row.metadata"
_SPARK_VERSION_KEY = b"org.apache.spark.version"
_SPARK_ZONE_KEY = b"org.apache.spark.timeZone"
_SPARK_DATE_KEY = b"org.apache.spark.legacyDateTime"
_SPARK_INT96_KEY = b"org.apache.spark.legacyINT96"
_SPARK_CHILD_KEYS = ("elementType", "keyType", "valueType", "sqlType")
_HIVE_DATE_KEY = b"writer.date.proleptic"
_MARKER_KEYS = (_SPARK_VERSION_KEY, _SPARK_DATE_KEY, _SPARK_INT96_KEY, _HIVE_DATE_KEY)
_UTC_NAMES = (b"UTC", b"Etc/UTC", b"GMT", b"Z")
# In days since 1970-01-01.
_FIRST_GREGORIAN_DAY = -141_427
_JULIAN_MARCH_OF_YEAR_0 = -719_470
# Before 1900, Java's two time libraries also disagree about the offsets of zones.
_FIRST_STANDARD_TIME_DAY = -25_567
_TICKS_PER_SECOND = {"s": 1, "ms": 10**3, "us": 10**6, "ns": 10**9}


class CalendarConverter:
    def __init__(self, schema: pa.Schema) -> None:
        metadata = schema.metadata or {}
        self._zone = metadata.get(_SPARK_ZONE_KEY) or metadata.get(b"writer.time.zone")
        self._has_markers = not metadata.keys().isdisjoint(_MARKER_KEYS)
        self._legacy_leaves = _find_legacy_leaves(schema) if self._has_markers else {}
        # The markers would make the next reader convert the values again.
        kept = {key: value for key, value in metadata.items() if key not in _MARKER_KEYS}
        self.schema = schema.with_metadata(kept) if self._has_markers else schema

    def convert_batches(self, batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
        return map(self._convert_batch, batches) if self._has_markers else iter(batches)

    def _convert_batch(self, batch: pa.RecordBatch) -> pa.RecordBatch:
        for name, flags in self._legacy_leaves.items():
            if (index := batch.schema.get_field_index(name)) >= 0:
                values = map_leaves(partial(self._convert_leaf, name, iter(flags)), batch[index])
                batch = batch.set_column(index, batch.schema.field(index), values)
        return batch.replace_schema_metadata(self.schema.metadata)

    def _convert_leaf(self, name: str, legacy_flags: Iterator[bool], values: pa.Array) -> pa.Array:
        if not next(legacy_flags):
            return values
        is_date = values.type == pa.date32()
        ticks_per_day = 1 if is_date else 86_400 * _TICKS_PER_SECOND[values.type.unit]
        integers = values.view(pa.int32() if is_date else pa.int64())
        ticks = integers.fill_null(0).to_numpy().astype(np.int64)
        days = ticks // ticks_per_day
        if not is_date and self._zone not in _UTC_NAMES and (days < _FIRST_STANDARD_TIME_DAY).any():
            raise InvalidRequestError(
                f"column {name!r} has times before 1900 in the legacy calendar of Spark or Hive, "
                "whose meaning depends on the writer's time zone rules: omit the column, or write "
                "the file again with Spark's datetimeRebaseModeInWrite and int96RebaseModeInWrite "
                "set to CORRECTED"
            )
        if not (is_julian := days < _FIRST_GREGORIAN_DAY).any():
            return values
        ticks[is_julian] += (_rebase_days(days[is_julian]) - days[is_julian]) * ticks_per_day
        is_null = values.is_null().to_numpy(zero_copy_only=False)
        return pa.array(ticks, integers.type, mask=is_null).view(values.type)


def _find_legacy_leaves(schema: pa.Schema) -> dict[str, list[bool]]:
    """Return, for each column with a legacy leaf, which of its leaves are."""
    metadata = schema.metadata
    numbers = re.findall(rb"\d+", metadata.get(_SPARK_VERSION_KEY, b""))
    version = tuple(map(int, numbers[:2])) or (3, 1)
    is_legacy_hive = metadata.get(_HIVE_DATE_KEY) == b"false"
    has_legacy_dates = is_legacy_hive or version < (3, 0) or _SPARK_DATE_KEY in metadata
    has_legacy_int96 = version < (3, 1) or _SPARK_INT96_KEY in metadata
    spark_types = {}
    with suppress(ValueError, LookupError, TypeError, RecursionError):
        fields = json.loads(metadata[_SPARK_SCHEMA_KEY])["fields"]
        spark_types = {field["name"]: _list_spark_leaves(field["type"]) for field in fields}

    def is_legacy(data_type: pa.DataType, spark_type: str) -> bool:
        # Arrow reads both INT96 and Spark's local times, which are never legacy, without a zone.
        if pa.types.is_timestamp(data_type) and not data_type.tz:
            return has_legacy_int96 and spark_type != "timestamp_ntz"
        return has_legacy_dates and (pa.types.is_timestamp(data_type) or data_type == pa.date32())

    legacy_leaves = {}
    for field in schema:
        spark_leaves = chain(spark_types.get(field.name, ()), repeat(""))
        if any(flags := list(map(is_legacy, list_leaf_types(field.type), spark_leaves))):
            legacy_leaves[field.name] = flags
    return legacy_leaves


def _list_spark_leaves(spark_type: Any) -> list[str]:
    if isinstance(spark_type, str):
        return [spark_type]
    children = [field["type"] for field in spark_type["fields"]] if "fields" in spark_type else []
    children += (spark_type[key] for key in _SPARK_CHILD_KEYS if key in spark_type)
    return [leaf for child in children for leaf in _list_spark_leaves(child)]


def _rebase_days(days: npt.NDArray[np.int64]) -> npt.NDArray[np.int64]:
    """Return the Gregorian days with the same year, month and day as the Julian `days`."""
    # Years that start in March end with their leap day. One that Gregorian years lack becomes
    # March 1, as in Spark.
    years = (4 * (days - _JULIAN_MARCH_OF_YEAR_0) + 3) // 1461
    return days - years // 100 + years // 400 + 2
