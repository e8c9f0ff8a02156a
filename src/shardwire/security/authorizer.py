"""Token authentication and grant checks in the control process. The default is to deny."""

import asyncio
import hmac
import time
from collections.abc import Mapping, MutableMapping
from functools import partial
from typing import Literal

from cachetools import TTLCache

from shardwire.catalog import Transaction
from shardwire.concurrency.futures import await_shielded
from shardwire.errors import (
    CatalogUnavailableError,
    InvalidRequestError,
    OverloadedError,
    PermissionDeniedError,
    ShardwireError,
)
from shardwire.model.metadata import get_original_id
from shardwire.rpc.control_server import Prediction, current_call
from shardwire.rpc.delegation import Delegation, issue_token
from shardwire.rpc.endpoint import Access, Caller
from shardwire.security.audit import AuditLog, get_principal_kind
from shardwire.security.messages import PRINCIPAL_CACHE_SECONDS
from shardwire.security.principals import (
    Authorization,
    Permission,
    Principal,
    PrincipalKind,
    build_authorization,
    build_denial,
)
from shardwire.security.registry import PrincipalRegistry
from shardwire.security.signer import Signer
from shardwire.security.tokens import get_token_id, get_token_user, hash_token

# Bounds the catalog reads that tokens of nonexistent users cause in one cache period.
_MAX_LOOKUP_COUNT = 256

_Key = tuple[PrincipalKind, str]


