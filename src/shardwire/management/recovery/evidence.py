"""What the nodes know about a lost catalog: their epochs, checkpoints, logs and members."""

import asyncio
import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec import Struct
from msgspec.structs import replace

from shardwire.catalog import Entry, decode_record, encode_record
from shardwire.catalog.backend import scan_entries
from shardwire.catalog.checkpoint import load_checkpoint_and_log
from shardwire.catalog.checkpoint_file import CatalogCheckpoint
from shardwire.catalog.commit_log import LogContents, Proposal
from shardwire.catalog.identity import MEMBER_PREFIX, Identity
from shardwire.cluster.local_joins import load_joins
from shardwire.cluster.members import Member
from shardwire.context import ControlContext
from shardwire.errors import CatalogUnavailableError, DataUnavailableError
from shardwire.management.continuity import inspect_backend
from shardwire.management.recovery.legacy_histories import select_markers
from shardwire.management.recovery.lost_nodes import list_lost_nodes
from shardwire.model.metadata import NodeAddress, generate_id
from shardwire.rpc.endpoint import Access, Endpoint
from shardwire.rpc.inactivity import InactivityTimer
from shardwire.security.replication import PRINCIPAL_PREFIX

_INACTIVITY_TIMEOUT_SECONDS = 10.0
_MAX_CONCURRENT_CALLS = 64


class EvidenceRequest(Struct, frozen=True):
    # Only the node that replays the logs needs their proposals.
    includes_proposals: bool


class RecoveryEvidence(Struct, frozen=True, kw_only=True):
    identity: Identity
    # The answering host's latest registration, if it has had one.
    claim: Member | None
    # The checkpoint's revision, and of its entries only the history markers.
    checkpoint: CatalogCheckpoint
    # The highest revision in the checkpoint, which can have parts of later commits, and the log.
    last_revision: int
    log: LogContents
    # One commit for each saved principal. A change reaches the live nodes before it is confirmed.
    principal_commits: list[Proposal]
    # The members in the node's view, checkpoint and log, each with the revision of its record.
    members: list[Member]
    # Whether the view or the checkpoint exists. A log alone need not name every member.
    knows_members: bool
    # The highest revision that the node has seen. None if only an earlier process knew it.
    observed_revision: int | None
    # The recovery requests that this process has completed.
    call_ids: frozenset[str]


GET_RECOVERY_EVIDENCE = Endpoint(
    "cluster.get_recovery_evidence", EvidenceRequest, RecoveryEvidence, Access.NODE
)


@dataclass
class ClusterEvidence:
    """The answers of the nodes that any node knows of."""

    # The epoch that the recovery ends.
    identity: Identity
    members: dict[int, Member] = field(default_factory=dict)
    # Where each node answered. `answers` omits those that lost their state or have diverged.
    addresses: dict[int, NodeAddress] = field(default_factory=dict)
    answers: dict[int, RecoveryEvidence] = field(default_factory=dict)
    # A recovery that knew nothing of an earlier one starts an epoch beside that one's.
    diverged_nodes: set[int] = field(default_factory=set)
    diverged_identities: set[Identity] = field(default_factory=set)

    def add_members(self, members: Iterable[Member]) -> None:
        for member in members:
            if member.revision >= self.members.get(member.node, member).revision:
                self.members[member.node] = member

    def select_answers(self, answers: Mapping[NodeAddress, RecoveryEvidence]) -> None:
        """Keep one answer for each node. A replaced host lacks the commits of its replacement."""
        self.addresses, self.answers = {}, {}
        for address, answer in sorted(answers.items(), key=lambda item: bool(item[1].claim)):
            member = self.members.get(address.node)
            if answer.identity.cluster_uuid != self.identity.cluster_uuid:
                self.addresses.setdefault(address.node, address)
            elif not (member and answer.claim and member.supersedes(answer.claim)):
                self.addresses[address.node], self.answers[address.node] = address, answer

    def list_proposals(self) -> list[Proposal]:
        return [proposal for answer in self.answers.values() for proposal in answer.log.proposals]

    def list_required_nodes(self) -> set[int]:
        """Return the nodes that can have committed since the newest checkpoint."""
        revision = max((answer.checkpoint.revision for answer in self.answers.values()), default=0)
        return self.diverged_nodes | {
            node
            for node, member in self.members.items()
            if not member.is_removed or member.revision > revision
        }

    def find_checkpoint_holder(self) -> int:
        return max(self.answers, key=lambda node: (self.answers[node].checkpoint.revision, node))


async def build_evidence(
    context: ControlContext, request: EvidenceRequest, call_ids: Iterable[str]
) -> RecoveryEvidence:
    catalog, view = context.catalog, context.membership.list_members()
    checkpoint, log = await load_checkpoint_and_log(catalog)
    joins = await asyncio.to_thread(
        load_joins, catalog.cluster_uuid, context.config.state_directory
    )
    logged_entries = (
        Entry(key, value, proposal.revision)
        for proposal in log.proposals
        if proposal.revision
        for key, value in proposal.puts.items()
    )
    return RecoveryEvidence(
        identity=catalog.identity,
        claim=context.membership.build_claim(),
        checkpoint=select_markers(checkpoint),
        last_revision=max(
            [
                checkpoint.revision,
                *(entry.revision for entry in checkpoint.entries),
                *(proposal.revision or 0 for proposal in log.proposals),
            ]
        ),
        log=log if request.includes_proposals else replace(log, proposals=[]),
        principal_commits=_list_principal_commits(context),
        members=[*view, *joins, *_decode_members([*checkpoint.entries, *logged_entries])],
        knows_members=bool(view or checkpoint.revision),
        observed_revision=(
            catalog.latest_revision if math.isfinite(catalog.get_read_age()) else None
        ),
        call_ids=frozenset(call_ids),
    )


