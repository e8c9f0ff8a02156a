"""Tags that bind manifests and extents, and their positions in the version, to a scan ticket."""

import hmac
import struct
from itertools import accumulate
from typing import Protocol

from shardwire.errors import PermissionDeniedError
from shardwire.model import Shard, Version
from shardwire.scan.messages import SignedShard

_ROWS = struct.Struct("<qq")


class TagSigner(Protocol):
    def compute_tag(self, data: bytes, /) -> bytes: ...


def compute_object_tag(
    signer: TagSigner, ticket_id: str, object_id: str, first_row: int, row_count: int
) -> bytes:
    rows = _ROWS.pack(first_row, row_count)
    return rows + signer.compute_tag(f"scan\0{ticket_id}\0{object_id}".encode() + rows)[:16]


def get_tagged_rows(tag: bytes) -> tuple[int, int]:
    """Return the version's index of the object's first row, and the object's stored row count."""
    return _ROWS.unpack_from(tag)


def verify_object_tag(signer: TagSigner, ticket_id: str, object_id: str, tag: bytes) -> None:
    if len(tag) < _ROWS.size or not hmac.compare_digest(
        tag, compute_object_tag(signer, ticket_id, object_id, *get_tagged_rows(tag))
    ):
        raise PermissionDeniedError(f"the scan ticket does not cover object {object_id[:64]!r}")


def sign_shards(signer: TagSigner, ticket_id: str, version: Version) -> tuple[SignedShard, ...]:
    def sign_shard(shard: Shard, first_row: int) -> SignedShard:
        if shard.manifest_id is None:
            return SignedShard(shard, b"")
        tag = compute_object_tag(signer, ticket_id, shard.manifest_id, first_row, shard.row_count)
        return SignedShard(shard, tag)

    first_rows = accumulate((shard.row_count for shard in version.shards), initial=0)
    return tuple(map(sign_shard, version.shards, first_rows))
