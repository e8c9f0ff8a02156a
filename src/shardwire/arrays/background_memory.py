"""How much of a node's memory one round of compaction may take."""

from collections.abc import Sequence

from shardwire.arrays.messages import WriteTicket
from shardwire.context import WorkerContext
from shardwire.encoding import BlockTable
from shardwire.errors import InsufficientMemoryError
from shardwire.store.lazy_allocation import LazyAllocation
from shardwire.store.objects import compute_layout
from shardwire.store.segment import PAGE_BYTES

# Stays free for manifests, and because restored copies can take a page more than the originals.
_SPARE_HEADROOM_SHARE = 1 / 16
# A pin can keep the rest occupied indefinitely, so this share must also suffice for deletes.
_SPARE_HEADROOM_SHARE_BESIDE_PINS = 1 / 4


def allocate_in_background(
    context: WorkerContext, ticket: WriteTicket, target: LazyAllocation, block_sizes: Sequence[int]
) -> BlockTable:
    """Raise InsufficientMemoryError once the ticket's intent holds half of the free memory."""
    usage, held_bytes = context.store.get_usage(), context.store.get_held_bytes(ticket.intent_id)
    is_last_resort = usage.free_bytes + held_bytes < compute_layout([block_sizes])[1] + PAGE_BYTES
    uses_headroom = (
        ticket.uses_headroom
        and (is_last_resort or not ticket.is_beside_pins)
        and not context.restorer.needs_headroom
    )
    if held_bytes > (free_bytes := usage.get_available_bytes(uses_headroom)):
        raise InsufficientMemoryError(f"a background writer has {held_bytes=} and {free_bytes=}")
    table = target.allocate_table(block_sizes)
    share = _SPARE_HEADROOM_SHARE_BESIDE_PINS if ticket.is_beside_pins else _SPARE_HEADROOM_SHARE
    spare_bytes = int(usage.headroom_bytes * (share if uses_headroom else 1))
    # Unlike a check before the allocation, this one counts the concurrent writers.
    if (free_bytes := context.store.get_usage().get_available_bytes(True)) < spare_bytes:
        raise InsufficientMemoryError(f"a background writer needs {spare_bytes=} of {free_bytes=}")
    return table
