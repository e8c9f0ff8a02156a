"""An allocation whose size becomes known inside its `with` statement."""

from contextlib import ExitStack
from functools import partial

from numpy.typing import ArrayLike

from shardwire.encoding.tables import BlockTable
from shardwire.store.block_store import BlockStore
from shardwire.store.objects import Allocation


class LazyAllocation(ExitStack):
    allocation: Allocation

    def __init__(self, store: BlockStore, intent_id: str, uses_headroom: bool = False) -> None:
        super().__init__()
        self._allocate = partial(store.allocate, intent_id, uses_headroom=uses_headroom)

    def allocate_table(self, block_sizes: ArrayLike) -> BlockTable:
        """Free the result of an earlier call, unless it was sealed."""
        self.close()
        self.allocation = self.enter_context(self._allocate(block_sizes))
        return self.allocation.table
