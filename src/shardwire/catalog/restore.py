"""Rebuilds a lost catalog from a checkpoint and the nodes' commit logs."""

import math
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence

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
from shardwire.catalog.catalog import MAX_OPERATION_COUNT
from shardwire.catalog.checkpoint import read_all_entries
from shardwire.catalog.checkpoint_file import CatalogCheckpoint
from shardwire.catalog.commit_log import Proposal
from shardwire.catalog.identity import (
    IDENTITY_KEY,
    Identity,
    build_install_identity,
    get_revision_offset,
)
from shardwire.catalog.serialization import decode_record, encode_record
from shardwire.errors import InvalidRequestError
from shardwire.model.metadata import generate_id

# While a restore overwrites a stored copy, says that the mixture is still a checkpoint.
_BASE_KEY = INTERNAL_PREFIX + "restore-base"
# A write of this size meets its deadline on a link of 2 Mbit/s.
_MAX_BATCH_BYTES = 256 << 10


class _RestoreBase(Struct, frozen=True):
    epoch: str
    revision: int


class Replay(Struct, frozen=True):
    values: dict[str, bytes]
    # Keys that a transaction with an unknown outcome may have changed last.
    uncertain_keys: set[str]
    # The transactions with an unknown outcome that may have applied, oldest first.
    unsettled: Sequence[Proposal] = ()
    # The values that the replay overwrote or deleted, oldest first.
    earlier_values: dict[str, list[bytes]] = {}
    # The revision of each key's last known write.
    revisions: dict[str, int] = {}

    def apply_unsettled(self, proposal: Proposal, values: dict[str, bytes]) -> None:
        """Apply those writes of `proposal` to `values` that no known commit has followed."""
        for _, key, value in _iterate_writes([proposal]):
            if proposal.base_revision < self.revisions.get(key, ABSENT):
                continue
            if value is None:
                values.pop(key, None)
            else:
                values[key] = value


def replay_proposals(
    checkpoint: CatalogCheckpoint,
    proposals: Sequence[Proposal],
    get_meaning: Callable[[str, bytes | None], object] = lambda key, value: value,
    observed_revision: int | None = None,
) -> Replay:
    """Apply the commits after `checkpoint`. The write with the highest revision wins each key.

    A write with an unknown outcome matters only if it changes the result of `get_meaning`.
    `observed_revision`, if known, is the highest revision that any node has seen.
    """
    values: dict[str, bytes | None] = {entry.key: entry.value for entry in checkpoint.entries}
    revisions = {entry.key: entry.revision for entry in checkpoint.entries}
    earlier_values: dict[str, list[bytes]] = {}
    # Several logs can have one commit, and its own node's log can lack the outcome.
    commits = {proposal.id: proposal for proposal in proposals if proposal.revision}
    ordered_commits = sorted(commits.values(), key=lambda commit: commit.revision or 0)
    for proposal, key, value in _iterate_writes(ordered_commits):
        if proposal.revision and proposal.revision >= revisions.get(key, ABSENT):
            revisions[key] = proposal.revision
            if proposal.revision > checkpoint.revision:
                if (earlier_value := values.get(key)) is not None:
                    earlier_values.setdefault(key, []).append(earlier_value)
                values[key] = value
    max_revision = _find_last_unlogged_revision(ordered_commits, observed_revision)
    unsettled = [
        proposal
        for proposal in sorted(proposals, key=lambda proposal: proposal.base_revision)
        if proposal.id not in commits
        and get_revision_offset(checkpoint.revision) <= proposal.base_revision < max_revision
    ]
    uncertain_keys = {
        key
        for proposal, key, value in _iterate_writes(unsettled)
        if proposal.base_revision >= revisions.get(key, ABSENT)
        and get_meaning(key, value) != get_meaning(key, values.get(key))
    }
    present_values = {key: value for key, value in values.items() if value is not None}
    return Replay(present_values, uncertain_keys, unsettled, earlier_values, revisions)


def _find_last_unlogged_revision(
    commits: Iterable[Proposal], observed_revision: int | None
) -> float:
    """Return the highest revision at which a node can have seen a commit of unknown outcome.

    Each revision is one transaction. A commit that no node has seen was acknowledged to nobody and
    caused nothing, so a recovery without it is exact.
    """
    if observed_revision is None:
        return math.inf
    logged_revisions = {commit.revision for commit in commits}
    while observed_revision in logged_revisions:
        observed_revision -= 1
    return observed_revision


