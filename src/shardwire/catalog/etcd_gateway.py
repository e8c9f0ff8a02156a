"""Single calls to the JSON gateway of an etcd member, and what their failures imply."""

import ssl
from http import HTTPStatus

import aiohttp
import msgspec

# With this metadata a member without a leader refuses a request at once, before proposing it.
_HEADERS = {"Grpc-Metadata-Hasleader": "true", "Content-Type": "application/json"}
_MAX_CONNECTIONS_PER_MEMBER = 32
_TRANSIENT_REFUSALS = ("no leader", "too many requests")
_PERMANENT_REFUSALS = ("permission denied", "user name is empty", "CommonName", "too large")


class EtcdError(Exception):
    """The call failed. It may have applied, or may apply later."""


class NotAppliedError(EtcdError):
    """The call had no effect and never will."""


class RejectedError(NotAppliedError):
    """Repeating the call cannot succeed until an operator changes etcd's configuration."""


class NoSpaceError(EtcdError):
    """etcd is at its quota. It reports this also for the applied call that reached the quota."""


class _ErrorResponse(msgspec.Struct):
    message: str


class EtcdGateway:
    def __init__(self, ssl_context: ssl.SSLContext) -> None:
        self.ssl_context = ssl_context
        self._session: aiohttp.ClientSession | None = None

    async def post(self, endpoint: str, path: str, body: bytes, timeout_seconds: float) -> bytes:
        """Return the response body, or raise EtcdError."""
        if self._session is None:
            connector = aiohttp.TCPConnector(limit=0, limit_per_host=_MAX_CONNECTIONS_PER_MEMBER)
            self._session = aiohttp.ClientSession(
                connector=connector, headers=_HEADERS, cookie_jar=aiohttp.DummyCookieJar()
            )
        try:
            async with self._session.post(
                f"{endpoint}/v3/{path}",
                data=body,
                ssl=self.ssl_context,
                timeout=aiohttp.ClientTimeout(timeout_seconds),
            ) as response:
                content = await response.read()
        except aiohttp.ClientConnectorError as error:
            raise NotAppliedError(f"cannot connect: {error.__cause__ or error}") from error
        except (aiohttp.ClientError, OSError) as error:
            raise EtcdError(repr(error)) from error
        if response.status != HTTPStatus.OK:
            raise _classify_failure(response.status, content)
        return content

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()


def _classify_failure(status: int, content: bytes) -> EtcdError:
    if status == HTTPStatus.NOT_FOUND:
        return RejectedError("the JSON gateway is off: set enable-grpc-gateway to true")
    try:
        message = msgspec.json.decode(content, type=_ErrorResponse).message
    except msgspec.DecodeError:
        message = content.decode(errors="replace").strip()
    if "database space exceeded" in message:
        return NoSpaceError(message)
    if any(text in message for text in _PERMANENT_REFUSALS):
        return RejectedError(message)
    if any(text in message for text in _TRANSIENT_REFUSALS):
        return NotAppliedError(message)
    return EtcdError(message)
