"""Rebuilds a lost catalog from a checkpoint and the nodes' commit logs."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence

from msgspec import Struct
from msgspec.structs import replace

from shardwire.catalog.backend import (
    ABSENT,
    INTERNAL_PREFIX,
    Backend,
    KeyRange,
    Transaction,
    scan_entries,
)
from shardwire.catalog.catalog import MAX_OPERATION_COUNT, MAX_TRANSACTION_BYTES
from shardwire.catalog.checkpoint import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.catalog.identity import IDENTITY_KEY, Identity, build_install_identity
from shardwire.catalog.serialization import decode_record
from shardwire.errors import InvalidRequestError
from shardwire.model import generate_id


class Replay(Struct, frozen=True):
    values: dict[str, bytes]
    # Keys that a transaction with an unknown outcome may have changed last.
    uncertain_keys: set[str]


def replay_proposals(
    checkpoint: CatalogCheckpoint,
    proposals: Sequence[Proposal],
    get_meaning: Callable[[str, bytes | None], object] = lambda key, value: value,
) -> Replay:
    """Apply the commits after `checkpoint`. The write with the highest revision wins each key.

    A write with an unknown outcome matters only if it changes the result of `get_meaning`.
    """
    values: dict[str, bytes | None] = {entry.key: entry.value for entry in checkpoint.entries}
    revisions = {entry.key: entry.revision for entry in checkpoint.entries}
    for proposal, key, value in _iterate_writes(proposals):
        if proposal.revision and proposal.revision >= revisions.get(key, ABSENT):
            revisions[key] = proposal.revision
            if proposal.revision > checkpoint.revision:
                values[key] = value
    uncertain_keys = {
        key
        for proposal, key, value in _iterate_writes(proposals)
        if proposal.revision is None
        and proposal.base_revision >= revisions.get(key, ABSENT)
        and get_meaning(key, value) != get_meaning(key, values.get(key))
    }
    return Replay(
        {key: value for key, value in values.items() if value is not None}, uncertain_keys
    )


def _iterate_writes(proposals: Iterable[Proposal]) -> Iterator[tuple[Proposal, str, bytes | None]]:
    for proposal in proposals:
        for key, value in {**proposal.puts, **dict.fromkeys(proposal.deletes)}.items():
            if not key.startswith(INTERNAL_PREFIX):
                yield proposal, key, value


async def restore_catalog(backend: Backend, lost: Identity, values: Mapping[str, bytes]) -> None:
    """Replace the backend's contents by `values`, under an epoch that succeeds `lost`.

    Nodes refuse the catalog until the last transaction, so an interrupted call can be repeated.
    """
    (entries,) = (await backend.read([KeyRange(IDENTITY_KEY)])).ranges
    # A node with no remembered epoch initializes an empty catalog. It must follow the others.
    found = decode_record(entries[0].value, Identity) if entries else lost
    if lost.epoch in found.previous_epochs and not found.is_restoring:
        raise InvalidRequestError("the catalog has already been recovered")
    epochs = {*lost.previous_epochs, lost.epoch, *found.previous_epochs, found.epoch}
    identity = Identity(
        lost.cluster_uuid, generate_id(), tuple(sorted(epochs)), cluster=lost.cluster
    )

    claim = build_install_identity(
        replace(identity, is_restoring=True), entries[0].revision if entries else ABSENT
    )
    claim_revision = await _commit_step(backend, claim | Transaction(deletes=[found.epoch_key]))
    writes: dict[str, bytes | None] = {
        entry.key: None
        async for entry in scan_entries(backend.read, "", keys_only=True)
        if not entry.key.startswith(INTERNAL_PREFIX)
    }
    for batch in _split_writes({**writes, **values}):
        await _commit_step(backend, batch | Transaction({IDENTITY_KEY: claim_revision}))
    await _commit_step(backend, build_install_identity(identity, claim_revision))


async def _commit_step(backend: Backend, transaction: Transaction) -> int:
    revision = await backend.commit(transaction)
    if revision is None:
        raise InvalidRequestError("another recovery of the catalog has superseded this one")
    return revision


def _split_writes(writes: Mapping[str, bytes | None]) -> Iterator[Transaction]:
    puts: dict[str, bytes] = {}
    deletes: list[str] = []
    byte_count = 0
    for key, value in writes.items():
        is_full = len(puts) + len(deletes) == MAX_OPERATION_COUNT
        if is_full or byte_count + len(value or b"") > MAX_TRANSACTION_BYTES:
            yield Transaction({}, puts, deletes)
            puts, deletes, byte_count = {}, [], 0
        if value is None:
            deletes.append(key)
        else:
            puts[key] = value
            byte_count += len(value)
    yield Transaction({}, puts, deletes)
