"""Streams until every stripe is complete on one of its holders, and then commits.

Invariant: unless replicas=1, a committed row has copies in two failure domains. Normally one is the
source's pin. If that shares a domain with a receiver, the commit waits for all copies instead.
"""

from msgspec.structs import replace

from shardwire.catalog import Transaction
from shardwire.model.metadata import Shard
from shardwire.transfer.coordinator import (
    assembling,
    dispatch,
    events,
    pinning,
    planning,
    reporting,
    reservations,
    shuffling,
)
from shardwire.transfer.coordinator.attempt import RENEWAL_SECONDS, Assembly, Attempt, Holdings
from shardwire.transfer.coordinator.events import OWNER_KEY, RECORD_KEY
from shardwire.transfer.coordinator.holdings import update_holdings
from shardwire.transfer.receiver.messages import MAX_POLL_SECONDS, MIN_POLL_SECONDS
from shardwire.transfer.records import TransferRecord

# The pin's extension overlaps this much streaming. A cut after it leaves a long-lived pin.
_NEARLY_DELIVERED_SECONDS = 0.3


def stream_and_commit(attempt: Attempt) -> None:
    publication, record = attempt.publication, attempt.record
    replicas = record.replicas if pinning.must_replicate_first(attempt) else 1
    needs_pin = record.needs_copies and replicas == 1
    holdings = update_holdings(attempt)
    if has_last_rows := not holdings.missing and not publication.is_delivered:
        attempt.finish_phase(_get_last_phase(record))
    publication.is_delivered = not holdings.missing
    # From this phase on, the source's operator can no longer cancel the pull.
    is_committing = publication.has_tried_commit or (
        publication.is_delivered and not holdings.unreplicated_starts
        if replicas > 1
        else publication.is_delivered or _is_nearly_delivered(attempt)
    )
    shuffling.finish_staging(attempt, holdings)
    pinning.renew_pin(attempt, "committing" if is_committing else "sending")
    assemblies = assembling.assemble_shards(attempt, holdings, replicas)
    if has_last_rows and replicas == 1:
        reservations.prepare_confirmation(attempt)
    shards = assembling.list_shards(attempt, assemblies) if publication.is_delivered else None
    is_confirmed = attempt.pin.phase == "committing"
    if shards is not None and needs_pin and record.shuffle is not None:
        shards = shards if planning.reserve_copies(attempt, holdings) else None
    if shards is None or not is_confirmed or publication.grant_conditions is None:
        publication.ready_time = None
    elif attempt.can_issue(RECORD_KEY):
        attempt.record_step("ready")
        _commit_if_confirmed(attempt, holdings, assemblies, shards, needs_pin)
    dispatch.dispatch_stripes(attempt, holdings)
    _authorize_owner(attempt)
    is_copying = replicas > 1 and publication.is_delivered
    if is_copying:
        reservations.record_stored_bytes(attempt)
    reservations.reserve_memory(attempt, MAX_POLL_SECONDS if is_copying else RENEWAL_SECONDS)
    planning.revise_plan(attempt, holdings)


def _get_last_phase(record: TransferRecord) -> str:
    if record.shuffle is None:
        return "stream"
    return "sort" if record.shuffle.order.sort_keys else "partition"


def _authorize_owner(attempt: Attempt) -> None:
    publication = attempt.publication
    if attempt.can_issue(OWNER_KEY) and (
        publication.grant_conditions is None
        or attempt.has_passed(publication.grant_time + RENEWAL_SECONDS)
    ):
        attempt.issue_command(events.AuthorizeOwner(OWNER_KEY))


def record_grants(attempt: Attempt, command: events.Command, conditions: Transaction) -> None:
    attempt.publication.grant_conditions, attempt.publication.grant_time = conditions, attempt.now


def _is_nearly_delivered(attempt: Attempt) -> bool:
    timers, delivery = attempt.timers, attempt.delivery
    is_idle = attempt.now - timers.progress_time > 2 * attempt.get_poll_seconds()
    if is_idle or attempt.record.is_staging:
        return False
    # In a short transfer most nodes have not reported yet, but are as far as the first to finish.
    reporting_nodes = {node for node, each in delivery.receivers.items() if each.status.stripes}
    missing = [(s, delivery.pullers.get(s.start, s.holders[0])) for s in delivery.holdings.missing]
    is_short = (
        attempt.now - timers.phase_start_time < MIN_POLL_SECONDS and attempt.record.epoch == 1
    )
    if is_short and reporting_nodes.difference(node for _, node in missing):
        missing = [(s, node) for s, node in missing if attempt.get_status(node).incarnation]
    missing_row_count = sum(
        attempt.get_status(node).count_missing_rows(stripe) for stripe, node in missing
    )
    # Reused rows take almost no time, so they do not predict that of the others.
    row_count = attempt.record.status.row_count - reporting.count_reused_rows(attempt)
    seconds = attempt.now - timers.start_time
    return seconds * missing_row_count < _NEARLY_DELIVERED_SECONDS * (row_count - missing_row_count)


def _commit_if_confirmed(
    attempt: Attempt,
    holdings: Holdings,
    assemblies: dict[int, Assembly],
    shards: tuple[Shard, ...],
    needs_pin: bool,
) -> None:
    snapshot = attempt.pin.snapshot
    if snapshot is None or not assembling.confirm_holders(attempt, holdings, assemblies):
        return
    attempt.publication.has_tried_commit = True
    attempt.record_step("confirmed")
    attempt.finish_phase("commit")
    verified = holdings.verified.items()
    statuses = [attempt.get_status(each.nodes[0]).stripes[start] for start, each in verified]
    record = replace(attempt.record, digests=assembling.list_digests(assemblies)).update_status(
        state="committed",
        logical_bytes=sum(shard.logical_bytes for shard in shards),
        reused_row_count=sum(status.reused_row_count for status in statuses),
        is_replicated=not needs_pin,
    )
    conditions = attempt.publication.grant_conditions
    reporting.save_record(attempt, record, conditions, shards, snapshot.schema)
