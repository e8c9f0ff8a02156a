"""The public error hierarchy. Errors cross the network by class name and reason."""

from enum import StrEnum


class ErrorReason(StrEnum):
    """Selects a recovery path where the class does not. An error that wraps another has its own."""

    # The node has ended a command because other nodes reach more of its peers.
    LOST_LINKS = "lost_links"
    # The node has cancelled the request at the caller's timeout.
    REQUEST_TIMEOUT = "request_timeout"
    # The node reaches the catalog, but waits for other nodes.
    UNCONFIRMED_CATALOG = "unconfirmed_catalog"
    # These two concern one node, which may have missed an upgrade or a reload.
    PROTOCOL_VERSION = "protocol_version"
    UNTRUSTED_ISSUER = "untrusted_issuer"
    ABORTED_INTENT = "aborted_intent"
    # The inline rows of a keyed change have an earlier schema of the array.
    STALE_SCHEMA = "stale_schema"
    # The creation or deletion of a backup has failed after its first effect.
    PARTIAL_EFFECT = "partial_effect"
    # The source is working, and asks for another PinRequest.
    COMPILING_FILTER = "compiling_filter"
    # Only a holder that has restarted empty could take a change's copies, and only from a new scan.
    RESTARTED_HOLDER = "restarted_holder"


class ShardwireError(Exception):
    """Base class of every error that Shardwire raises."""

    def __init__(self, *args: object, reason: str | None = None) -> None:
        super().__init__(*args)
        # An ErrorReason, for Shardwire's own use.
        self.reason = reason


class ArrayNotFoundError(ShardwireError):
    """No array has the given name."""


class ArrayExistsError(ShardwireError):
    """An array already has the given name."""


class VersionChangedError(ShardwireError):
    """The array does not have the version that `if_version` names. The request had no effect."""


class InvalidRequestError(ShardwireError):
    """The request is malformed, unsupported or past a documented limit."""


class EvaluationError(InvalidRequestError):
    """The expression of a computed column fails on a selected row, as it would on any node."""


class TransferConflictError(ShardwireError):
    """The transfer ID already names a different request."""


class TransferFailedError(ShardwireError):
    """The transfer ended without publishing an array."""


class InsufficientMemoryError(ShardwireError):
    """The data does not fit in a node's memory budget."""


class DataUnavailableError(ShardwireError):
    """Rows, a node or the catalog cannot be reached."""


class PermissionDeniedError(ShardwireError):
    """The caller's credentials are missing, revoked or lack a grant."""


class OutcomeUnknownError(ShardwireError):
    """The request may or may not have taken effect."""


class PinReleasedError(ArrayNotFoundError):
    """The pin was released or has expired, and its ID cannot be used again."""


class CatalogUnavailableError(DataUnavailableError):
    """The catalog has no quorum, or lost its contents. The request had no effect."""


class NodeUnreachableError(DataUnavailableError):
    """A call failed in transit. The node may have executed it."""


class OverloadedError(DataUnavailableError):
    """A node is at a limit, and refused the request without effect. Retry after a delay."""


class ConflictError(DataUnavailableError):
    """A lease, the members or the array changed during the request, which can start again."""


class StatementTimeoutError(InvalidRequestError):
    """A statement needs more than its time limit. In an overload, OverloadedError replaces this."""


class CorruptDataError(DataUnavailableError):
    """Bytes failed checksum or format validation."""


class VersionMismatchError(ShardwireError):
    """A block, catalog record or message has an unsupported format version."""


class TransferCancelledError(TransferFailedError):
    """The transfer was cancelled."""


class TransferMemoryError(TransferFailedError, InsufficientMemoryError):
    """The transfer was refused because the slice does not fit on the destination."""


class TransferNameError(TransferFailedError, ArrayExistsError):
    """The transfer failed because another array took its name before it committed."""


class TransferVersionError(TransferFailedError, VersionMismatchError):
    """The transfer failed because the two clusters run incompatible releases."""


class StaleEpochError(ShardwireError):
    """Another coordinator, a cancellation or a retry has superseded the caller."""


class WaitTimeoutError(OutcomeUnknownError, TimeoutError):
    """The timeout of Transfer.wait passed. The transfer continues."""


class AccessLostError(OutcomeUnknownError, PermissionDeniedError):
    """The caller was denied the outcome of work that it had started, which may still complete."""


# A client repeats its request after these.
RETRYABLE_ERRORS = (
    CatalogUnavailableError,
    ConflictError,
    NodeUnreachableError,
    OutcomeUnknownError,
    OverloadedError,
)
