"""The specification of `rows`, `keys`, `sample`, `limit`, `partition_by` and `sort_by`.

Their results are not whole groups, so a history records a row count and a digest of the key
columns. The client compares the other columns with the values that the keys imply.
"""

import hashlib
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from msgspec import Struct

from chaos.model import GROUP_COUNT, Batch, Contents, build_opaque_contents

KEY_COLUMNS = ("batch_id", "row_index", "group_id", "counter")
SAMPLE_ARGUMENTS = {"sample": 0.3, "seed": 7}
# Ends the name of each array that was pulled with a subset.
SUBSET_SUFFIX = "_subset"
RangeArguments = tuple[int, int, int]


class Subset(Struct, frozen=True, omit_defaults=True):
    rows: RangeArguments | None = None
    # The values of `row_index`. Each is paired with `key_group`, unless that is None.
    keys: RangeArguments | None = None
    key_group: int | None = None
    is_sampled: bool = False
    limit: int | None = None
    # Only a pull takes these. They name key columns, and a sort key has whether it descends.
    partition_by: tuple[str, ...] = ()
    partition_count: int = 1
    sort_by: tuple[tuple[str, bool], ...] = ()

    def build_arguments(self) -> dict:
        arguments = {"limit": self.limit, "rows": self.rows and range(*self.rows)}
        if self.keys:
            keys = arguments["keys"] = {"row_index": np.arange(*self.keys)}
            if self.key_group is not None:
                keys["group_id"] = np.full(len(keys["row_index"]), self.key_group)
        if self.partition_by:
            arguments |= {
                "partition_by": self.partition_by,
                "partition_count": self.partition_count,
            }
        if self.sort_by:
            directions = {False: "ascending", True: "descending"}
            arguments["sort_by"] = [(name, directions[each]) for name, each in self.sort_by]
        return arguments | (SAMPLE_ARGUMENTS if self.is_sampled else {})


def build_key_columns(batch: Batch) -> list[np.ndarray]:
    """Return the batch's values of batch_id, row_index, group_id and counter."""
    counters = np.array([-1 if value is None else value for value in batch.counters])
    indices = np.flatnonzero(np.tile(counters >= 0, batch.rows_per_group))
    groups = indices % GROUP_COUNT
    return [np.full(len(indices), batch.id), indices, groups, counters[groups]]


def summarize_key_columns(columns: Sequence[np.ndarray]) -> Contents:
    digest = hashlib.sha256(np.array(columns, np.int64, order="C")).digest()
    return build_opaque_contents(len(columns[0]), int.from_bytes(digest[:7]))


@lru_cache(4096)
def select_subset(
    contents: Contents, selected: Contents, subset: Subset, sample: bytes
) -> Contents:
    """Apply `subset` to the rows of `contents` that are in `selected`.

    `sample` has one bit for each row index, which is all that a sample may depend on.
    """
    if not selected:
        return ()
    columns = np.hstack([build_key_columns(batch) for batch in contents])
    batch_ids, indices, groups, _ = columns
    selected_groups = [
        batch.id + group
        for batch in selected
        for group, counter in enumerate(batch.counters)
        if counter is not None
    ]
    # A batch ID is a multiple of GROUP_COUNT.
    mask = np.isin(batch_ids + groups, selected_groups, kind="sort")
    for values, arguments in ((np.arange(len(mask)), subset.rows), (indices, subset.keys)):
        if arguments:
            start, stop, step = arguments
            mask &= (start <= values) & (values < stop) & ((values - start) % step == 0)
    if subset.keys and subset.key_group is not None:
        mask &= groups == subset.key_group
    if subset.is_sampled:
        mask &= np.unpackbits(np.frombuffer(sample, np.uint8))[: len(mask)].view(bool)
    columns = columns[:, mask][:, : subset.limit]
    return summarize_key_columns(columns[:, _order_rows(columns, subset)])


def _order_rows(columns: np.ndarray, subset: Subset) -> np.ndarray:
    """The hash is the one that docs/sql.md defines for integers."""
    values = dict(zip(KEY_COLUMNS, columns, strict=True))
    hashes = np.zeros(columns.shape[1], np.uint64)
    for name in subset.partition_by:
        hashes = hashes + values[name].astype(np.uint64) + np.uint64(0x9E3779B97F4A7C15)
        hashes = (hashes ^ hashes >> 30) * np.uint64(0xBF58476D1CE4E5B9)
        hashes = (hashes ^ hashes >> 27) * np.uint64(0x94D049BB133111EB)
        hashes ^= hashes >> 31
    keys = [-values[name] if descends else values[name] for name, descends in subset.sort_by]
    return np.lexsort([*keys[::-1], hashes % subset.partition_count])
