"""Messages that bring the keys of a selection to the nodes that hold the array.

A client pins the key set with STAGE_KEYS, sends it with PUT_KEYS, and releases its pin once the
transfer has its own or the read has ended. It calls only its own cluster, which forwards each call.

The client of a pull also stores the keys in its own cluster, for later refreshes.
"""

from typing import Annotated

from msgspec import Meta, Struct

from shardwire.model.metadata import NodeAddress
from shardwire.model.subset import Digest, KeySet
from shardwire.rpc.endpoint import Access, Empty, Endpoint


class StageKeysRequest(Struct, frozen=True, kw_only=True):
    """Repeating the request renews the pin."""

    # None is the cluster that receives the request.
    source_cluster: str | None = None
    array: str
    version_id: str | None = None
    # For another cluster's array, the name that the user will pull it into.
    name: str = ""
    upload_id: Annotated[str, Meta(max_length=64)]
    keys: KeySet
    # None for retained keys.
    schema: bytes | None


class RetainKeysRequest(Struct, frozen=True):
    name: str
    digest: Digest


class GetKeysRequest(Struct, frozen=True):
    digest: Digest


class KeyRoute(Struct, frozen=True):
    """Workers, in order of preference, and the signed KeyTicket that they accept."""

    ticket: bytes
    addresses: tuple[NodeAddress, ...]
    # Each hop passes these on, so that a silent node costs an upload only one timeout.
    suspects: frozenset[tuple[str, int]] = frozenset()


class KeyTicket(Struct, frozen=True):
    # The Caller.name that may use the ticket.
    holder: str
    # The array that the holder must still be allowed to read.
    array: str | None
    digest: str
    copy_count: int = 0
    # If set, the worker stores nothing and passes the keys on.
    next_route: KeyRoute | None = None


class PutKeysRequest(Struct, frozen=True):
    """The payload is the result of `encode_keys`, or empty for keys that the cluster retains."""

    ticket: bytes
    suspects: frozenset[tuple[str, int]] = frozenset()


_CLIENTS = Access.USER | Access.PEER
STAGE_KEYS = Endpoint("keys.stage", StageKeysRequest, KeyRoute, _CLIENTS)
RELEASE_KEYS = Endpoint("keys.release", StageKeysRequest, Empty, _CLIENTS)
RETAIN_KEYS = Endpoint("keys.retain", RetainKeysRequest, KeyRoute, Access.USER)
PUT_KEYS = Endpoint("keys.put", PutKeysRequest, Empty, _CLIENTS | Access.NODE)
GET_KEYS = Endpoint("keys.get", GetKeysRequest, Empty, Access.NODE)
