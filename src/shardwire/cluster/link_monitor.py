"""Makes commands fail over from a node that cannot reach live peers.

The failure detector reports only a node that nobody reaches. One that has lost some of its links
stays alive, and its heartbeats would keep callers waiting for commands that cannot succeed.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from functools import cache

from shardwire.cluster.calls import PROBE_WORKER, TICK_SECONDS
from shardwire.cluster.members import Member
from shardwire.cluster.messages import PING, PROBE_NODE, NodeProbeRequest
from shardwire.cluster.quorum import sample_members
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, NodeUnreachableError, ShardwireError
from shardwire.futures import await_shielded
from shardwire.model import Version
from shardwire.rpc.control_server import current_call
from shardwire.rpc.endpoint import Empty

logger = logging.getLogger(__name__)

LOST_LINKS_TEXT = "cannot reach live nodes"

_CHECK_INTERVAL_SECONDS = 0.2
# A command that needs no lost link usually ends within this time.
_MIN_COMMAND_SECONDS = 0.5
_PROBE_TIMEOUT_SECONDS = 5.0
_ANSWER_TIMEOUT_SECONDS = 0.5
# Silence is counted in ticks of this node's event loop, so its own stall is no evidence.
_SILENT_TICK_COUNT = 5
_MAX_PROBED_PEER_COUNT = 8
_WITNESS_COUNT = 3


def count_copies(version: Version) -> int:
    """Return the fewest holders that any extent of `version` has."""
    counts = (shard.copy_count for shard in version.shards if shard.row_count)
    return min(counts, default=version.replicas)


class LinkMonitor:
    """Probes only suspect peers, and only while a command is slow or a link is lost."""

    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._commands: dict[asyncio.Timeout, tuple[float, Callable[[], int]]] = {}
        # Live peers that do not answer this node, with evidence that they have not failed.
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
                    raise NodeUnreachableError(f"{self._build_error()}: {error}") from None
            raise

    def _may_lack_holders(self, get_copy_count: Callable[[], int]) -> bool:
        if not self._lost_peers:
            return False
        members = self._context.membership.list_members()
        nodes = self._lost_peers | {member.node for member in members if not member.is_alive}
        return self._context.config.node in nodes or len(nodes) >= get_copy_count()

    def _build_error(self) -> NodeUnreachableError:
        return NodeUnreachableError(
            f"node {self._context.config.node} {LOST_LINKS_TEXT} {sorted(self._lost_peers)}"
        )

    async def _monitor_links(self) -> None:
        while self._commands or self._lost_peers:
            earlier_commands = set(self._commands)
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            if earlier_commands.isdisjoint(self._commands) and not self._lost_peers:
                continue
            await self._check_links()
            for timeout, (start_time, get_copy_count) in list(self._commands.items()):
                is_slow = time.monotonic() - start_time >= _MIN_COMMAND_SECONDS
                if is_slow and self._may_lack_holders(get_copy_count):
                    del self._commands[timeout]
                    timeout.reschedule(0)

    async def _check_links(self) -> None:
        """Concurrent callers share one check."""
        if self._check is None or self._check.done():
            self._check = self._context.start_task(self._update_lost_peers())
        await await_shielded(self._check)

    async def _update_lost_peers(self) -> None:
        context, lost_peers = self._context, self._lost_peers
        suspects = lost_peers | context.membership.list_unresponsive_nodes(context.rpc.suspects)
        with suppress(ShardwireError):
            response = await context.rpc.call_data(
                context.config.address, PROBE_WORKER, Empty(), timeout=_PROBE_TIMEOUT_SECONDS
            )
            suspects |= response.nodes
        if not suspects:
            return
        members = context.membership.list_members()
        peers = [each for each in members if each.is_alive and each.node != context.config.node]
        targets = [peer for peer in peers if peer.node in suspects]
        targets.sort(key=lambda peer: peer.node not in lost_peers)
        # A suspect may be a witness, because callers report their own suspects to this node.
        candidates = sample_members(peers, len(peers))
        candidates.sort(key=lambda peer: (peer.node in lost_peers, peer.node in suspects))
        targets, witnesses = targets[:_MAX_PROBED_PEER_COUNT], candidates[:_WITNESS_COUNT]
        results = await asyncio.gather(*(self._is_link_lost(peer, witnesses) for peer in targets))
        self._lost_peers = {
            peer.node for peer, is_lost in zip(targets, results, strict=True) if is_lost
        }
        if self._lost_peers - lost_peers:
            logger.warning("%s", self._build_error())

    async def _is_link_lost(self, peer: Member, witnesses: list[Member]) -> bool:
        context, tick_seconds = self._context, TICK_SECONDS
        ping = context.start_task(self._ping_peer(peer))
        await asyncio.wait([ping], timeout=tick_seconds)
        if ping.done() and ping.result():
            return False
        # The report of this node as failed is evidence too, and it may reach no witness.
        if peer.node not in self._lost_peers and context.membership.is_alive(context.config.node):
            start_time = time.monotonic()
            if not await self._ask_witnesses(peer, witnesses):
                return False
            # Slow witnesses show that links or cores are saturated.
            tick_seconds = max(tick_seconds, time.monotonic() - start_time)
        for _ in range(_SILENT_TICK_COUNT):
            await asyncio.wait([ping], timeout=tick_seconds)
        return not (ping.done() and ping.result())

    async def _ping_peer(self, peer: Member) -> bool:
        try:
            await self._context.rpc.call_control(
                peer.address, PING, Empty(), timeout=_PROBE_TIMEOUT_SECONDS
            )
        except ShardwireError as error:
            # Only an error that the peer returned has no cause.
            return error.__cause__ is None
        return True

    async def _ask_witnesses(self, peer: Member, witnesses: list[Member]) -> bool:
        """Return whether any of `witnesses` reaches `peer`."""
        request, answered = NodeProbeRequest(peer.address), asyncio.Event()

        async def ask_witness(witness: Member) -> None:
            with suppress(ShardwireError):
                await self._context.rpc.call_control(
                    witness.address, PROBE_NODE, request, timeout=_ANSWER_TIMEOUT_SECONDS
                )
                answered.set()

        for witness in witnesses:
            if witness.node != peer.node:
                self._context.start_task(ask_witness(witness))
        with suppress(TimeoutError):
            await asyncio.wait_for(answered.wait(), _ANSWER_TIMEOUT_SECONDS)
        return answered.is_set()


@cache
def get_link_monitor(context: ControlContext) -> LinkMonitor:
    return LinkMonitor(context)
