"""The parts of the wire protocol that the control and data ports share."""

import logging
from functools import cache
from typing import Any, TypeVar

import msgspec
from msgspec import Struct

from shardwire import errors
from shardwire.config import ANY_NODE
from shardwire.errors import (
    ErrorReason,
    InvalidRequestError,
    NodeUnreachableError,
    PermissionDeniedError,
    ShardwireError,
    VersionMismatchError,
)
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.endpoint import Access, Caller, Empty, Endpoint
from shardwire.rpc.pool import RETAINED_IDLE_TIMEOUT_SECONDS
from shardwire.system.tracebacks import discard_tracebacks

logger = logging.getLogger(__name__)

Message = TypeVar("Message")

# Receivers ignore unknown fields, so a new field that changes a result needs a new version.
PROTOCOL_VERSION = 4

# A client that sends this header gets an interim response at each interval while its request
# runs, which distinguishes a slow request from a paused or partitioned node.
HEARTBEAT_HEADER = "Shardwire-Heartbeat"
HEARTBEAT_RESPONSE = b"HTTP/1.1 102 Processing\r\n\r\n"
HEARTBEAT_INTERVAL_SECONDS = 0.25
# This one says that the request waits for admission, and that the next heartbeat can take longer.
QUEUED_RESPONSE = b"HTTP/1.1 102 Queued\r\n\r\n"
QUEUED_INTERVAL_SECONDS = 4.0
# The seconds after which the caller no longer waits for the response.
TIMEOUT_HEADER = "Shardwire-Timeout"
# The seconds for which the call has already waited, in the client or at other nodes.
AGE_HEADER = "Shardwire-Age"
# Identifies the client process of a command that the process may give up.
PROCESS_HEADER = "Shardwire-Process"
# The ID of a change, a slash, and the number of this attempt. See cluster/call_fence.py.
CALL_HEADER = "Shardwire-Call"
# Every known node has failed this call, so a node that is cut from its peers should try it.
NO_FAILOVER_HEADER = "Shardwire-No-Failover"
# Asks the node to refuse the stale commands of that process that wait for admission.
SHED_HEADER = "Shardwire-Shed"
# Sent after another node has reported the catalog as unavailable. A node whose own catalog
# requests are overdue then confirms that at once, so the client waits for only one timeout.
CATALOG_FAILURE_HEADER = "Shardwire-Catalog-Failure"
# Asks, without credentials, whether the node trusts the named CA. The answer is 200 or 403.
ISSUER_HEADER = "Shardwire-Issuer"

# Clients close idle connections first, so a request rarely races with the server's close.
SERVER_IDLE_TIMEOUT = RETAINED_IDLE_TIMEOUT_SECONDS + 30
# Applies while a server receives a request or sends a response.
SERVER_INACTIVITY_TIMEOUT_SECONDS = 20.0

_MAX_ERROR_LENGTH = 8192
_ERROR_TYPES = {
    name: value
    for name, value in vars(errors).items()
    if isinstance(value, type) and issubclass(value, ShardwireError)
}


class ErrorMessage(Struct, frozen=True, omit_defaults=True):
    error: str
    message: str
    reason: str | None = None

    def to_exception(self) -> ShardwireError:
        error_type, reason = _ERROR_TYPES.get(self.error, ShardwireError), self.reason
        # Only this error comes from releases that send no reason.
        if error_type is VersionMismatchError and "protocol version" in self.message:
            reason = ErrorReason.PROTOCOL_VERSION
        return error_type(self.message, reason=reason)


class TokenMessage(Struct, frozen=True):
    token: str


class AddressList(Struct, frozen=True):
    addresses: list[NodeAddress]
    # Members that are reported as failed. They may have returned when the others fail.
    failed_addresses: list[NodeAddress] = []


# A user's first call on a data connection.
AUTHENTICATE = Endpoint("authenticate", TokenMessage, Empty, Access.USER | Access.PEER)
# Returns a sample of the live members, for a client to fail over to.
LIST_ADDRESSES = Endpoint("list_addresses", Empty, AddressList, Access.USER)


def describe_error(endpoint_name: str, error: Exception) -> ErrorMessage:
    """Convert a handler's exception to its wire form, and free what its traceback holds."""
    if not isinstance(error, ShardwireError):
        logger.error("endpoint %s failed", endpoint_name, exc_info=error)
    discard_tracebacks(error)
    if not isinstance(error, ShardwireError):
        error = ShardwireError(f"internal error in {endpoint_name}: {error!r}")
    name = next(base.__name__ for base in type(error).__mro__ if base.__name__ in _ERROR_TYPES)
    message = str(error)[:_MAX_ERROR_LENGTH].encode(errors="replace").decode()
    return ErrorMessage(name, message, error.reason)


def check_version(version: str, supported_version: int = PROTOCOL_VERSION) -> None:
    if version != str(supported_version):
        raise VersionMismatchError(
            f"received protocol version {version}, but only {supported_version} is supported",
            reason=ErrorReason.PROTOCOL_VERSION,
        )


def check_access(endpoint_name: str, access: Access, caller: Caller) -> None:
    if caller.kind not in access:
        raise PermissionDeniedError(f"{describe_caller(caller)} may not call {endpoint_name}")
    if caller.delegation and not caller.delegation.allows_endpoint(endpoint_name):
        raise caller.delegation.build_denial()


def describe_caller(caller: Caller) -> str:
    return f"{'user' if caller.kind is Access.USER else 'cluster'} {caller.name!r}"


def get_endpoint_path(endpoint_name: str) -> str:
    return f"/v{PROTOCOL_VERSION}/{endpoint_name}"


def build_unreachable_error(
    address: NodeAddress, port: int, endpoint_name: str, cause: BaseException
) -> NodeUnreachableError:
    node = "a node" if address.node == ANY_NODE else f"node {address.node}"
    return NodeUnreachableError(
        f"{endpoint_name} failed on {node} of {address.cluster!r} at {address.host}:{port}: "
        f"{str(cause) or type(cause).__name__}"
    )


_get_json_decoder = cache(msgspec.json.Decoder)
_get_msgpack_decoder = cache(msgspec.msgpack.Decoder)


def decode_json(content: bytes | bytearray, message_type: type[Message]) -> Message:
    return _decode_message(_get_json_decoder, content, message_type)


def decode_msgpack(content: bytes | memoryview, message_type: type[Message]) -> Message:
    return _decode_message(_get_msgpack_decoder, content, message_type)


def _decode_message(get_decoder: Any, content: object, message_type: type[Message]) -> Message:
    try:
        message: Message = get_decoder(message_type).decode(content)
    except (msgspec.MsgspecError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidRequestError(f"malformed {message_type.__name__}: {error}") from None
    return message


def convert_to_builtin(value: Any) -> object:
    """A msgspec `enc_hook` for NumPy scalars and arrays and pandas indexes in user arguments."""
    if not hasattr(value, "tolist"):
        raise TypeError(f"a value of type {type(value).__name__} is not supported")
    return value.tolist()


def encode_json(message: object) -> bytes:
    try:
        return msgspec.json.encode(message, enc_hook=convert_to_builtin)
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidRequestError(f"invalid {type(message).__name__}: {error}") from None
