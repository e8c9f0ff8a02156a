"""Preloaded into nodes. Replies are lost after the backups of some arrays have changed."""

from shardwire.backup import creation, deletion, inventory, messages
from shardwire.errors import NodeUnreachableError

FAILING_ARRAYS = {messages.WRITE_RECORD.name: "created", messages.REMOVE_RECORDS.name: "deleted"}
interrupted_arrays = {"by_keep", "by_version"}


async def run_on_nodes(context, endpoint, request, *arguments):
    responses = await inventory.run_on_nodes(context, endpoint, request, *arguments)
    if FAILING_ARRAYS.get(endpoint.name) == request.array:
        raise NodeUnreachableError("the reply was lost")
    if endpoint is messages.REMOVE_BACKUPS and request.array in interrupted_arrays:
        interrupted_arrays.remove(request.array)
        raise NodeUnreachableError("one reply was lost")
    return responses


creation.run_on_nodes = deletion.run_on_nodes = run_on_nodes
