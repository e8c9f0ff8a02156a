"""The tokens with which the nodes of a job cluster authenticate to a source.

A token is "job:CLAIMS.SIGNATURE.SECRET". The team's CA signs the claims. A job adds the secret.

Invariants:
- Only the signing key determines the team, as for a certificate. But a token is no certificate:
  it opens neither the internal endpoints nor the etcd of the team's permanent cluster.
- The claims name one source, which therefore cannot present the token to another.
- A job's ID is a hash of its secret, so a job that learns another's ID cannot act as that job.
"""

import hashlib
import secrets
import time
from base64 import urlsafe_b64decode, urlsafe_b64encode
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import UTC, datetime
from typing import Annotated

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from shardwire.errors import PermissionDeniedError
from shardwire.rpc.credentials import CREDENTIAL_ID_PATTERN, get_credential_expiry
from shardwire.rpc.endpoint import Access, Caller, JobIdentity

# A user's token has no colon. The prefix is signed too, so a signature never fits a certificate.
JOB_TOKEN_PREFIX = "job:"


class _Claims(msgspec.Struct, frozen=True):
    credential_id: Annotated[str, msgspec.Meta(pattern=CREDENTIAL_ID_PATTERN)]
    source_cluster: str


def sign_claims(sign: Callable[[bytes], bytes], credential_id: str, source_cluster: str) -> str:
    claims = msgspec.json.encode(_Claims(credential_id, source_cluster))
    text = JOB_TOKEN_PREFIX + urlsafe_b64encode(claims).decode()
    return f"{text}.{urlsafe_b64encode(sign(text.encode())).decode()}"


def generate_job_token(signed_claims: str) -> str:
    return f"{signed_claims}.{secrets.token_urlsafe(32)}"


def verify_job_token(
    token: str, cluster: str, authorities: Iterable[tuple[str, x509.Certificate]]
) -> Caller:
    """Identify a job at `cluster`, without regard to expiry and revocation."""
    with suppress(ValueError):
        text, signature, secret = token.split(".")
        for team, authority in authorities:
            key = authority.public_key()
            if team == cluster or not isinstance(key, ec.EllipticCurvePublicKey):
                continue
            with suppress(InvalidSignature):
                key.verify(urlsafe_b64decode(signature), text.encode(), ec.ECDSA(hashes.SHA256()))
                encoded = urlsafe_b64decode(text.removeprefix(JOB_TOKEN_PREFIX))
                claims = msgspec.json.decode(encoded, type=_Claims)
                if claims.source_cluster == cluster:
                    job_id = hashlib.sha256(secret.encode()).hexdigest()[:32]
                    return Caller(Access.PEER, team, job=JobIdentity(job_id, claims.credential_id))
    raise PermissionDeniedError(
        f"the job's credential is not from a team that cluster {cluster!r} trusts: its operator "
        "must run `shardwire trust` and reload its nodes, or the team's CA has been replaced"
    )


def check_expiry(credential_id: str) -> None:
    if (expiry_time := get_credential_expiry(credential_id)) <= time.time():
        date = datetime.fromtimestamp(expiry_time, UTC)
        raise PermissionDeniedError(
            f"job credential {credential_id} expired at {date}: "
            "run `shardwire create-credential` again"
        )
