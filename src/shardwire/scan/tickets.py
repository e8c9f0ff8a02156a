"""Tags that bind manifests and extents to a scan ticket."""

import hmac
from typing import Protocol

from shardwire.errors import PermissionDeniedError
from shardwire.model import Version
from shardwire.scan.messages import SignedShard


class TagSigner(Protocol):
    def compute_tag(self, data: bytes, /) -> bytes: ...


def compute_object_tag(signer: TagSigner, ticket_id: str, object_id: str) -> bytes:
    return signer.compute_tag(f"scan\0{ticket_id}\0{object_id}".encode())[:16]


def verify_object_tag(signer: TagSigner, ticket_id: str, object_id: str, tag: bytes) -> None:
    if not hmac.compare_digest(tag, compute_object_tag(signer, ticket_id, object_id)):
        raise PermissionDeniedError(f"the scan ticket does not cover object {object_id[:64]!r}")


def sign_shards(signer: TagSigner, ticket_id: str, version: Version) -> tuple[SignedShard, ...]:
    def compute_tag(manifest_id: str | None) -> bytes:
        return compute_object_tag(signer, ticket_id, manifest_id) if manifest_id else b""

    return tuple(SignedShard(shard, compute_tag(shard.manifest_id)) for shard in version.shards)
