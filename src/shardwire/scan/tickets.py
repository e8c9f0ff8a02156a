"""Tags that bind manifests and extents, and their positions in the version, to a scan ticket."""

import hmac
import struct
from collections.abc import Sequence
from itertools import accumulate
from typing import Protocol

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from shardwire.errors import PermissionDeniedError
from shardwire.model.metadata import Shard, Version
from shardwire.scan.messages import RowRange, SignedShard

# An extent's position in the version, its rows with the deleted ones, and the size of its piece.
TAG_DTYPE = np.dtype(
    [("first_row", "<i8"), ("row_count", "<i8"), ("sizes", "<i8", 4), ("signature", "u1", 16)]
)

_ROWS = struct.Struct("<qq")
_CIPHER_BLOCK_BYTES = 16
_MAX_ID_BYTES = 48


class TagSigner(Protocol):
    def compute_tag(self, data: bytes, /) -> bytes: ...


def _compute_manifest_tag(
    signer: TagSigner, ticket_id: str, manifest_id: str, first_row: int, row_count: int
) -> bytes:
    rows = _ROWS.pack(first_row, row_count)
    return rows + signer.compute_tag(f"scan\0{ticket_id}\0{manifest_id}".encode() + rows)[:16]


def get_first_row(signed: SignedShard) -> int:
    """Return the version's index of the first row of a verified shard."""
    return int(_ROWS.unpack_from(signed.tag)[0])


def verify_shard(signer: TagSigner, ticket_id: str, signed: SignedShard) -> None:
    manifest_id, tag = signed.shard.manifest_id, signed.tag
    if manifest_id is not None and (
        len(tag) < _ROWS.size
        or not hmac.compare_digest(
            tag, _compute_manifest_tag(signer, ticket_id, manifest_id, *_ROWS.unpack_from(tag))
        )
    ):
        raise PermissionDeniedError(f"the scan ticket does not cover object {manifest_id[:64]!r}")


def sign_extents(
    signer: TagSigner, ticket_id: str, extent_ids: Sequence[str], tags: NDArray[np.void]
) -> None:
    """Set the signature of each record of TAG_DTYPE."""
    tags["signature"] = _compute_signatures(signer, ticket_id, extent_ids, tags)


def verify_ranges(signer: TagSigner, ticket_id: str, ranges: Sequence[RowRange]) -> None:
    """Raise PermissionDeniedError unless the ticket covers each range's extent and tag."""
    extent_ids = [rows.extent_id for rows in ranges]
    if all(
        len(rows.tag) == TAG_DTYPE.itemsize
        and len(rows.extent_id) <= _MAX_ID_BYTES
        and rows.extent_id.isascii()
        for rows in ranges
    ):
        tags = read_tags(ranges)
        expected = _compute_signatures(signer, ticket_id, extent_ids, tags)
        if hmac.compare_digest(tags["signature"].tobytes(), expected.tobytes()):
            return
    raise PermissionDeniedError(
        f"the scan ticket does not cover the {len(ranges)} extents from {extent_ids[0][:64]!r}"
    )


def read_tags(ranges: Sequence[RowRange]) -> NDArray[np.void]:
    return np.frombuffer(b"".join([rows.tag for rows in ranges]), TAG_DTYPE)


def _compute_signatures(
    signer: TagSigner, ticket_id: str, extent_ids: Sequence[str], tags: NDArray[np.void]
) -> NDArray[np.uint8]:
    """Compute CBC-MAC, which is secure for messages of one length, for all extents together."""
    key = signer.compute_tag(f"extents\0{ticket_id}".encode())
    encryptor = Cipher(algorithms.AES(key), modes.ECB()).encryptor()
    ids = np.array(extent_ids, f"S{_MAX_ID_BYTES}").view(np.uint8).reshape(len(tags), -1)
    fields = tags.view(np.uint8).reshape(len(tags), -1)[:, :-_CIPHER_BLOCK_BYTES]
    blocks = np.hstack([ids, fields]).reshape(len(tags), -1, _CIPHER_BLOCK_BYTES)
    state = np.zeros((len(tags), _CIPHER_BLOCK_BYTES), np.uint8)
    for index in range(blocks.shape[1]):
        content = encryptor.update((state ^ blocks[:, index]).tobytes())
        state = np.frombuffer(content, np.uint8).reshape(state.shape)
    return state


def sign_shards(signer: TagSigner, ticket_id: str, version: Version) -> tuple[SignedShard, ...]:
    def sign_shard(shard: Shard, first_row: int) -> SignedShard:
        if shard.manifest_id is None:
            return SignedShard(shard, b"")
        tag = _compute_manifest_tag(
            signer, ticket_id, shard.manifest_id, first_row, shard.row_count
        )
        return SignedShard(shard, tag)

    first_rows = accumulate((shard.row_count for shard in version.shards), initial=0)
    return tuple(map(sign_shard, version.shards, first_rows))
