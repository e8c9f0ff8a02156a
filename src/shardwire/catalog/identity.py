"""The catalog's identity, which distinguishes it from an empty replacement.

An etcd cluster that lost its data returns with the same cluster ID and no keys. A node that
believed it would free every block, so nodes remember a random epoch and check it in each request.
"""

from msgspec import Struct

from shardwire.catalog.backend import ABSENT, INTERNAL_PREFIX, Backend, KeyRange, Transaction
from shardwire.catalog.serialization import decode_record, encode_record
from shardwire.model import generate_id

IDENTITY_KEY = INTERNAL_PREFIX + "identity"


class Identity(Struct, frozen=True):
    cluster_uuid: str
    epoch: str
    # The lost catalogs from which an operator recovered this one.
    previous_epochs: tuple[str, ...] = ()
    is_restoring: bool = False

    @property
    def revision_offset(self) -> int:
        """Added to the backend's revisions, so that they keep increasing across a recovery."""
        return len(self.previous_epochs) << 40

    @property
    def epoch_key(self) -> str:
        """A key that exists in this epoch only. Revisions alone repeat in a new catalog."""
        return f"{INTERNAL_PREFIX}epochs/{self.epoch}"


def build_install_identity(identity: Identity, replaced_revision: int = ABSENT) -> Transaction:
    return Transaction(
        {IDENTITY_KEY: replaced_revision},
        {IDENTITY_KEY: encode_record(identity), identity.epoch_key: b""},
    )


async def load_or_create_identity(backend: Backend) -> Identity:
    while True:
        (entries,) = (await backend.read([KeyRange(IDENTITY_KEY)])).ranges
        if entries:
            return decode_record(entries[0].value, Identity)
        await backend.commit(build_install_identity(Identity(generate_id(), generate_id())))
