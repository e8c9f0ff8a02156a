"""Stores key sets in the workers, and builds the filter of a scan ticket.

A key set is an object in the block store, which collection keeps while a pin, a running transfer
or a version names it. It is uploaded to a few nodes, and every node that scans with it adds a copy.
"""

import hashlib
import random
import threading
import time
from collections.abc import Callable, Set
from concurrent.futures import wait
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec.structs import replace

from shardwire.cluster.link_guard import guard_calls
from shardwire.cluster.members import Member, MemberView
from shardwire.cluster.placement import get_metadata_copy_count, is_writable, place_copies
from shardwire.concurrency.thread_pool import ThreadPool
from shardwire.concurrency.thread_starts import start_background_thread
from shardwire.context import WorkerContext
from shardwire.encoding.jit import Bytes
from shardwire.errors import (
    DataUnavailableError,
    InsufficientMemoryError,
    NodeUnreachableError,
    PermissionDeniedError,
    ShardwireError,
)
from shardwire.expressions.subsets import compile_subset
from shardwire.limits import MAX_KEY_BYTES, check_limit
from shardwire.model.schema import deserialize_schema
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Caller, Empty
from shardwire.rpc.protocol import HEARTBEAT_INTERVAL_SECONDS
from shardwire.rpc.suspects import FIRST_TIMEOUT_SECONDS
from shardwire.scan.key_filters import KeyFilterCache, ReserveBytes
from shardwire.scan.key_format import decode_keys, verify_keys
from shardwire.scan.key_messages import (
    GET_KEYS,
    PUT_KEYS,
    GetKeysRequest,
    KeyRoute,
    KeyTicket,
    PutKeysRequest,
)
from shardwire.scan.key_upload import KEY_TIMEOUT_SECONDS, send_keys
from shardwire.scan.messages import ScanTicket
from shardwire.scan.shared_filter import SharedFilter

# It is never opened, because pins protect the objects.
_KEYS_INTENT = "keys"

MIN_KEY_COPY_COUNT = 2

key_filters = KeyFilterCache()


def load_filter(context: WorkerContext, ticket: ScanTicket) -> SharedFilter | None:
    """Return the ticket's filter. This may wait for another node.

    A filter with keys is large, so callers must not keep it. They retry after SenderBusyError.
    """
    keys, schema = ticket.subset.keys, deserialize_schema(ticket.schema)
    if keys is None:
        row_filter = compile_subset(ticket.where, ticket.subset, None, schema)
        return None if row_filter is None else SharedFilter(row_filter, ticket)

    def compile_keys(reserve_bytes: ReserveBytes) -> SharedFilter:
        batch = decode_keys(keys, fetch_keys(context, keys.digest), reserve_bytes)
        row_filter = compile_subset(ticket.where, ticket.subset, batch, schema)
        assert row_filter is not None
        del batch
        return SharedFilter(row_filter, ticket)

    cache_key = keys.digest, (ticket.schema, ticket.where, ticket.subset)
    return key_filters.load_filter(cache_key, context.config.memory_bytes, compile_keys)


class KeyRestorer:
    """Fetches the key sets that this node must hold but lacks, in the background."""

    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._fetch_ended: threading.Event | None = None
        # The key sets for which another attempt at once would be futile.
        self._failed_digests: set[str] = set()

    def restore_key_sets(self, digests: Set[str]) -> bool:
        """Return False if the caller is to repeat the call soon."""
        store = self._context.store
        missing = {each for each in digests if not store.contains(get_key_object_id(each))}
        self._failed_digests &= missing
        if missing and (self._fetch_ended is None or self._fetch_ended.is_set()):
            fetch_key_sets = partial(self._fetch_key_sets, missing)
            self._fetch_ended = start_background_thread(fetch_key_sets, "restore-keys")
        return missing <= self._failed_digests

    def _fetch_key_sets(self, digests: set[str]) -> None:
        for digest in digests:
            try:
                fetch_keys(self._context, digest)
            except NodeUnreachableError:
                continue
            except DataUnavailableError:
                pass
            self._failed_digests.add(digest)


def get_key_object_id(digest: str) -> str:
    return f"keys-{digest}"


def rank_key_holders(view: MemberView, digest: str) -> list[Member]:
    """Return the members in the order in which they are given, and asked for, the keys.

    The order starts with one node of each failure domain.
    """
    members = view.list_members()
    members.sort(key=lambda each: hashlib.sha256(f"{digest}{each.node}".encode()).digest())
    first_nodes = set(place_copies(filter(is_writable, members), len(members)))
    members.sort(key=lambda m: (m.node not in first_nodes, not m.is_healthy, m.is_draining))
    return members


