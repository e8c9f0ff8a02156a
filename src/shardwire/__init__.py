"""Move filtered slices of partitioned in-memory arrays between clusters, node to node."""

from importlib import import_module
from typing import TYPE_CHECKING

from shardwire.errors import (
    ArrayExistsError,
    ArrayNotFoundError,
    DataUnavailableError,
    InsufficientMemoryError,
    InvalidRequestError,
    OutcomeUnknownError,
    PermissionDeniedError,
    ShardwireError,
    TransferConflictError,
    TransferFailedError,
    VersionMismatchError,
)

__all__ = [
    "ArrayDescription",
    "ArrayExistsError",
    "ArrayNotFoundError",
    "Client",
    "ClientCredentials",
    "DataUnavailableError",
    "InsufficientMemoryError",
    "InvalidRequestError",
    "LocalPlatform",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "ShardwireError",
    "Transfer",
    "TransferConflictError",
    "TransferFailedError",
    "VersionMismatchError",
    "connect",
]

# Imported on first use, so that each process loads only the packages that it needs.
_LAZY_MODULES = {
    "ArrayDescription": "shardwire.client.description",
    "Client": "shardwire.client.client",
    "ClientCredentials": "shardwire.rpc.credentials",
    "LocalPlatform": "shardwire.local.platform",
    "Transfer": "shardwire.client.transfers",
    "connect": "shardwire.client.client",
}

if TYPE_CHECKING:
    from shardwire.client.client import Client, connect
    from shardwire.client.description import ArrayDescription
    from shardwire.client.transfers import Transfer
    from shardwire.local.platform import LocalPlatform
    from shardwire.rpc.credentials import ClientCredentials
else:

    def __getattr__(name: str) -> object:
        if name not in _LAZY_MODULES:
            raise AttributeError(f"module 'shardwire' has no attribute {name!r}")
        return getattr(import_module(_LAZY_MODULES[name]), name)

    def __dir__() -> list[str]:
        return __all__
