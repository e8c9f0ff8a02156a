"""Sends the copies of new extents to their holders. Clients and workers both use it."""

import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress

from msgspec.structs import replace

from shardwire.arrays.messages import PUT_EXTENT, PutExtentRequest, StagedExtent
from shardwire.arrays.placement import choose_holders
from shardwire.cluster.holder_errors import choose_error_type, combine_holder_errors
from shardwire.cluster.members import Member
from shardwire.cluster.placement import MemoryLoads, resolve_write_members
from shardwire.concurrency.adaptive_timeout import AdaptiveTimeout
from shardwire.encoding import Block, get_row_count
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, NodeUnreachableError
from shardwire.model.metadata import generate_id
from shardwire.rpc.buffers import Buffer
from shardwire.rpc.data_client import DataClient
from shardwire.rpc.endpoint import Endpoint, Request, Response
from shardwire.rpc.suspects import FIRST_TIMEOUT_SECONDS
from shardwire.system.checksum import compute_checksum

# The first timeout grows to this if the nodes that do answer are slow too. Each round doubles it.
_MAX_BASE_TIMEOUT_SECONDS = 3.0
# Bulk writes fill links and CPUs, and a needless bypass leaves the placement uneven.
_BULK_EXTENT_BYTES = 2 << 20
_BULK_ALLOWANCE_SECONDS = 4.0
_MIN_BYTES_PER_SECOND = 20e6
_ROUND_DELAY_SECONDS = 0.1
_MAX_ROUND_COUNT = 7

StoreExtent = Callable[[PutExtentRequest, Sequence[Block]], StagedExtent]


def build_put_request(
    ticket: bytes, blocks: Sequence[Block], nonce: str, is_temporary: bool = False
) -> PutExtentRequest:
    sizes, checksums = list(map(len, blocks)), list(map(compute_checksum, blocks))
    return PutExtentRequest(ticket, nonce, get_row_count(blocks[0]), sizes, checksums, is_temporary)


