"""Rebuilds a lost catalog from a checkpoint and the nodes' commit logs."""

import math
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
from shardwire.catalog.identity import (
    IDENTITY_KEY,
    Identity,
    build_install_identity,
    get_revision_offset,
)
from shardwire.catalog.serialization import decode_record
from shardwire.errors import InvalidRequestError
from shardwire.model import generate_id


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