def _list_principal_commits(context: ControlContext) -> list[Proposal]:
    commits = []
    for record in context.authorizer.registry.replicator.replica.list_records():
        principal = record.principal
        puts = {f"{PRINCIPAL_PREFIX}{principal.kind}/{principal.name}": encode_record(principal)}
        commits.append(Proposal(generate_id(), 0, puts, [], record.revision))
    return commits


def _decode_members(entries: Iterable[Entry], revision_offset: int = 0) -> list[Member]:
    return [
        replace(decode_record(entry.value, Member), revision=entry.revision + revision_offset)
        for entry in entries
        if entry.key.startswith(MEMBER_PREFIX)
    ]


async def collect_evidence(context: ControlContext, *, includes_proposals: bool) -> ClusterEvidence:
    """Ask this node, and then every node that the backend or an answer names.

    A silent node counts as missing, so an answer may take any time while it makes progress.
    """
    catalog = context.catalog
    stored_identity, stored_members = await _load_stored_members(context)
    # Unlike the result, this has the answers of all epochs.
    found = ClusterEvidence(catalog.identity)
    found.add_members(stored_members)
    answers: dict[NodeAddress, RecoveryEvidence] = {}
    announced_addresses: set[NodeAddress] = set()
    semaphore, timer = asyncio.Semaphore(_MAX_CONCURRENT_CALLS), InactivityTimer()

    async def fetch_evidence(address: NodeAddress) -> None:
        async with semaphore:
            try:
                answer = await context.rpc.call_control(
                    address,
                    GET_RECOVERY_EVIDENCE,
                    EvidenceRequest(includes_proposals),
                    timeout=_INACTIVITY_TIMEOUT_SECONDS,
                    inactivity_timer=timer,
                )
            except DataUnavailableError:
                return
        # A host that has never registered must not answer for the one that has its node ID.
        is_diverged = answer.identity.has_diverged_from(catalog.identity)
        if address in announced_addresses and answer.claim is None and not is_diverged:
            return
        answers[address] = answer
        if answer.identity.cluster_uuid == catalog.cluster_uuid:
            found.add_members(answer.members)

    asked_addresses: set[NodeAddress] = set()
    addresses = {context.config.address, *context.membership.iterate_addresses()}
    while addresses:
        await asyncio.gather(*map(fetch_evidence, addresses))
        found.select_answers(answers)
        asked_addresses |= addresses
        nodes = found.list_required_nodes() - found.addresses.keys()
        addresses = {found.members[node].address for node in nodes} - asked_addresses
        if not addresses:
            removed_nodes = {node for node, member in found.members.items() if member.is_removed}
            lost_nodes = await list_lost_nodes(catalog)
            addresses = {each for each in lost_nodes if each.node not in removed_nodes}
            addresses -= asked_addresses
            announced_addresses |= addresses
    knows_members = stored_members or any(each.knows_members for each in found.answers.values())
    if not (found.answers and knows_members):
        raise CatalogUnavailableError(
            f"node {context.config.node} has lost its list of the cluster's members: "
            "run `shardwire recover` through another node"
        )
    return _select_history(found, stored_identity, stored_members)


async def _load_stored_members(context: ControlContext) -> tuple[Identity | None, list[Member]]:
    """Return the backend's identity and members, if it holds a catalog of this cluster."""
    catalog = context.catalog
    stored = await inspect_backend(catalog)
    if stored is None or stored.identity.cluster_uuid != catalog.cluster_uuid:
        return None, []
    identity = replace(stored.identity, is_restoring=False)
    if identity != catalog.identity:
        # Its members can be those of a partial restore, or of an empty replacement.
        return identity, []
    entries = [entry async for entry in scan_entries(catalog.backend.read, MEMBER_PREFIX, False)]
    return identity, _decode_members(entries, identity.revision_offset)


def _select_history(
    found: ClusterEvidence, stored_identity: Identity | None, stored_members: list[Member]
) -> ClusterEvidence:
    """Keep the answers of one line of epochs: that in the backend, or else the longest."""
    identities = {answer.identity for answer in found.answers.values()}
    ended_epochs = {epoch for each in identities for epoch in each.previous_epochs}
    identity = max(
        (each for each in identities if each.epoch not in ended_epochs),
        key=lambda each: (each == stored_identity, len(each.previous_epochs), each.epoch),
    )
    evidence = ClusterEvidence(identity, addresses=found.addresses)
    evidence.diverged_identities = {
        each for each in (*identities, stored_identity) if each and each.has_diverged_from(identity)
    }
    if stored_identity not in evidence.diverged_identities:
        evidence.add_members(stored_members)
    for node, answer in found.answers.items():
        if answer.identity in evidence.diverged_identities:
            evidence.diverged_nodes.add(node)
        else:
            evidence.answers[node] = answer
            evidence.add_members(answer.members)
    return evidence