def fetch_keys(context: WorkerContext, digest: str) -> Bytes:
    with suppress(DataUnavailableError), context.store.open(get_key_object_id(digest)) as stored:
        return stored.get_block(0)
    members = rank_key_holders(context.directory, digest)
    members.sort(key=lambda member: member.address in context.rpc.suspects)
    attempts = [(member, FIRST_TIMEOUT_SECONDS) for member in members]
    error_type, request = DataUnavailableError, GetKeysRequest(digest)
    with guard_calls(context, MIN_KEY_COPY_COUNT) as handle:
        for member, timeout in attempts:
            try:
                _, payload = context.rpc.call(
                    member.address, GET_KEYS, request, timeout=timeout, handle=handle
                )
            except DataUnavailableError as error:
                if member.is_alive and isinstance(error, NodeUnreachableError):
                    error_type = NodeUnreachableError
                if isinstance(error.__cause__, TimeoutError) and timeout < KEY_TIMEOUT_SECONDS:
                    attempts.append((member, KEY_TIMEOUT_SECONDS))
                continue
            content = np.frombuffer(payload, np.uint8)
            with suppress(InsufficientMemoryError):
                _store_keys(context, digest, content)
            return content
        raise error_type(
            "no reachable node has the selection's keys; pull or read again with keys="
        )


def _store_keys(context: WorkerContext, digest: str, content: Bytes) -> None:
    verify_keys(digest, content)
    if not context.store.retag(get_key_object_id(digest), _KEYS_INTENT):
        context.store.put(_KEYS_INTENT, get_key_object_id(digest), [content])


def _get_keys(context: WorkerContext, request: GetKeysRequest, call: DataCall) -> Empty:
    stored = call.resources.enter_context(context.store.open(get_key_object_id(request.digest)))
    call.reply_payload.append(stored.get_block(0))
    return Empty()


def forward_keys(send_heartbeat: Callable[[], None], send: Callable[[], None]) -> None:
    with ThreadPool(1, "keys") as executor:
        future = executor.submit(send)
        while not wait([future], HEARTBEAT_INTERVAL_SECONDS).done:
            send_heartbeat()
        future.result()


def _notify_holders(context: WorkerContext, ticket: bytes, holders: list[Member]) -> None:
    """Have the holders of retained keys fetch them. The upload waits only for its first copies."""
    for member in holders:
        with suppress(ShardwireError):
            send_keys(context.rpc, KeyRoute(ticket, (member.address,)), np.empty(0, np.uint8))


def _verify_ticket(context: WorkerContext, request: PutKeysRequest, caller: Caller) -> KeyTicket:
    ticket = context.signer.verify(request.ticket, KeyTicket)
    if caller.kind is not Access.NODE and caller.name != ticket.holder:
        raise PermissionDeniedError("the key ticket belongs to another caller")
    if ticket.next_route is None and ticket.array is not None:
        context.authorizer.recheck_read_grant(caller, ticket.array)
    return ticket


def _put_keys(context: WorkerContext, request: PutKeysRequest, call: DataCall) -> Empty:
    ticket = _verify_ticket(context, request, call.caller)
    content = np.frombuffer(call.payload, np.uint8)
    # Blocks can be slightly larger than their values.
    check_limit("byte count of the encoded keys", len(content), 2 * MAX_KEY_BYTES)
    if not len(content):
        content = fetch_keys(context, ticket.digest)
    if ticket.next_route is not None:
        first, *rest = ticket.next_route.addresses
        route = replace(ticket.next_route, addresses=(first, *random.sample(rest, len(rest))))
        # This node may be the one without a link, so the client must soon try another.
        end_time = time.monotonic() + KEY_TIMEOUT_SECONDS
        forward_keys(
            call.send_heartbeat, partial(send_keys, context.rpc, route, content, end_time=end_time)
        )
        return Empty()
    _store_keys(context, ticket.digest, content)
    members = rank_key_holders(context.directory, ticket.digest)
    others = [member for member in members if member.node != context.config.node]
    others.sort(key=lambda m: (not m.is_alive, m.failure_domain == context.config.failure_domain))
    copy_ticket = context.signer.sign(replace(ticket, copy_count=1))
    route = KeyRoute(copy_ticket, tuple(member.address for member in others), request.suspects)
    if node_count := ticket.copy_count - 1:
        with guard_calls(context, MIN_KEY_COPY_COUNT) as handle:
            send = partial(send_keys, context.rpc, route, content, node_count, handle=handle)
            forward_keys(call.send_heartbeat, send)
    if ticket.array is None and ticket.copy_count > 1:
        holders = members[: get_metadata_copy_count(ticket.copy_count)]
        start_background_thread(partial(_notify_holders, context, copy_ticket, holders), "keys")
    return Empty()


def register_worker(context: WorkerContext) -> None:
    context.server.register(GET_KEYS, partial(_get_keys, context))
    context.server.register(PUT_KEYS, partial(_put_keys, context), partial(_verify_ticket, context))
