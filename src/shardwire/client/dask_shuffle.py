"""A P2P shuffle for Dask that moves lists and dicts unchanged, as its other shuffles do.

Dask's own converts each partition to Arrow and back, which rounds nested integers beside a null,
drops nested time zones and makes integers of nested nanoseconds. This one pickles such objects.
"""

import pickle
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
from distributed.shuffle._shuffle import DataFrameShuffleRun, DataFrameShuffleSpec
from numpy.typing import NDArray

from shardwire.client.pandas_objects import ExactObjectArray, ExactObjectDtype
from shardwire.system.cyclic_gc import defer_collections

# The results of `infer_dtype` for the objects that Arrow keeps, and converts faster than pickle.
_SCALAR_KINDS = {"string", "bytes", "date", "time", "decimal", "empty"}
_ROW_ID_COLUMN, _PICKLE_COLUMN = "__shardwire_row_id__", "__shardwire_pickle__"


class ExactShuffleSpec(DataFrameShuffleSpec):  # type: ignore[misc]
    """Every worker of a shuffle unpickles its specification, so all of them use this module."""

    def create_run_on_worker(self, *args: Any, **kwargs: Any) -> Any:
        run = super().create_run_on_worker(*args, **kwargs)
        # Dask has no parameter for the class.
        run.__class__ = _ExactShuffleRun
        return run


class _ExactShuffleRun(DataFrameShuffleRun):  # type: ignore[misc]
    """Of the rows that go from one partition to another, the first carries the objects of all."""

    def _shard_partition(self, data: pd.DataFrame, partition_id: int, **kwargs: Any) -> Any:
        columns = {name: np.asarray(each) for name, each in data.items() if _needs_pickling(each)}
        if columns:
            pickles: list[bytes | None] = [None] * len(data)
            for rows in data.groupby(data[self.column].to_numpy()).indices.values():
                packed = {name: _pack_objects(objects[rows]) for name, objects in columns.items()}
                pickles[rows[0]] = pickle.dumps(packed)
            data = data.copy(deep=False)
            data[list(columns)] = None
            data[_ROW_ID_COLUMN] = (partition_id << 32) + np.arange(len(data))
            data[_PICKLE_COLUMN] = pd.array(pickles, pd.ArrowDtype(pa.large_binary()))
        return super()._shard_partition(data, partition_id, **kwargs)

    def _get_output_partition(self, *args: Any, **kwargs: Any) -> pd.DataFrame:
        frame = super()._get_output_partition(*args, **kwargs)
        if _PICKLE_COLUMN not in frame:
            return frame
        # The rows of a partition that had nothing to pickle have a null ID, which sorts last.
        rows = np.argsort(frame.pop(_ROW_ID_COLUMN).to_numpy(), kind="stable")
        pickles = frame.pop(_PICKLE_COLUMN).iloc[rows]
        columns: dict[str, NDArray[np.object_]] = {}
        with defer_collections():
            for start, data in zip(np.flatnonzero(pickles.notna()), pickles.dropna(), strict=True):
                for name, packed in pickle.loads(data).items():
                    if name not in columns:
                        columns[name] = frame[name].to_numpy(object, copy=True)
                    objects = _unpack_objects(*packed)
                    columns[name][rows[start : start + len(objects)]] = objects
        for name, objects in columns.items():
            is_exact = isinstance(self.meta[name].dtype, ExactObjectDtype)
            values = ExactObjectArray(objects) if is_exact else objects
            frame[name] = pd.Series(values, frame.index, values.dtype, copy=False)
        return frame


def _needs_pickling(column: pd.Series) -> bool:
    return column.dtype.name == "object" and pd.api.types.infer_dtype(column) not in _SCALAR_KINDS


def _pack_objects(objects: NDArray[np.object_]) -> tuple[Any, ...]:
    """Concatenate the vectors of one dtype. To pickle each would take several times as long."""
    dtypes = [
        each.dtype if type(each) is np.ndarray and each.ndim == 1 else None for each in objects
    ]
    dtype = next((each for each in dtypes if each is not None), None)
    indices = np.flatnonzero([each is not None and each == dtype for each in dtypes])
    vectors, others = objects[indices].tolist(), objects.copy()
    others[indices] = None
    elements = np.concatenate(vectors, dtype=dtype) if vectors else np.empty(0)
    return others, indices, np.cumsum([0, *map(len, vectors)]), elements


def _unpack_objects(
    objects: NDArray[np.object_], indices: NDArray[np.intp], offsets: Any, elements: NDArray[Any]
) -> NDArray[np.object_]:
    slices = map(slice, offsets[:-1].tolist(), offsets[1:].tolist())
    objects[indices] = np.fromiter(map(elements.__getitem__, slices), object, len(indices))
    return objects