def _iterate_writes(proposals: Iterable[Proposal]) -> Iterator[tuple[Proposal, str, bytes | None]]:
    for proposal in proposals:
        for key, value in {**proposal.puts, **dict.fromkeys(proposal.deletes)}.items():
            if not key.startswith(INTERNAL_PREFIX):
                yield proposal, key, value


def list_epochs(identity: Identity) -> set[str]:
    return {*identity.previous_epochs, identity.epoch}


async def fence_catalog(backend: Backend, identity: Identity) -> None:
    """Make every node refuse the epoch, if the backend still has it."""
    (entries,) = (await backend.read([KeyRange(IDENTITY_KEY)])).ranges
    if entries and decode_record(entries[0].value, Identity) == identity:
        # The comparison fails only if the epoch was fenced or replaced since.
        fence = build_install_identity(replace(identity, is_restoring=True), entries[0].revision)
        await backend.commit(fence)


async def load_stored_copy(
    backend: Backend, lost: Identity, large_value_prefixes: Collection[str] = ()
) -> CatalogCheckpoint:
    """If the backend holds a copy of the epoch `lost`, return it. No node may have a newer one."""
    identities, bases = (await backend.read([KeyRange(IDENTITY_KEY), KeyRange(_BASE_KEY)])).ranges
    base = decode_record(bases[0].value, _RestoreBase) if bases else None
    found = decode_record(identities[0].value, Identity) if identities else None
    if base and base.epoch == lost.epoch:
        max_revision: float = base.revision
    elif found and replace(found, is_restoring=False) == lost:
        max_revision = math.inf
    else:
        return CatalogCheckpoint()
    entries = [
        replace(entry, revision=int(min(entry.revision + lost.revision_offset, max_revision)))
        for entry in await read_all_entries(backend.read, large_value_prefixes)
    ]
    # The backend's own revision also counts the writes that fenced it.
    return CatalogCheckpoint(max((entry.revision for entry in entries), default=0), tuple(entries))


async def restore_catalog(
    backend: Backend,
    lost: Identity,
    values: Mapping[str, bytes],
    stored_revision: int | None = None,
) -> None:
    """Replace the backend's contents by `values`, under an epoch that succeeds `lost`.

    Nodes refuse the catalog until the last transaction, so an interrupted call can be repeated.
    `stored_revision` is that of the stored copy, if `values` are based on it.
    """
    (entries,) = (await backend.read([KeyRange(IDENTITY_KEY)])).ranges
    # A node with no remembered epoch initializes an empty catalog. It must follow the others.
    found = decode_record(entries[0].value, Identity) if entries else lost
    if lost.epoch in found.previous_epochs and not found.is_restoring:
        raise InvalidRequestError("the catalog has already been recovered")
    epochs = list_epochs(lost) | list_epochs(found)
    identity = Identity(
        lost.cluster_uuid, generate_id(), tuple(sorted(epochs)), cluster=lost.cluster
    )

    claim = build_install_identity(
        replace(identity, is_restoring=True), entries[0].revision if entries else ABSENT
    )
    claim |= Transaction(deletes=[found.epoch_key, _BASE_KEY])
    if stored_revision is not None:
        base = _RestoreBase(lost.epoch, stored_revision)
        claim |= Transaction(puts={_BASE_KEY: encode_record(base)})
    claim_revision = await _commit_step(backend, claim)
    writes: dict[str, bytes | None] = {
        entry.key: None
        async for entry in scan_entries(backend.read, "", keys_only=True)
        if not entry.key.startswith(INTERNAL_PREFIX)
    }
    for batch in _split_writes({**writes, **values}):
        await _commit_step(backend, batch | Transaction({IDENTITY_KEY: claim_revision}))
    installation = build_install_identity(identity, claim_revision)
    await _commit_step(backend, installation | Transaction(deletes=[_BASE_KEY]))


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
        write_bytes = len(key.encode()) + len(value or b"")
        if is_full or (byte_count and byte_count + write_bytes > _MAX_BATCH_BYTES):
            yield Transaction({}, puts, deletes)
            puts, deletes, byte_count = {}, [], 0
        if value is None:
            deletes.append(key)
        else:
            puts[key] = value
        byte_count += write_bytes
    yield Transaction({}, puts, deletes)
