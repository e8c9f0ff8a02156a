"""Typed endpoint declarations, shared by servers and clients."""

from dataclasses import dataclass, field
from enum import Flag, auto
from typing import Generic, TypeVar

from msgspec import Struct

Request = TypeVar("Request")
Response = TypeVar("Response")


class Access(Flag):
    """The kinds of authenticated caller that may reach an endpoint's handler."""

    USER = auto()
    NODE = auto()  # A node of this cluster.
    PEER = auto()  # A node of a trusted cluster.


@dataclass(frozen=True)
class Caller:
    """An authenticated caller. `name` is the user name, or the cluster name for a node."""

    kind: Access
    name: str
    # Distinguishes a user from a dropped one of the same name. Both share connection limits.
    user_id: str = field(default="", compare=False)


@dataclass(frozen=True)
class Endpoint(Generic[Request, Response]):
    name: str
    request_type: type[Request]
    response_type: type[Response]
    access: Access


class Empty(Struct, frozen=True):
    """A message without fields."""
