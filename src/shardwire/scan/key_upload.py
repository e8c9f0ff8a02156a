"""Sends a key set along a route, from a client or a worker."""

import math
import time

from shardwire.encoding.jit import Bytes
from shardwire.errors import (
    DataUnavailableError,
    ErrorReason,
    InsufficientMemoryError,
    NodeUnreachableError,
    ShardwireError,
)
from shardwire.rpc.data_client import CallHandle, DataClient
from shardwire.rpc.suspects import FIRST_TIMEOUT_SECONDS
from shardwire.scan.key_messages import PUT_KEYS, KeyRoute, PutKeysRequest

KEY_TIMEOUT_SECONDS = 3.0


def send_keys(
    client: DataClient,
    route: KeyRoute,
    content: Bytes,
    node_count: int = 1,
    end_time: float = math.inf,
    handle: CallHandle | None = None,
) -> None:
    """Send `content` to the first `node_count` workers of the route that accept it.

    After the monotonic `end_time`, only a full node is passed over.
    """
    failure: ShardwireError = DataUnavailableError("too few nodes can store the keys")
    route_keys = {(address.host, address.control_port) for address in route.addresses}

    def list_suspects() -> frozenset[tuple[str, int]]:
        return (route.suspects | client.suspects.list_keys()) & route_keys

    suspects = list_suspects()
    addresses = sorted(route.addresses, key=lambda each: (each.host, each.control_port) in suspects)
    attempts = [
        (address, FIRST_TIMEOUT_SECONDS if index < node_count else KEY_TIMEOUT_SECONDS)
        for index, address in enumerate(addresses)
    ]
    for address, timeout in attempts:
        if node_count == 0:
            return
        request = PutKeysRequest(route.ticket, list_suspects())
        try:
            client.call(
                address, PUT_KEYS, request, payload=[content], timeout=timeout, handle=handle
            )
            node_count -= 1
        except (DataUnavailableError, InsufficientMemoryError) as error:
            if error.reason == ErrorReason.LOST_LINKS:
                client.suspects.add(address)
            if isinstance(error, DataUnavailableError) and time.monotonic() > end_time:
                raise
            failure = error
            if isinstance(error, NodeUnreachableError) and timeout < KEY_TIMEOUT_SECONDS:
                attempts.append((address, KEY_TIMEOUT_SECONDS))
    if node_count:
        raise failure
