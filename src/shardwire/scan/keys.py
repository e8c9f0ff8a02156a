"""Stores key sets in the workers, and builds the filter of a scan ticket.

A key set is an object in the block store, which collection keeps while a pin, a running transfer
or a version names it. It is uploaded to a few nodes, and every node that scans with it adds a copy.
"""

import hashlib
import threading
from collections.abc import Collection
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from functools import partial

import numpy as np
from msgspec.structs import replace

from shardwire.cluster.members import Member, MemberView
from shardwire.context import WorkerContext
from shardwire.encoding.jit import Bytes
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, PermissionDeniedError
from shardwire.expressions import Filter
from shardwire.expressions.subsets import compile_subset
from shardwire.limits import MAX_KEY_BYTES, check_limit
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Access, Empty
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
from shardwire.schema import deserialize_schema

# It is never opened, because pins protect the objects.
_KEYS_INTENT = "keys"

MIN_KEY_COPY_COUNT = 2

_filters = KeyFilterCache()
retain_key_filters = _filters.retain_filters


def load_filter(context: WorkerContext, ticket: ScanTicket) -> Filter | None:
    """Return the ticket's filter. This may wait for another node.

    A filter with keys is large, so callers must not keep it. They retry after SenderBusyError.
    """
    keys, schema = ticket.subset.keys, deserialize_schema(ticket.schema)
    if keys is None:
        return compile_subset(ticket.where, ticket.subset, None, schema)

    def compile_keys(reserve_bytes: ReserveBytes) -> Filter:
        batch = decode_keys(keys, _fetch_keys(context, keys.digest), reserve_bytes)
        row_filter = compile_subset(ticket.where, ticket.subset, batch, schema)
        assert row_filter is not None
        return row_filter

    cache_key = keys.digest, (ticket.schema, ticket.where, ticket.subset)
    return _filters.load_filter(cache_key, context.config.memory_bytes, compile_keys)


def restore_key_sets(context: WorkerContext, digests: Collection[str]) -> None:
    """Fetch those of the key sets that the store lacks, in the background."""

    def fetch_missing_keys() -> None:
        for digest in missing:
            with suppress(DataUnavailableError):
                _fetch_keys(context, digest)

    if missing := [each for each in digests if not context.store.contains(get_key_object_id(each))]:
        threading.Thread(target=fetch_missing_keys, name="restore-keys", daemon=True).start()


def get_key_object_id(digest: str) -> str:
    return f"keys-{digest}"


def rank_key_holders(view: MemberView, digest: str) -> list[Member]:
    """Return the members in the order in which they are given, and asked for, the keys."""
    members = view.list_members()
    members.sort(key=lambda each: hashlib.sha256(f"{digest}{each.node}".encode()).digest())
    return sorted(members, key=lambda member: (not member.is_alive, member.is_draining))


def _fetch_keys(context: WorkerContext, digest: str) -> Bytes:
    with suppress(DataUnavailableError), context.store.open(get_key_object_id(digest)) as stored:
        return stored.get_block(0)
    for member in rank_key_holders(context.directory, digest):
        with suppress(DataUnavailableError):
            _, payload = context.rpc.call(
                member.address, GET_KEYS, GetKeysRequest(digest), timeout=KEY_TIMEOUT_SECONDS
            )
            content = np.frombuffer(payload, np.uint8)
            with suppress(InsufficientMemoryError):
                _store_keys(context, digest, content)
            return content
    raise DataUnavailableError(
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


def _forward_keys(
    context: WorkerContext, call: DataCall, route: KeyRoute, content: Bytes, node_count: int
) -> None:
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(send_keys, context.rpc, route, content, node_count)
        while not wait([future], KEY_TIMEOUT_SECONDS / 4).done:
            call.send_heartbeat()
        future.result()


def _put_keys(context: WorkerContext, request: PutKeysRequest, call: DataCall) -> Empty:
    ticket = context.signer.verify(request.ticket, KeyTicket)
    if call.caller.kind is not Access.NODE and call.caller.name != ticket.holder:
        raise PermissionDeniedError("the key ticket belongs to another caller")
    content = np.frombuffer(call.payload, np.uint8)
    # Blocks can be slightly larger than their values.
    check_limit("byte count of the encoded keys", len(content), 2 * MAX_KEY_BYTES)
    if not len(content):
        content = _fetch_keys(context, ticket.digest)
    if ticket.next_route is not None:
        _forward_keys(context, call, ticket.next_route, content, node_count=1)
        return Empty()
    if ticket.array is not None:
        context.authorizer.recheck_read_grant(call.caller, ticket.array)
    _store_keys(context, ticket.digest, content)
    others = [
        m
        for m in rank_key_holders(context.directory, ticket.digest)
        if m.node != context.config.node
    ]
    others.sort(key=lambda m: (not m.is_alive, m.failure_domain == context.config.failure_domain))
    copy_ticket = context.signer.sign(replace(ticket, copy_count=1))
    route = KeyRoute(copy_ticket, tuple(member.address for member in others))
    _forward_keys(context, call, route, content, node_count=ticket.copy_count - 1)
    return Empty()


def register_worker(context: WorkerContext) -> None:
    context.server.register(GET_KEYS, partial(_get_keys, context))
    context.server.register(PUT_KEYS, partial(_put_keys, context))
