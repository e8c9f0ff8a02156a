"""Publishes changes to an array exactly once, retrying after conflicts."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import nullcontext
from typing import NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from shardwire.arrays import intents, records
from shardwire.arrays.messages import MutationRequest, Receipt
from shardwire.catalog import Transaction
from shardwire.context import ControlContext
from shardwire.errors import (
    ArrayNotFoundError,
    OverloadedError,
)
from shardwire.model import Shard, Version, generate_id

_POLL_SECONDS = 0.05
_TRANSFER_WAIT_SECONDS = 2.0
# A slow build blocks the array's other writers only after it has lost this many races.
_SLOW_BUILD_SECONDS = 0.1
_MAX_UNLOCKED_BUILD_COUNT = 3

# Commits are conditional, so these locks only prevent conflicts. Safety does not depend on them.
_commit_locks: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()


class Change(NamedTuple):
    """The shards of the next version, and the number of rows that the change affected."""

    shards: tuple[Shard, ...]
    row_count: int


class Successor(NamedTuple):
    """The next version (None drops the array), and the rows that each intent affected."""

    version: Version | None
    row_counts: Sequence[int]


async def commit_change(
    context: ControlContext,
    request: MutationRequest,
    build_change: Callable[[Version], Awaitable[Change]],
) -> Receipt:
    """Apply `build_change` to the current version. It is called again after a conflict."""

    async def build_successor(current: Version | None, _: Sequence[str]) -> Successor:
        current = require_version(request.array, current)
        change = await build_change(current)
        return Successor(derive_version(current, change.shards), [change.row_count])

    return await publish_successor(context, request, build_successor, shares_blocks=True)


def require_version(array: str, version: Version | None) -> Version:
    if version is None:
        raise ArrayNotFoundError(f"array {array!r} does not exist")
    return version


def derive_version(current: Version, shards: tuple[Shard, ...]) -> Version:
    return (
        current if shards == current.shards else replace(current, id=generate_id(), shards=shards)
    )


async def publish_successor(
    context: ControlContext,
    request: MutationRequest,
    build_successor: Callable[[Version | None, Sequence[str]], Awaitable[Successor]],
    *,
    shares_blocks: bool,
) -> Receipt:
    """`publish_group` for one intent."""
    receipts = await publish_group(
        context, request.array, [request.intent_id], build_successor, shares_blocks=shares_blocks
    )
    if request.intent_id not in receipts:
        raise intents.build_aborted_error(request.array)
    return receipts[request.intent_id]


async def publish_group(
    context: ControlContext,
    array: str,
    intent_ids: Sequence[str],
    build_successor: Callable[[Version | None, Sequence[str]], Awaitable[Successor]],
    *,
    shares_blocks: bool,
    is_exclusive: bool = False,
) -> dict[str, Receipt]:
    """Commit the open intents in one transaction. Aborted intents get no receipt.

    Args:
        build_successor: Takes the current version and the IDs of the intents that are open.
        shares_blocks: The successor refers to the current version's blocks, so it must wait until
            a transfer has made their second copies.
        is_exclusive: Hold the array's commit lock from the first attempt.
    """
    catalog, lock = context.catalog, _commit_locks.setdefault(array, asyncio.Lock())
    transfer_deadline = time.monotonic() + _TRANSFER_WAIT_SECONDS
    build_input, build_count = None, 0
    while True:
        async with lock if is_exclusive else nullcontext():
            state, states = await asyncio.gather(
                records.load_array(catalog, array), intents.load_intents(catalog, array, intent_ids)
            )
            if not (open_ids := list(states.open_revisions)):
                return states.receipts
            transfer_id = state.version.pending_transfer if state.version else None
            if not shares_blocks or transfer_id is None:
                start_time = time.monotonic()
                # The renewal of an intent also fails the comparison, but needs no new build.
                if build_input != (state, open_ids):
                    successor = await build_successor(state.version, open_ids)
                    build_input, build_count = (state, open_ids), build_count + 1
                is_fast = time.monotonic() - start_time < _SLOW_BUILD_SECONDS
                transaction, receipts = _build_commit(state, states.open_revisions, successor)
                if await catalog.commit(transaction):
                    return states.receipts | receipts
                is_exclusive |= is_fast or build_count >= _MAX_UNLOCKED_BUILD_COUNT
                continue
        if time.monotonic() >= transfer_deadline:
            raise OverloadedError(
                f"array {array!r} cannot change until transfer {transfer_id!r} has replicated it"
            )
        await asyncio.sleep(_POLL_SECONDS)


def _build_commit(
    state: records.ArrayState, open_revisions: dict[str, int], successor: Successor
) -> tuple[Transaction, dict[str, Receipt]]:
    version = successor.version
    if version is None:
        transaction = records.build_drop(state)
    elif version == state.version:
        transaction = Transaction()
    else:
        transaction = records.build_publish(state, version)
    receipts = {}
    for intent_id, row_count in zip(open_revisions, successor.row_counts, strict=True):
        receipts[intent_id] = Receipt(version.id if version else None, row_count)
        transaction |= intents.build_commit_intent(
            state.name, intent_id, open_revisions[intent_id], receipts[intent_id]
        )
    return transaction, receipts
