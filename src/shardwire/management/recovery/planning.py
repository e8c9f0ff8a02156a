"""Computes the contents of the next epoch from the evidence. No function here does I/O."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from shardwire.catalog import encode_record
from shardwire.catalog.checkpoint_file import CatalogCheckpoint
from shardwire.catalog.identity import Identity
from shardwire.catalog.record_kinds import is_durable_key
from shardwire.catalog.restore import list_epochs, replay_proposals
from shardwire.cluster.membership import get_member_key
from shardwire.cluster.messages import RecoveryReport
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.epoch_records import (
    COMPARED_PREFIX,
    build_record,
    decode_epoch_records,
    encode_epoch_record,
    get_compared_key,
)
from shardwire.management.continuity import UNFENCED_PREFIXES
from shardwire.management.recovery.evidence import ClusterEvidence
from shardwire.management.recovery.legacy_histories import MARKER_PREFIX, find_shared_revision
from shardwire.management.recovery.reconciliation import get_record_meaning, reconcile_arrays


@dataclass(frozen=True)
class RecoveryPlan:
    # The ended epoch, with the diverged ones among its previous epochs.
    identity: Identity
    values: dict[str, bytes]
    report: RecoveryReport
    # The revision of the backend's contents, if the plan is based on them.
    stored_revision: int | None


def plan_recovery(
    evidence: ClusterEvidence,
    checkpoint: CatalogCheckpoint,
    stored_copy: CatalogCheckpoint,
    fork_revision: int | None,
    silent_nodes: Collection[int],
) -> RecoveryPlan:
    """Replay the logs onto `checkpoint` or `stored_copy`, whichever is newer.

    `fork_revision` is the one that release 0.5.0 left in the backend. `silent_nodes` count as
    missing even if they have answered since.
    """
    answers, offset = evidence.answers, evidence.identity.revision_offset
    proposals, required_nodes = evidence.list_proposals(), evidence.list_required_nodes()
    checkpoints = [stored_copy, *(answer.checkpoint for answer in answers.values())]
    marked_revision, possible_revision = find_shared_revision(
        checkpoints, proposals, offset, not required_nodes <= answers.keys()
    )
    fork_revision = _find_minimum(fork_revision, marked_revision)
    if fork_revision is None:
        source = base = max(checkpoint, stored_copy, key=lambda each: each.revision)
        # No log has the changes that the previous recovery made at the start of the lost epoch.
        complete_nodes = {
            node
            for node, answer in answers.items()
            if answer.log.start_revision is not None
            and max(answer.log.start_revision, offset) <= base.revision
        }
        node_revisions = {node: answer.last_revision for node, answer in answers.items()}
    else:
        # One history keeps the names. Every node adds what it has of the other as forks.
        source = stored_copy if stored_copy.entries else checkpoint
        base = replace(source, revision=min(source.revision, fork_revision))
        proposals = [each for each in proposals if each.revision and each.revision <= fork_revision]
        complete_nodes, node_revisions = set(), {}
    missing_nodes = sorted({*silent_nodes, *required_nodes - complete_nodes})
    observations = [answer.observed_revision for answer in answers.values()]
    replay = replay_proposals(
        base,
        [*proposals, *(each for answer in answers.values() for each in answer.principal_commits)],
        get_record_meaning,
        None if missing_nodes or None in observations else max(filter(None, observations)),
    )
    missing_nodes = sorted({*missing_nodes, *_list_uncompared_nodes(evidence, replay.values)})
    truncated_names = {
        name
        for answer in answers.values()
        if answer.log.truncation.checkpoint_revision > base.revision
        for name in answer.log.truncation.array_names
    }
    values, report = reconcile_arrays(replay, missing_nodes, truncated_names)

    identity, divergence_revision = _join_epochs(evidence)
    shared_revision = _find_minimum(fork_revision, possible_revision, divergence_revision)
    # Nodes can accept an older copy that lacks only unfenced commits, and reuse their revisions.
    fenced = (e.revision for e in stored_copy.entries if not e.key.startswith(UNFENCED_PREFIXES))
    known_revision = min(base.revision, max([checkpoint.revision, *fenced]))
    record = build_record(
        evidence.identity, identity, replay, known_revision, shared_revision, node_revisions
    )
    # A node that no surviving record lists has still answered, or is still awaited.
    members = {get_member_key(each.node): encode_record(each) for each in evidence.members.values()}
    values = {
        key: value
        for key, value in (members | values).items()
        if not key.startswith((MARKER_PREFIX, COMPARED_PREFIX))
    }
    values |= encode_epoch_record(identity.epoch, record)
    return RecoveryPlan(identity, values, report, base.revision if source is stored_copy else None)


def _list_uncompared_nodes(evidence: ClusterEvidence, values: Mapping[str, bytes]) -> list[int]:
    """Return the nodes with commits that an earlier recovery missed, and that have no forks yet."""
    epoch_records = decode_epoch_records(values)

    def has_missed_commit(node: int) -> bool:
        answer = evidence.answers[node]
        changes = [("", answer.checkpoint.revision)] + [
            (key, proposal.revision or 0)
            for proposal in answer.log.proposals
            for key in filter(is_durable_key, (*proposal.puts, *proposal.deletes))
        ]
        return any(each.lacks_change(node, *change) for each in epoch_records for change in changes)

    return [
        node
        for node in evidence.answers
        if get_compared_key(evidence.identity.epoch, node) not in values and has_missed_commit(node)
    ]


def _find_minimum(*revisions: int | None) -> int | None:
    return min((each for each in revisions if each is not None), default=None)


def _join_epochs(evidence: ClusterEvidence) -> tuple[Identity, int | None]:
    """Return the identity that ends every epoch, and the revision at which they have diverged."""
    identity = evidence.identity
    own_epochs = list_epochs(identity)
    histories = [list_epochs(each) for each in evidence.diverged_identities]
    divergence_revision = _find_minimum(
        *(
            replace(identity, previous_epochs=tuple(own_epochs & epochs)).revision_offset
            for epochs in histories
        )
    )
    previous_epochs = own_epochs.union(*histories) - {identity.epoch}
    return replace(identity, previous_epochs=tuple(sorted(previous_epochs))), divergence_revision


def check_checkpoint(revision: int, evidence: ClusterEvidence) -> None:
    """Even `force` must not discard the arrays of a checkpoint that a silent node may have."""
    published_revision = max(
        answer.log.truncation.checkpoint_revision for answer in evidence.answers.values()
    )
    silent_nodes = sorted(
        node
        for node, member in evidence.members.items()
        if not member.is_removed and node not in evidence.addresses
    )
    if published_revision > revision and silent_nodes:
        raise DataUnavailableError(
            f"the recovered catalog could be stale: nodes {silent_nodes} do not answer, and no "
            f"other node has the checkpoint of revision {published_revision}. Start those nodes"
        )


def check_report(report: RecoveryReport) -> None:
    """Raise unless the report proves that the recovered catalog is current."""
    causes = [
        text.format(items)
        for text, items in (
            ("nodes {} have no complete commit log", report.missing_nodes),
            ("arrays {} may have changed", report.unverified_arrays),
            ("records {} may have changed", report.unverified_records),
        )
        if items
    ]
    if causes:
        raise DataUnavailableError(
            f"the recovered catalog could be stale: {', and '.join(causes)}. "
            "Start every node that is down, or accept the last known state with force"
        )
