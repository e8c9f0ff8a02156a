"""Bearer tokens of the form "<user>.<secret>". A cluster stores only their hashes."""

import hashlib
import secrets
from urllib.parse import quote, unquote

ADMIN_USER = "admin"


def generate_token(user: str) -> str:
    # Percent-encoding keeps the token valid in an HTTP header.
    return f"{quote(user)}.{secrets.token_urlsafe(32)}"


def get_token_user(token: str) -> str:
    return unquote(token.rpartition(".")[0])


def hash_token(token: str) -> str:
    # The secret has 256 random bits, so neither a salt nor key stretching is needed.
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def get_token_id(token_hash: str) -> str:
    """Return the public identifier under which a token is listed and revoked."""
    return token_hash[:12]