class Uploader:
    """Thread-safe. Nodes that fail a call are avoided for a few seconds."""

    def __init__(
        self,
        client: DataClient,
        members: Sequence[Member],
        ticket: bytes,
        replicas: int,
        timeout: float,
        local_stores: Mapping[int, StoreExtent] | None = None,
        refresh_members: Callable[[], None] = lambda: None,
    ) -> None:
        """`local_stores` has the function with which a worker stores its own node's copy.

        `refresh_members` calls `set_members`. It runs when no known placement has succeeded.
        """
        self._refresh_members = refresh_members
        self._local_stores = local_stores or {}
        self._client = client
        self._ticket = ticket
        self._replicas = replicas
        self._timeout = timeout
        self._base_timeout = AdaptiveTimeout(FIRST_TIMEOUT_SECONDS, _MAX_BASE_TIMEOUT_SECONDS)
        self._loads, self._loads_lock = MemoryLoads(), threading.Lock()
        self.set_members(members)

    def set_members(self, members: Sequence[Member]) -> None:
        self._members = {m.node: m for m in resolve_write_members(members, self._replicas)}

    def upload_extent(
        self,
        blocks: Sequence[Block],
        owner: int,
        extent_index: int,
        extent_count: int | None = None,
        *,
        is_temporary: bool = False,
        skips_full_nodes: bool = False,
        preferred_nodes: Sequence[int] = (),
    ) -> StagedExtent:
        """Seal `blocks` in `replicas` failure domains, or raise DataUnavailableError.

        Another node replaces a full one. That applies to `owner` and `preferred_nodes` only with
        `skips_full_nodes`.
        """
        request = build_put_request(self._ticket, blocks, generate_id(), is_temporary)
        sizes = request.block_sizes
        copies: dict[int, StagedExtent] = {}
        errors: dict[int, Exception] = {}
        avoided = {node for node in self._members if self._is_suspect(node)}
        for timeout in self._iterate_timeouts(sum(sizes)):
            while len(copies) < self._replicas:
                members = self._list_members(avoided)
                untried = (n for n in preferred_nodes if n not in copies and n not in avoided)
                holders = choose_holders(
                    members,
                    next(untried, owner),
                    extent_index,
                    extent_count,
                    self._replicas,
                    list(copies),
                    self._loads,
                    sum(sizes),
                )
                if len(holders) == len(copies):
                    break
                node = holders[len(copies)]
                try:
                    if store_extent := self._local_stores.get(node):
                        copies[node] = store_extent(request, blocks)
                    else:
                        copies[node] = self.call_node(node, PUT_EXTENT, request, timeout, blocks)
                except (DataUnavailableError, InsufficientMemoryError) as error:
                    is_required = not skips_full_nodes and node in (owner, *preferred_nodes)
                    if isinstance(error, InsufficientMemoryError) and is_required:
                        raise
                    errors[node] = error
                    avoided.add(node)
                else:
                    with self._loads_lock:
                        self._loads.set_load(node, *copies[node].memory_load)
            else:
                extent = replace(next(iter(copies.values())).extent, holders=tuple(copies))
                return StagedExtent(extent, [copy.proofs[0] for copy in copies.values()])
            for cause in errors.values():
                if isinstance(cause, InsufficientMemoryError):
                    raise cause
            # Liveness is only a hint, so later rounds try every node.
            avoided.clear()
            with suppress(DataUnavailableError):
                self._refresh_members()
        raise choose_error_type(errors.values())(
            f"rows were stored in only {len(copies)} of replicas={self._replicas} failure domains: "
            + ("; ".join(map(str, errors.values())) or "the other nodes are silent or draining")
        )

    def call_any_node(
        self,
        nodes: Sequence[int],
        endpoint: Endpoint[Request, Response],
        build_request: Callable[[], Request],
        work_bytes: int,
        payload: Sequence[Buffer] = (),
    ) -> Response:
        """Return the first response, from `nodes` if possible. `work_bytes` scales the timeout.

        Later rounds also ask the other members, because a drain copies staged extents to them.
        """
        errors = {}
        for index, timeout in enumerate(self._iterate_timeouts(work_bytes)):
            others = [node for node in self._members if node not in nodes] if index else []
            for node in sorted(nodes, key=self._is_suspect) + self.list_responsive(others):
                try:
                    # The callee needs time to bypass a silent node of its own.
                    return self.call_node(node, endpoint, build_request(), 2 * timeout, payload)
                except DataUnavailableError as error:
                    if node in nodes:
                        errors[node] = error
        raise combine_holder_errors(errors, "no node completed the write")

    def call_node(
        self,
        node: int,
        endpoint: Endpoint[Request, Response],
        request: Request,
        timeout: float = FIRST_TIMEOUT_SECONDS,
        payload: Sequence[Buffer] = (),
    ) -> Response:
        if (member := self._members.get(node)) is None:
            raise NodeUnreachableError(f"node {node} is not a member of the cluster")
        start_time = time.monotonic()
        try:
            response, _ = self._client.call(
                member.address, endpoint, request, timeout=timeout, payload=payload
            )
        except NodeUnreachableError:
            self._client.suspects.add(member.address)
            raise
        self._base_timeout.record_latency(time.monotonic() - start_time)
        return response

    def list_responsive(self, nodes: Sequence[int]) -> list[int]:
        return [node for node in nodes if not self._is_suspect(node)]

    def _is_suspect(self, node: int) -> bool:
        member = self._members.get(node)
        return member is None or not member.is_healthy or member.address in self._client.suspects

    def _list_members(self, avoided: set[int]) -> list[Member]:
        """Return the members, with exactly those in `avoided` marked as dead."""
        return [
            replace(member, is_alive=node not in avoided, lacks_catalog=False)
            if member.is_healthy == (node in avoided)
            else member
            for node, member in self._members.items()
        ]

    def _iterate_timeouts(self, byte_count: int) -> Iterator[float]:
        """Yield the inactivity timeout of each round of attempts, sleeping between rounds."""
        deadline = time.monotonic() + self._timeout
        allowance = _BULK_ALLOWANCE_SECONDS * min(1, byte_count / _BULK_EXTENT_BYTES)
        first_timeout = self._base_timeout.seconds + allowance + byte_count / _MIN_BYTES_PER_SECOND
        for index in range(_MAX_ROUND_COUNT):
            delay = _ROUND_DELAY_SECONDS * (2**index // 2)
            if (remaining := deadline - time.monotonic() - delay) <= 0:
                return
            if delay:
                time.sleep(delay)
            yield min(first_timeout * 2**index, remaining)
