"""Token and grant checks in the worker, which has no catalog and asks its control process."""

import math
import threading
import time
from collections.abc import MutableMapping
from contextlib import suppress

from cachetools import LRUCache

from shardwire.config import NodeConfig
from shardwire.errors import DataUnavailableError, PermissionDeniedError
from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.endpoint import Access, Caller
from shardwire.rpc.node_credentials import NodeCredentials
from shardwire.rpc.protocol import TokenMessage
from shardwire.security import messages
from shardwire.security.tokens import get_token_user, hash_token

_TOKEN_CHECK_TIMEOUT = 10.0
_GRANT_CHECK_INTERVAL = 3.0
# Shorter than the inactivity after which a receiver suspects its sender.
_GRANT_CHECK_TIMEOUT = 0.3
_MAX_TRACKED_GRANT_COUNT = 65_536
_REVOKED = -math.inf


class WorkerAuthorizer:
    def __init__(self, config: NodeConfig, credentials: NodeCredentials) -> None:
        self._control = ControlClient([config.address], credentials, _TOKEN_CHECK_TIMEOUT)
        self._token_expiry_times: dict[str, float] = {}
        self._lock = threading.Lock()
        self._grant_check_times: MutableMapping[messages.ReadGrantRequest, float] = LRUCache(
            _MAX_TRACKED_GRANT_COUNT
        )

    def authenticate_token(self, token: str) -> Caller:
        token_hash, now = hash_token(token), time.monotonic()
        if now >= self._token_expiry_times.get(token_hash, now):
            self._control.call(messages.VERIFY_TOKEN, TokenMessage(token))
            self._token_expiry_times[token_hash] = now + messages.PRINCIPAL_CACHE_SECONDS
        return Caller(Access.USER, get_token_user(token))

    def recheck_read_grant(self, caller: Caller, array: str) -> None:
        """Raise PermissionDeniedError if the holder of a valid ticket has lost its grant.

        The ticket proves an earlier grant, so only one request in each interval pays for a check,
        a short scan pays for none, and scans continue while the catalog is unavailable.
        """
        if caller.kind is Access.NODE:
            return
        request, now = messages.ReadGrantRequest(caller, array), time.monotonic()
        with self._lock:
            check_time = self._grant_check_times.setdefault(request, now + _GRANT_CHECK_INTERVAL)
            if now < check_time:
                return
            if check_time != _REVOKED:
                self._grant_check_times[request] = now + _GRANT_CHECK_INTERVAL
        if check_time == _REVOKED:
            self._verify_grant(request, _TOKEN_CHECK_TIMEOUT)
        else:
            with suppress(DataUnavailableError):
                self._verify_grant(request, _GRANT_CHECK_TIMEOUT)

    def _verify_grant(self, request: messages.ReadGrantRequest, timeout: float) -> None:
        try:
            self._control.call(messages.VERIFY_READ_GRANT, request, timeout=timeout)
        except PermissionDeniedError:
            with self._lock:
                self._grant_check_times[request] = _REVOKED
            raise
        with self._lock:
            self._grant_check_times[request] = time.monotonic() + _GRANT_CHECK_INTERVAL
