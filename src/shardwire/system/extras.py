"""Errors for optional dependencies."""

from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def require_extra(extra: str) -> Iterator[None]:
    try:
        yield
    except ImportError as error:
        message = f"shardwire.{extra} needs an extra: pip install 'shardwire[{extra}]' ({error})"
        raise ImportError(message) from error
