"""Makes commands fail over from a node that cannot reach live peers.

The failure detector reports only a node that nobody reaches, and needs seconds. Meanwhile the
node's heartbeats would keep callers waiting for commands that cannot succeed.

A link is *lost* if its peer is silent as in cluster/silence.py, and one of these shows that another
node would do better:

- A witness reaches the peer.
- No peer's host accepts a connection, but etcd answers. A kernel accepts one for a paused, crashed
  or starved process too.
- This node is reported as failed.

Slow evidence shows that links or cores are saturated, and lengthens the required silence.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Collection, Iterable
from contextlib import asynccontextmanager, suppress
from functools import cache, partial

from shardwire.cluster.calls import PROBE_WORKER, get_control_monitor, get_peer_caller, ping_node
from shardwire.cluster.members import Member, select_successors
from shardwire.cluster.messages import PROBE_NODE, NodeProbeRequest
from shardwire.cluster.quorum import sample_members
from shardwire.cluster.silence import (
    PROBE_TIMEOUT_SECONDS,
    SUSPICION_TICKS,
    TICK_SECONDS,
    collect_results,
)
from shardwire.concurrency.futures import await_shielded
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, ErrorReason, NodeUnreachableError, ShardwireError
from shardwire.model.metadata import Version
from shardwire.rpc.async_client import is_host_reachable
from shardwire.rpc.control_server import current_call
from shardwire.rpc.endpoint import Empty

logger = logging.getLogger(__name__)

CHECK_INTERVAL_SECONDS = 2 * TICK_SECONDS
# A command that needs no lost link usually ends within this time.
_MIN_COMMAND_SECONDS = 0.5
_EVIDENCE_TIMEOUT_SECONDS = SUSPICION_TICKS * TICK_SECONDS
_MAX_PROBED_PEER_COUNT = 8
_WITNESS_COUNT = 3

_Probe = asyncio.Task[bool]


def count_copies(version: Version) -> int:
    """Return the fewest holders that any extent of `version` has."""
    counts = (shard.copy_count for shard in version.shards if shard.row_count)
    return min(counts, default=version.replicas)


class LinkMonitor:
    """Sends probes only while a command is slow or a link is lost."""

    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._commands: dict[asyncio.Timeout, tuple[float, Callable[[], int]]] = {}
        self._lost_peers: set[int] = set()
        self._monitor: asyncio.Task[None] | None = None
        self._check: asyncio.Task[None] | None = None

    @asynccontextmanager
    async def guard_command(self, get_copy_count: Callable[[], int]) -> AsyncIterator[None]:
        """Cancel the block with the retryable NodeUnreachableError if lost links may prevent it.

        A command tolerates fewer unreachable peers than `get_copy_count` returns.
        """
        if not current_call.get().can_fail_over:
            yield
            return
        if self._monitor is None or self._monitor.done():
            self._monitor = self._context.start_task(self._monitor_links())
        timeout = asyncio.timeout(None)
        try:
            async with timeout:
                self._commands[timeout] = time.monotonic(), get_copy_count
                try:
                    yield
                finally:
                    self._commands.pop(timeout, None)
        except TimeoutError:
            if not timeout.expired():
                raise
            raise self._build_error() from None
        except DataUnavailableError as error:
            if type(error) is DataUnavailableError:
                # A link that rejects packets fails a command before any check.
                await self._check_links()
                if self._lost_peers:
                    raise self._build_error(f": {error}") from None
            raise

    async def require_links(self, copy_count: int) -> Empty:
        """Check the links for a call that the worker serves alone."""
        await self._check_links()
        if self._may_lack_holders(lambda: copy_count):
            raise self._build_error()
        return Empty()

    def _may_lack_holders(self, get_copy_count: Callable[[], int]) -> bool:
        if not self._lost_peers:
            return False
        members = self._context.membership.list_members()
        nodes = self._lost_peers | {member.node for member in members if not member.is_alive}
        return self._context.config.node in nodes or len(nodes) >= get_copy_count()

    def _build_error(self, suffix: str = "") -> NodeUnreachableError:
        node, peers = self._context.config.node, sorted(self._lost_peers)
        message = f"node {node} cannot reach live nodes {peers}{suffix}"
        return NodeUnreachableError(message, reason=ErrorReason.LOST_LINKS)

    async def _monitor_links(self) -> None:
        while self._commands or self._lost_peers:
            await asyncio.sleep(TICK_SECONDS)
            now = time.monotonic()
            oldest_time, _ = next(iter(self._commands.values()), (now, None))
            if now - oldest_time >= CHECK_INTERVAL_SECONDS or self._lost_peers:
                self._start_check()
                await asyncio.sleep(TICK_SECONDS)
                self._cancel_commands()

    def _cancel_commands(self) -> None:
        for timeout, (start_time, get_copy_count) in list(self._commands.items()):
            is_slow = time.monotonic() - start_time >= _MIN_COMMAND_SECONDS
            if is_slow and self._may_lack_holders(get_copy_count):
                del self._commands[timeout]
                timeout.reschedule(0)

    def _start_check(self) -> asyncio.Task[None]:
        """Concurrent callers share one check."""
        if self._check is None or self._check.done():
            self._check = self._context.start_task(self._update_lost_peers())
        return self._check

    async def _check_links(self) -> None:
        await await_shielded(self._start_check())

    async def _update_lost_peers(self) -> None:
        previous, self._lost_peers = self._lost_peers, await self._find_lost_peers()
        if self._lost_peers - previous:
            logger.warning("%s", self._build_error())
            self._cancel_commands()

    async def _list_quiet_nodes(self) -> set[int]:
        context = self._context
        nodes = get_peer_caller(context).list_quiet_nodes()
        with suppress(ShardwireError):
            response = await context.rpc.call_data(
                context.config.address, PROBE_WORKER, Empty(), timeout=PROBE_TIMEOUT_SECONDS
            )
            nodes |= response.nodes
        return nodes | get_control_monitor(context).list_quiet_nodes()

    async def _find_lost_peers(self) -> set[int]:
        context, lost_peers = self._context, self._lost_peers
        quiet_nodes = lost_peers | await self._list_quiet_nodes()
        members = context.membership.list_members()
        peers = select_successors(members, context.config.node, len(members))
        # A blocking call names its suspect only at its timeout, so the next node is always probed.
        targets = peers[:1] + [peer for peer in peers[1:] if peer.node in quiet_nodes]
        targets.sort(key=lambda peer: peer.node not in lost_peers)
        pings = {peer: self._start_ping(peer) for peer in targets[:_MAX_PROBED_PEER_COUNT]}
        if all(await collect_results(pings.values(), 1)):
            return set()
        # A quiet node may be a witness, because callers report their own suspects to this node.
        witnesses = sample_members(peers, len(peers))
        witnesses.sort(key=lambda peer: (peer.node in lost_peers, peer.node in quiet_nodes))
        del witnesses[_WITNESS_COUNT:]
        # Links are often lost together, and the command has not tried them all yet.
        pings |= {peer: self._start_ping(peer) for peer in witnesses if peer not in pings}
        checks = {
            peer.node: context.start_task(self._is_link_lost(peer, ping, witnesses))
            for peer, ping in pings.items()
        }
        if await self._is_cut_off(pings):
            return set(checks)
        return {node for node, is_lost in checks.items() if await is_lost}

    async def _is_link_lost(self, peer: Member, ping: _Probe, witnesses: list[Member]) -> bool:
        context, tick_seconds = self._context, TICK_SECONDS
        if all(await collect_results([ping], 1)):
            return False
        if peer.node not in self._lost_peers and context.membership.is_alive(context.config.node):
            ask_witness = partial(
                context.rpc.call_control,
                endpoint=PROBE_NODE,
                request=NodeProbeRequest(peer.address),
                timeout=_EVIDENCE_TIMEOUT_SECONDS,
            )
            seconds = await self._measure_evidence(
                ask_witness(witness.address) for witness in witnesses if witness != peer
            )
            if seconds is None:
                return False
            tick_seconds = max(tick_seconds, seconds)
        return not all(await collect_results([ping], SUSPICION_TICKS - 1, tick_seconds))

    async def _is_cut_off(self, peers: Collection[Member]) -> bool:
        context = self._context
        # SQLite's answer says nothing about the network.
        if context.config.catalog.sqlite_path:
            return False
        probes = [context.start_task(is_host_reachable(peer.address)) for peer in peers]
        try:
            if any(await collect_results(probes, 1)):
                return False
            if (seconds := await self._measure_evidence([context.catalog.get_revision()])) is None:
                return False
            tick_seconds = max(TICK_SECONDS, seconds)
            return not any(await collect_results(probes, SUSPICION_TICKS - 1, tick_seconds))
        finally:
            for probe in probes:
                probe.cancel()

    async def _measure_evidence(self, calls: Iterable[Awaitable[object]]) -> float | None:
        """Return the seconds until the first of `calls` succeeds, unless that takes too long."""
        start_time = time.monotonic()
        probes = [self._context.start_task(_is_successful(call)) for call in calls]
        with suppress(TimeoutError):
            for probe in asyncio.as_completed(probes, timeout=_EVIDENCE_TIMEOUT_SECONDS):
                if await probe:
                    return time.monotonic() - start_time
        return None

    def _start_ping(self, peer: Member) -> _Probe:
        async def is_answered() -> bool:
            try:
                await ping_node(self._context, peer.address)
            except ShardwireError as error:
                # Only an error that the peer returned has no cause.
                return error.__cause__ is None
            return True

        return self._context.start_task(is_answered())


async def _is_successful(call: Awaitable[object]) -> bool:
    with suppress(ShardwireError):
        await call
        return True
    return False


@cache
def get_link_monitor(context: ControlContext) -> LinkMonitor:
    return LinkMonitor(context)