class Authorizer:
    def __init__(self, registry: PrincipalRegistry, audit: AuditLog, signer: Signer) -> None:
        self._signer = signer
        self.registry = registry
        self._audit = audit
        # Concurrent requests share a lookup, whose age counts from before its catalog read.
        self._lookups: MutableMapping[_Key, asyncio.Task[Principal]] = TTLCache(
            float("inf"), PRINCIPAL_CACHE_SECONDS, time.monotonic
        )

    async def authenticate_token(self, token: str, *, needs_catalog: bool = True) -> Caller:
        user = await self.load_token_user(token, needs_catalog=needs_catalog)
        return _build_caller(user, token, self._signer.verify_delegation(token))

    async def load_token_user(
        self, token: str, *, needs_catalog: bool, use_cache: bool = True
    ) -> Principal:
        """With needs_catalog=False, an unavailable catalog leaves the last known tokens valid."""
        delegation = self._signer.verify_delegation(token)
        key = _get_user_key(token, delegation)
        replicator = self.registry.replicator
        # Each further read would cost a timeout. An earlier fetch may precede a revocation.
        if (
            not needs_catalog
            and replicator.is_disconnected
            and _has_token(self.registry.get_last_known(*key), token, delegation)
            and await replicator.catch_up_replica(needs_new_fetch=True)
            and _has_token(user := self.registry.get_last_known(*key), token, delegation)
        ):
            return user
        if not use_cache:
            self._lookups.pop(key, None)
        try:
            user = await self._load_principal(key)
        except InvalidRequestError:
            user = Principal(*key, exists=False)
        except CatalogUnavailableError:
            if needs_catalog or not await replicator.catch_up_replica():
                raise
            user = self.registry.get_last_known(*key)
            if not _has_token(user, token, delegation):
                raise
        if not _has_token(user, token, delegation):
            raise PermissionDeniedError("the token is invalid or was revoked")
        return user

    def predict_caller(self, token: str) -> Prediction | None:
        """Return None unless `token` was valid when last checked, and needs a catalog read now."""
        try:
            delegation = self._signer.verify_delegation(token)
        except ShardwireError:
            return None
        if (key := _get_user_key(token, delegation)) in self._lookups:
            return None
        known = self.registry.get_last_known(*key)
        if not _has_token(known, token, delegation):
            return None
        return Prediction(
            _build_caller(known, token, delegation),
            lambda: self.registry.get_last_known(*key) == known,
        )

    def delegate_access(
        self, caller: Caller, permission: Literal["read", "write"], array: str, target_id: str
    ) -> str | None:
        """Return a token for one version or intent, or None unless `caller` has a user's token."""
        if caller.token_id is None or caller.delegation:
            return None
        user, target_id = (caller.name, caller.user_id, caller.token_id), get_original_id(target_id)
        return issue_token(
            self._signer.compute_tag, Delegation(*user, permission, array, target_id)
        )

    async def is_allowed(
        self, caller: Caller, permission: Permission, array: str, target_id: str | None = None
    ) -> bool:
        """`target_id` is the version or intent, which only a delegated token is limited to."""
        if caller.kind is Access.NODE:
            return True
        if caller.delegation and not caller.delegation.allows_target(permission, array, target_id):
            return False
        key = (get_principal_kind(caller), caller.name)
        if caller.kind is Access.USER:
            # Authentication loaded the record at the start of this request.
            user = self.registry.get_last_known(*key)
            return user.id == caller.user_id and user.allows(permission, array)
        await self._load_principal(key)
        # A cached lookup may belong to the cluster that had this name before a reload.
        cluster = self.registry.get_last_known(*key)
        cluster.check_job(caller.job)
        return cluster.allows(permission, array)

    async def require(
        self, caller: Caller, permission: Permission, array: str, target_id: str | None = None
    ) -> None:
        """Raise PermissionDeniedError without a grant. The array "*" means the whole cluster."""
        if caller.delegation and not caller.delegation.allows_target(permission, array, target_id):
            raise self.deny_delegate(caller, permission, array)
        if not await self.is_allowed(caller, permission, array):
            raise self._record_denial(caller, permission, array)
        if caller.kind is Access.USER and (call := current_call.get(None)):
            authorization = build_authorization(caller, (permission, array))
            call.grant_checks.append(partial(self._check_call_grant, authorization))

    async def fence_grants(self, authorization: Authorization | None) -> Transaction:
        """Require `authorization`, and return a comparison that holds while it lasts.

        Every commit on behalf of a user includes one. A node's own changes pass None.
        """
        if authorization is None:
            return Transaction()
        user, fence = await self.registry.load_with_fence("user", authorization.user)
        match _find_denial(user, authorization):
            case str(reason):
                raise PermissionDeniedError(reason)
            case (permission, array):
                raise self._record_denial(Caller(Access.USER, user.name), permission, array)
        return fence

    async def recheck_grants(self, authorization: Authorization) -> None:
        """Like `fence_grants`, but it reads the catalog only to confirm a known revocation."""
        if _find_denial(self.registry.get_last_known("user", authorization.user), authorization):
            await self.fence_grants(authorization)

    async def _check_call_grant(
        self, authorization: Authorization, may_skip_read: bool
    ) -> Mapping[str, int]:
        known = self.registry.get_last_known("user", authorization.user)
        if may_skip_read and not _find_denial(known, authorization):
            return self.registry.get_last_known_fence("user", authorization.user).expected
        return (await self.fence_grants(authorization)).expected

    def deny_delegate(
        self, caller: Caller, permission: Permission, array: str
    ) -> PermissionDeniedError:
        """Record a request that exceeds `caller.delegation`."""
        assert caller.delegation is not None
        self._record_denial(caller, permission, array)
        return caller.delegation.build_denial()

    def _record_denial(
        self, caller: Caller, permission: Permission, array: str
    ) -> PermissionDeniedError:
        self._audit.record(caller, "denied", array, permission=permission)
        return build_denial(get_principal_kind(caller), caller.name, permission, array)

    async def _load_principal(self, key: _Key) -> Principal:
        lookup = self._lookups.get(key)
        if lookup is None or (lookup.done() and lookup.exception()):
            is_known = self.registry.get_last_known(*key).exists
            if len(self._lookups) >= _MAX_LOOKUP_COUNT and not is_known:
                raise OverloadedError(f"more than {_MAX_LOOKUP_COUNT} users are authenticating")
            lookup = self._lookups[key] = asyncio.create_task(self.registry.load_principal(*key))
        return await await_shielded(lookup)


def _get_user_key(token: str, delegation: Delegation | None) -> _Key:
    return "user", delegation.user if delegation else get_token_user(token)


def _build_caller(user: Principal, token: str, delegation: Delegation | None) -> Caller:
    token_id = delegation.token_id if delegation else get_token_id(hash_token(token))
    return Caller(Access.USER, user.name, user.id, token_id=token_id, delegation=delegation)


def _find_denial(
    user: Principal, authorization: Authorization
) -> str | tuple[Permission, str] | None:
    """Return why `user` is no longer the authorized one, or else a grant that it lacks."""
    if not user.exists or user.id != authorization.user_id:
        return f"user {authorization.user!r} was dropped"
    if authorization.token_id not in (None, *map(get_token_id, user.token_hashes)):
        return f"token {authorization.token_id} of user {user.name!r} was revoked"
    return next((grant for grant in authorization.grants if not user.allows(*grant)), None)


def _has_token(principal: Principal, token: str, delegation: Delegation | None) -> bool:
    if delegation:
        issuer = Authorization(delegation.user, delegation.user_id, (), delegation.token_id)
        return _find_denial(principal, issuer) is None
    token_hash = hash_token(token)
    return principal.exists and any(
        hmac.compare_digest(token_hash, known) for known in principal.token_hashes
    )
