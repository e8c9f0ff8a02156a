"""Token authentication in the worker, which has no catalog and asks its control process."""

import time

from shardwire.config import NodeConfig
from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.endpoint import Access, Caller
from shardwire.rpc.node_credentials import NodeCredentials
from shardwire.rpc.protocol import TokenMessage
from shardwire.security.messages import PRINCIPAL_CACHE_SECONDS, VERIFY_TOKEN
from shardwire.security.tokens import get_token_user, hash_token

_VERIFY_TIMEOUT = 10.0


class TokenVerifier:
    def __init__(self, config: NodeConfig, credentials: NodeCredentials) -> None:
        self._control = ControlClient([config.address], credentials, _VERIFY_TIMEOUT)
        self._expiry_times: dict[str, float] = {}

    def authenticate_token(self, token: str) -> Caller:
        token_hash, now = hash_token(token), time.monotonic()
        if now >= self._expiry_times.get(token_hash, now):
            self._control.call(VERIFY_TOKEN, TokenMessage(token))
            self._expiry_times[token_hash] = now + PRINCIPAL_CACHE_SECONDS
        return Caller(Access.USER, get_token_user(token))
