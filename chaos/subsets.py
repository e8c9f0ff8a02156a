"""The specification of `rows`, `keys`, `sample` and `limit`.

Their results are not whole groups, so a history records a row count and a digest of the key
columns. The client compares the other columns with the values that the keys imply.
"""

import hashlib
from collections.abc import Sequence
from functools import lru_cache

import numpy as np
from msgspec import Struct

from chaos.model import GROUP_COUNT, Batch, Contents, build_opaque_contents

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

    def build_arguments(self) -> dict:
        arguments = {"limit": self.limit, "rows": self.rows and range(*self.rows)}
        if self.keys:
            keys = arguments["keys"] = {"row_index": np.arange(*self.keys)}
            if self.key_group is not None:
                keys["group_id"] = np.full(len(keys["row_index"]), self.key_group)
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
    return summarize_key_columns(columns[:, mask][:, : subset.limit])
