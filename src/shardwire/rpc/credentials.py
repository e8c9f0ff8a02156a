"""What a caller needs to verify a node and to authenticate to it."""

import os
import ssl
from dataclasses import dataclass, field
from functools import lru_cache
from pathlib import Path
from typing import Protocol

from shardwire.config import ANY_NODE
from shardwire.errors import InvalidRequestError

# ssl.OP_ENABLE_KTLS, which Python 3.11 lacks.
OP_ENABLE_KTLS = 1 << 3
# The Unix time of a job credential's expiry, and a random part.
CREDENTIAL_ID_PATTERN = r"\A[0-9]{1,11}-[0-9a-f]{16}\Z"


class Credentials(Protocol):
    """Implemented by ClientCredentials for users and by NodeCredentials for nodes."""

    @property
    def cluster(self) -> str: ...

    @property
    def tls(self) -> bool: ...

    def get_token(self, cluster: str) -> str | None: ...

    def get_client_context(self, cluster: str) -> ssl.SSLContext: ...


@dataclass(frozen=True)
class ClientCredentials:
    """A user's credentials. `ca_certificate` is the cluster's CA certificate as PEM text."""

    cluster: str
    ca_certificate: str = field(repr=False)
    token: str | None = field(repr=False)
    tls: bool = True

    def __post_init__(self) -> None:
        if self.token and not (self.token.isascii() and self.token.isprintable()):
            raise InvalidRequestError("token must contain only printable ASCII characters")

    def get_token(self, cluster: str) -> str | None:
        return self.token

    def get_client_context(self, cluster: str) -> ssl.SSLContext:
        return _get_user_context(self.ca_certificate)


# Cached outside ClientCredentials, which must stay picklable.
@lru_cache(maxsize=64)
def _get_user_context(ca_certificate: str) -> ssl.SSLContext:
    return create_tls_context(ssl.PROTOCOL_TLS_CLIENT, ca_certificate)


def create_tls_context(protocol: int, ca_certificates: str) -> ssl.SSLContext:
    """Create a TLS 1.3 context that trusts only `ca_certificates` (PEM text)."""
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    # openssl.cnf can enable kernel TLS, which would also wrap the payloads that bypass OpenSSL.
    context.options ^= context.options & OP_ENABLE_KTLS
    # A system default of P-384 triples a handshake's CPU time. OpenSSL 3.5 defaults to a
    # post-quantum exchange, which this call would disable.
    if protocol == ssl.PROTOCOL_TLS_CLIENT and ssl.OPENSSL_VERSION_INFO < (3, 5):
        context.set_ecdh_curve("prime256v1")
    try:
        context.load_verify_locations(cadata=ca_certificates)
    except (ssl.SSLError, TypeError, ValueError) as error:
        raise InvalidRequestError(f"the CA certificate is not valid PEM text: {error}") from None
    return context


def load_key_pair(context: ssl.SSLContext, certificate_file: str, key_file: str) -> None:
    try:
        context.load_cert_chain(certificate_file, key_file)
    except OSError as error:
        raise InvalidRequestError(
            f"cannot load certificate_file {certificate_file} with key_file {key_file}: {error}"
        ) from None


def get_server_name(node: int) -> str:
    """Return the name to verify in a node's certificate. It is never resolved through DNS."""
    return "node.shardwire.internal" if node == ANY_NODE else f"node-{node}.shardwire.internal"


def read_credential(path: str | Path, encoding: str = "ascii") -> str:
    try:
        return Path(path).read_text(encoding=encoding).strip()
    except (OSError, UnicodeDecodeError) as error:
        raise InvalidRequestError(f"cannot read credential file {path}: {error}") from None


def generate_credential_id(expiry_time: float) -> str:
    """The ID has the expiry, so that a source knows for how long to remember a revocation."""
    return f"{int(expiry_time)}-{os.urandom(8).hex()}"


def get_credential_expiry(credential_id: str) -> int:
    return int(credential_id.partition("-")[0])
