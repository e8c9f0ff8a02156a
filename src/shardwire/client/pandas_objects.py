"""A pandas column of objects that keeps nested nanoseconds when Arrow converts it.

Arrow infers microseconds for every pandas Timestamp and Timedelta in an ordinary column of objects.
"""

from collections.abc import Iterator, Sequence
from functools import partialmethod
from typing import Any, Self

import numpy as np
import pandas as pd
import pyarrow as pa
from numpy.typing import NDArray
from pandas.api.extensions import ExtensionArray, ExtensionDtype, take
from pandas.api.indexers import check_array_indexer

from shardwire.client.columns import convert_column

# Those that lists, dicts and arrays of times have.
_OPERATORS = ("eq", "ne", "lt", "le", "gt", "ge", "add", "radd", "sub", "rsub", "mul", "rmul")


class ExactObjectDtype(ExtensionDtype):  # type: ignore[misc]
    # Parquet files record this name, and pandas must be able to read them without Shardwire.
    name = "object"
    type = object
    na_value = None

    @classmethod
    def construct_array_type(cls) -> Any:
        return ExactObjectArray


class ExactObjectArray(ExtensionArray):  # type: ignore[misc]
    """Operators, reductions and aggregations are those of an ordinary column of objects."""

    dtype = ExactObjectDtype()

    def __init__(self, objects: NDArray[np.object_]) -> None:
        self._objects = objects

    def __arrow_array__(self, type: pa.DataType | None = None) -> pa.Array | pa.ChunkedArray:
        if type is not None:
            return pa.array(self._objects, type, from_pandas=True)
        return convert_column("of objects", self._build_series())

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> NDArray[Any]:
        return np.array(self._objects, dtype, copy=copy)

    def __len__(self) -> int:
        return len(self._objects)

    def __iter__(self) -> Iterator[Any]:
        return iter(self._objects)

    def __getitem__(self, key: Any) -> Any:
        selected = self._objects[check_array_indexer(self, key)]
        return selected if pd.api.types.is_integer(key) else type(self)(selected)

    def __setitem__(self, key: Any, value: Any) -> None:
        self._objects[check_array_indexer(self, key)] = value

    @property
    def nbytes(self) -> int:
        return self._objects.nbytes

    def isna(self) -> Any:
        return pd.isna(self._objects)

    def equals(self, other: object) -> bool:
        return isinstance(other, type(self)) and self._build_series().equals(other._build_series())

    def map(self, mapper: Any, na_action: str | None = None) -> Any:
        return self._build_series().map(mapper, na_action).array

    def copy(self) -> Self:
        return type(self)(self._objects.copy())

    def take(self, indices: Any, *, allow_fill: bool = False, fill_value: Any = None) -> Self:
        return type(self)(
            take(self._objects, indices, allow_fill=allow_fill, fill_value=fill_value)
        )

    @classmethod
    def _from_sequence(cls, scalars: Any, *, dtype: Any = None, copy: bool = False) -> Self:
        # np.array would make a matrix of lists that have one length.
        return cls(np.fromiter(scalars, object, len(scalars)))

    @classmethod
    def _from_factorized(cls, values: NDArray[np.object_], original: Self) -> Self:
        return cls(values)

    @classmethod
    def _concat_same_type(cls, to_concat: Sequence[Self]) -> Self:
        return cls(np.concatenate([each._objects for each in to_concat]))

    @classmethod
    def _wrap_result(cls, result: Any) -> Any:
        values = np.array(result)
        return cls(values) if values.dtype == object else values

    def _apply_operator(self, name: str, other: Any) -> Any:
        if isinstance(other, pd.Series | pd.Index | pd.DataFrame):
            return NotImplemented
        other = other._build_series() if isinstance(other, ExactObjectArray) else other
        return self._wrap_result(getattr(self._build_series(), name)(other))

    def _reduce(self, name: str, *, keepdims: bool = False, **options: Any) -> Any:
        result = getattr(self._build_series(), name)(**options)
        return self._wrap_result(pd.Series([result])) if keepdims else result

    def _accumulate(self, name: str, **options: Any) -> Any:
        return self._wrap_result(getattr(self._build_series(), name)(**options))

    def _groupby_op(self, *, how: str, **options: Any) -> Any:
        # pandas applies `_reduce` to each group for the other aggregations.
        if how not in ("any", "all"):
            return super()._groupby_op(how=how, **options)
        keys = pd.Categorical.from_codes(options["ids"], range(options["ngroups"]))
        groups = self._build_series().groupby(keys, observed=False)
        return self._wrap_result(getattr(groups, how)(options["skipna"]))

    def _explode(self) -> tuple[ExtensionArray, NDArray[np.intp]]:
        elements = self._build_series().explode()
        counts = np.bincount(elements.index)
        if elements.dtype != object:
            return elements.array, counts
        return type(self)(elements.to_numpy(copy=True)), counts

    def _formatter(self, boxed: bool = False) -> Any:
        return str

    def _build_series(self) -> pd.Series:
        return pd.Series(self._objects, dtype=object, copy=False)


for _name in _OPERATORS:
    _method = partialmethod(ExactObjectArray._apply_operator, f"__{_name}__")
    setattr(ExactObjectArray, f"__{_name}__", _method)
