"""Sends a key set along a route, from a client or a worker."""

from shardwire.encoding.jit import Bytes
from shardwire.errors import DataUnavailableError, InsufficientMemoryError, ShardwireError
from shardwire.rpc.data_client import DataClient
from shardwire.scan.key_messages import PUT_KEYS, KeyRoute, PutKeysRequest

KEY_TIMEOUT_SECONDS = 3.0


def send_keys(client: DataClient, route: KeyRoute, content: Bytes, node_count: int = 1) -> None:
    """Send `content` to the first `node_count` workers of the route that accept it."""
    failure: ShardwireError = DataUnavailableError("too few nodes can store the keys")
    request = PutKeysRequest(route.ticket)
    for address in route.addresses:
        if node_count == 0:
            return
        try:
            client.call(address, PUT_KEYS, request, payload=[content], timeout=KEY_TIMEOUT_SECONDS)
            node_count -= 1
        except (DataUnavailableError, InsufficientMemoryError) as error:
            failure = error
    if node_count:
        raise failure
