"""Group commit: the appends that arrive during one commit to an array share the next one."""

import asyncio
from collections.abc import Sequence
from dataclasses import dataclass

from shardwire.arrays.assembly import assemble_shards
from shardwire.arrays.commit import Successor, derive_version, publish_group, require_version
from shardwire.arrays.intents import build_aborted_error
from shardwire.arrays.messages import Receipt, WriteTicket
from shardwire.context import ControlContext
from shardwire.errors import InvalidRequestError
from shardwire.model import Shard, Version
from shardwire.schema import deserialize_schema

# Each append adds two writes to a transaction that can have 120.
_MAX_GROUP_SIZE = 48


@dataclass(frozen=True)
class _Append:
    ticket: WriteTicket
    shards: tuple[Shard, ...]
    result: asyncio.Future[Receipt]


class AppendQueue:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        # Array name to intent ID to append. A queue exists while a task drains it.
        self._queues: dict[str, dict[str, _Append]] = {}

    async def commit_append(self, ticket: WriteTicket, shards: tuple[Shard, ...]) -> Receipt:
        if ticket.array not in self._queues:
            self._queues[ticket.array] = {}
            self._context.start_task(self._drain_queue(ticket.array))
        append = _Append(ticket, shards, asyncio.get_running_loop().create_future())
        append = self._queues[ticket.array].setdefault(ticket.intent_id, append)
        return await asyncio.shield(append.result)

    async def _drain_queue(self, array: str) -> None:
        queue = self._queues[array]
        while queue:
            group = _select_group(queue)
            try:
                receipts = await self._commit_group(array, group)
                failure: Exception = build_aborted_error(array)
            except Exception as error:
                receipts, failure = {}, error
            for intent_id in group:
                if intent_id in receipts:
                    queue.pop(intent_id).result.set_result(receipts[intent_id])
                else:
                    queue.pop(intent_id).result.set_exception(failure)
        del self._queues[array]

    async def _commit_group(self, array: str, group: dict[str, _Append]) -> dict[str, Receipt]:
        async def build_successor(current: Version | None, intent_ids: Sequence[str]) -> Successor:
            current = require_version(array, current)
            appends = [group[intent_id] for intent_id in intent_ids]
            ticket = appends[0].ticket
            has_same_schema = deserialize_schema(ticket.schema) == deserialize_schema(
                current.schema
            )
            if not has_same_schema or ticket.replicas < current.replicas:
                raise InvalidRequestError(
                    f"array {array!r} was replaced during the append, "
                    "with another schema or more replicas"
                )
            added = [shard for append in appends for shard in append.shards]
            shards = await assemble_shards(self._context, ticket, current.shards, added)
            row_counts = [sum(shard.row_count for shard in append.shards) for append in appends]
            return Successor(derive_version(current, shards), row_counts)

        return await publish_group(
            self._context,
            array,
            list(group),
            build_successor,
            shares_blocks=True,
            is_exclusive=True,
        )


def _select_group(queue: dict[str, _Append]) -> dict[str, _Append]:
    """Return the oldest appends that were staged for the same schema and number of replicas."""
    oldest = next(iter(queue.values())).ticket
    compatible = [
        (intent_id, append)
        for intent_id, append in queue.items()
        if (append.ticket.schema, append.ticket.replicas) == (oldest.schema, oldest.replicas)
    ]
    return dict(compatible[:_MAX_GROUP_SIZE])
