"""Ends a worker's blocking calls once its node has lost its links (cluster/link_monitor.py)."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache

from shardwire.cluster.link_monitor import CHECK_INTERVAL_SECONDS
from shardwire.cluster.messages import REQUIRE_LINKS, LinksRequest
from shardwire.cluster.silence import PROBE_TIMEOUT_SECONDS
from shardwire.context import WorkerContext
from shardwire.errors import DataUnavailableError, ErrorReason, NodeUnreachableError, ShardwireError
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.data_client import CallHandle


@contextmanager
def guard_calls(context: WorkerContext, copy_count: int) -> Iterator[CallHandle]:
    """The block's calls use the handle, and tolerate fewer than `copy_count` unreachable peers."""
    handle = CallHandle()
    watcher = context.server.start_task(_watch_links(context, LinksRequest(copy_count), handle))
    try:
        yield handle
    except DataUnavailableError:
        if handle.is_aborted:
            raise NodeUnreachableError(watcher.result(), reason=ErrorReason.LOST_LINKS) from None
        raise
    finally:
        watcher.cancel()


async def _watch_links(context: WorkerContext, request: LinksRequest, handle: CallHandle) -> str:
    rpc = _get_client(context)
    while True:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        try:
            await rpc.call_control(
                context.config.address, REQUIRE_LINKS, request, timeout=PROBE_TIMEOUT_SECONDS
            )
        except ShardwireError as error:
            if error.reason == ErrorReason.LOST_LINKS:
                handle.abort()
                return str(error)


@cache
def _get_client(context: WorkerContext) -> AsyncClient:
    return AsyncClient(context.credentials)
