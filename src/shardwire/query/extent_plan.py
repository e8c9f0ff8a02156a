"""What updates, deletes, upserts and column changes have in common: they replace extents."""

from abc import ABC, abstractmethod
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import pyarrow as pa

from shardwire.encoding import Block, Indices
from shardwire.expressions import Filter
from shardwire.expressions.rows import GetBlock
from shardwire.manifest.deletion_filters import Condition
from shardwire.manifest.lineage import NEW_ORIGIN, Ancestry
from shardwire.model.metadata import Extent

# The plan and the matching rows for each of MutationJob.steps.
Steps = Sequence[tuple["ExtentPlan", Indices | None]]


class RewrittenBlocks(NamedTuple):
    # By block index. A delete changes only the deletion vector. Empty if no row remains.
    changed: Mapping[int, Block]
    # None if the other columns were not read, as those of an upsert or a widening need not be.
    all_columns: list[Block] | None
    # The stored rows that are not deleted, or None for all.
    live_indices: Indices | None = None
    ancestry: Ancestry = NEW_ORIGIN
    # For an upsert: the indices of the staged rows that match.
    matched_rows: Indices | None = None
    # For a delete: what a full node may store instead of the deletion vector.
    condition: Condition | None = None

    @property
    def is_delete(self) -> bool:
        return self.all_columns is not None and len(self.all_columns) in self.changed

    @property
    def is_unchanged(self) -> bool:
        return self.all_columns is None and not self.changed


class Derivation(NamedTuple):
    """A new extent that shares blocks with its base. The others are arguments of `derive`."""

    # It still has the ID, the stored size and the holders of the base.
    extent: Extent
    replacements: Mapping[int, Block]
    base_indices: list[int] | None


class ExtentPlan(ABC):
    """Immutable, so threads can share it."""

    def __init__(self, schema: pa.Schema, next_schema: pa.Schema) -> None:
        self.schema = schema
        self.next_schema = next_schema
        # Selects the rows that change.
        self.filter: Filter | None = None
        self.assigned_indices = frozenset[int]()
        self.changes_extents = True
        # The memory that its staged rows take.
        self.byte_count = 0

    @abstractmethod
    def rewrite_extent(
        self, base: Extent, get_block: GetBlock, indices: Indices | None, steps: Steps = ()
    ) -> RewrittenBlocks:
        """`get_block` verifies a block of `base`, and `indices` are the matching stored rows."""
