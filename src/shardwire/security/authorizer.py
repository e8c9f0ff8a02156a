"""Token authentication and grant checks in the control process. The default is to deny."""

import asyncio
import hmac
import time
from collections.abc import MutableMapping

from cachetools import TTLCache

from shardwire.errors import (
    CatalogUnavailableError,
    InvalidRequestError,
    OverloadedError,
    PermissionDeniedError,
)
from shardwire.rpc.control_server import Prediction
from shardwire.rpc.endpoint import Access, Caller
from shardwire.rpc.protocol import describe_caller
from shardwire.security.audit import AuditLog, get_principal_kind
from shardwire.security.messages import PRINCIPAL_CACHE_SECONDS
from shardwire.security.principals import ALL_ARRAYS, Permission, Principal, PrincipalKind
from shardwire.security.registry import PrincipalRegistry
from shardwire.security.tokens import get_token_user, hash_token

# Bounds the catalog reads that tokens of nonexistent users cause in one cache period.
_MAX_LOOKUP_COUNT = 256

_Key = tuple[PrincipalKind, str]


class Authorizer:
    def __init__(self, registry: PrincipalRegistry, audit: AuditLog) -> None:
        self.registry = registry
        self._audit = audit
        # Concurrent requests share a lookup, whose age counts from before its catalog read.
        self._lookups: MutableMapping[_Key, asyncio.Task[Principal]] = TTLCache(
            float("inf"), PRINCIPAL_CACHE_SECONDS, time.monotonic
        )

    async def authenticate_token(
        self, token: str, *, needs_catalog: bool = True, use_cache: bool = True
    ) -> Caller:
        """With needs_catalog=False, an unavailable catalog leaves the last known tokens valid."""
        user = get_token_user(token)
        key: _Key = ("user", user)
        if not use_cache:
            self._lookups.pop(key, None)
        try:
            is_valid = _has_token(await self._load_principal(key), token)
        except InvalidRequestError:
            is_valid = False
        except CatalogUnavailableError:
            is_valid = (
                not needs_catalog
                and await self.registry.replicator.catch_up_replica()
                and _has_token(self.registry.get_last_known(*key), token)
            )
            if not is_valid:
                raise
        if not is_valid:
            raise PermissionDeniedError("the token is invalid or was revoked")
        return Caller(Access.USER, user)

    def predict_caller(self, token: str) -> Prediction | None:
        """Return None unless `token` was valid when last checked, and needs a catalog read now."""
        key: _Key = ("user", get_token_user(token))
        if key in self._lookups:
            return None
        known = self.registry.get_last_known(*key)
        if not _has_token(known, token):
            return None
        return Prediction(
            Caller(Access.USER, known.name), lambda: self.registry.get_last_known(*key) == known
        )

    async def is_allowed(self, caller: Caller, permission: Permission, array: str) -> bool:
        if caller.kind is Access.NODE:
            return True
        key = (get_principal_kind(caller), caller.name)
        if caller.kind is Access.USER:
            # Authentication loaded the record at the start of this request.
            return self.registry.get_last_known(*key).allows(permission, array)
        return (await self._load_principal(key)).allows(permission, array)

    async def require(self, caller: Caller, permission: Permission, array: str) -> None:
        """Raise PermissionDeniedError without a grant. The array "*" means the whole cluster."""
        if not await self.is_allowed(caller, permission, array):
            self._audit.record(caller, "denied", array, permission=permission)
            target = "all arrays" if array == ALL_ARRAYS else f"array {array!r}"
            raise PermissionDeniedError(
                f"{describe_caller(caller)} has no {permission} grant on {target}"
            )

    async def _load_principal(self, key: _Key) -> Principal:
        lookup = self._lookups.get(key)
        if lookup is None or (lookup.done() and lookup.exception()):
            is_known = self.registry.get_last_known(*key).exists
            if len(self._lookups) >= _MAX_LOOKUP_COUNT and not is_known:
                raise OverloadedError(f"more than {_MAX_LOOKUP_COUNT} users are authenticating")
            lookup = self._lookups[key] = asyncio.create_task(self.registry.load_principal(*key))
        return await asyncio.shield(lookup)


def _has_token(principal: Principal, token: str) -> bool:
    token_hash = hash_token(token)
    return principal.exists and any(
        hmac.compare_digest(token_hash, known) for known in principal.token_hashes
    )
