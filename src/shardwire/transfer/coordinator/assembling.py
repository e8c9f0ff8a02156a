"""Has a holder write each part's manifest: first with one copy of each row, and then with all."""

from shardwire.cluster.placement import choose_partition_node, is_writable
from shardwire.model.metadata import Shard
from shardwire.transfer.coordinator import abandonment, events, reservations
from shardwire.transfer.coordinator.attempt import Assembly, Attempt, Holdings
from shardwire.transfer.receiver.messages import AssembleRequest, Part, VerifiedStripe


def assemble_shards(
    attempt: Attempt, holdings: Holdings, replicas: int, allows_missing: bool = False
) -> dict[int, Assembly]:
    """Return the valid assemblies with `replicas` copies by part index, and start the others.

    With `allows_missing`, the parts that have missing stripes are assembled too.
    """
    publication, assemblies = attempt.publication, {}
    if not attempt.record.is_stalled and any(
        each.request.published for each in publication.assemblies.values()
    ):
        # More rows of the missing stripes may arrive before the next stall.
        items = publication.assemblies.items()
        publication.assemblies = {key: each for key, each in items if not each.request.published}
    for index, part in enumerate(attempt.record.output_parts):
        assembly = publication.assemblies.get((index, replicas))
        if allows_missing and any(each.start not in holdings.verified for each in part.stripes):
            assembly = _plan_partial_assembly(attempt, holdings, index, part, assembly)
        elif assembly is None or not _is_valid(attempt, holdings, assembly):
            assembly = _plan_assembly(attempt, holdings, index, part, replicas)
        if assembly is None:
            continue
        if assembly.shard:
            assemblies[index] = assembly
        elif attempt.can_issue(key := ("assemble", f"{index}/{replicas}/{assembly.node}")):
            publication.assemblies = {**publication.assemblies, (index, replicas): assembly}
            attempt.issue_command(events.AssembleShard(key, assembly.node, index, assembly.request))
    return assemblies


def list_shards(attempt: Attempt, assemblies: dict[int, Assembly]) -> tuple[Shard, ...] | None:
    """Return a shard for each part, or None if one has neither an assembly nor a published one."""
    published = _list_published(attempt)
    shards = [(a.shard if (a := assemblies.get(i)) else None) or s for i, s in enumerate(published)]
    is_complete = sum(shard.row_count for shard in shards) == attempt.record.status.row_count
    return tuple(shards) if is_complete else None


def _list_published(attempt: Attempt) -> tuple[Shard, ...]:
    """Return each part's published shard, or an empty one."""
    parts, published = attempt.record.output_parts, attempt.publication.shards or ()
    # A transfer that release 0.3.0 began may have published other parts.
    if [shard.row_count for shard in published] != [part.stop - part.start for part in parts]:
        return tuple(Shard(part.node) for part in parts)
    return published


def list_digests(assemblies: dict[int, Assembly]) -> dict[int, int]:
    stripes = (stripe for each in assemblies.values() for stripe in each.request.stripes)
    return {each.stripe.start: each.digest for each in stripes if each.digest}


def confirm_holders(attempt: Attempt, holdings: Holdings, assemblies: dict[int, Assembly]) -> bool:
    shards = [assembly.shard for assembly in assemblies.values() if assembly.shard]
    nodes = {node for shard in shards for node in (*shard.manifest_holders, *shard.extent_holders)}
    return reservations.confirm_incarnations(attempt, nodes - holdings.silent_nodes)


def record_shard(attempt: Attempt, command: events.AssembleShard, shard: Shard | None) -> None:
    publication, key = attempt.publication, (command.part_index, command.request.replicas)
    if (assembly := publication.assemblies.get(key)) and assembly.request is command.request:
        publication.assemblies = {**publication.assemblies, key: assembly._replace(shard=shard)}
        if shard is not None and command.request.published is None:
            attempt.record_step(key)


def record_failure(attempt: Attempt, command: events.AssembleShard) -> None:
    """The next request uses the holders that are current by then."""
    items = attempt.publication.assemblies.items()
    attempt.publication.assemblies = {k: a for k, a in items if a.request is not command.request}


def _is_valid(attempt: Attempt, holdings: Holdings, assembly: Assembly) -> bool:
    # With one copy, any listed holder can serve a read.
    shard, quantifier = assembly.shard, all if assembly.request.replicas > 1 else any

    def is_intact(node: int) -> bool:
        incarnation = attempt.nodes.incarnations.get(node)
        is_same = assembly.incarnations.get(node, incarnation) == incarnation
        return is_same and node not in holdings.silent_nodes

    def is_held(listed: VerifiedStripe) -> bool:
        if (verified := holdings.verified.get(listed.stripe.start)) is listed or verified is None:
            return verified is not None
        digests = (holdings.digests.get(node, {}).get(listed.stripe.start) for node in listed.nodes)
        return quantifier(digest == listed.digest for digest in digests)

    return (
        assembly.request.published is None
        and quantifier(map(is_intact, shard.manifest_holders if shard else [assembly.node]))
        and (shard is None or quantifier(map(is_intact, shard.extent_holders)))
        and all(map(is_held, assembly.request.stripes))
    )


def _plan_partial_assembly(
    attempt: Attempt, holdings: Holdings, index: int, part: Part, previous: Assembly | None
) -> Assembly | None:
    stripes = tuple(
        holdings.verified.get(stripe.start)
        or abandonment.describe_missing_stripe(attempt, holdings, stripe)
        for stripe in part.stripes
    )
    nodes = sorted(attempt.plan.node_stripes.keys() - holdings.silent_nodes)
    if previous and previous.request.stripes == stripes and previous.node in nodes:
        return previous
    published = _list_published(attempt)[index]
    if not nodes or not published.row_count:
        return None
    request = AssembleRequest(
        intent_id=attempt.record.intent_id,
        owner=published.node,
        stripes=stripes,
        replicas=1,
        excluded_nodes=holdings.silent_nodes,
        replaced_id=None,
        published=published,
    )
    return Assembly(part.node if part.node in nodes else nodes[0], request, {})


def _choose_owner(attempt: Attempt, holdings: Holdings, index: int, holder: int) -> int:
    """Repair later gathers the rows of a partition on its owner."""
    record, lost_nodes = attempt.record, holdings.silent_nodes & holdings.unusable_nodes
    if record.replicas > 1 and record.partitioning and index in record.partitioning.absent_owners:
        return record.partitioning.absent_owners[index]
    if (owner := record.output_parts[index].node) not in lost_nodes:
        return owner
    if record.replicas == 1 or not (record.shuffle and record.shuffle.order.partition_indices):
        return holder
    nodes = {node for node, member in attempt.members.items() if is_writable(member)} - lost_nodes
    return choose_partition_node(index, nodes or [holder])


def _plan_assembly(
    attempt: Attempt, holdings: Holdings, index: int, part: Part, replicas: int
) -> Assembly | None:
    starts, record = [stripe.start for stripe in part.stripes], attempt.record
    if not starts or not all(map(holdings.verified.__contains__, starts)):
        return None
    if replicas > 1 and not holdings.unreplicated_starts.isdisjoint(starts):
        return None
    stripes = tuple(holdings.verified[start] for start in starts)
    is_published = all(record.digests.get(each.stripe.start) == each.digest for each in stripes)
    nodes = [node for each in stripes for node in each.nodes]
    node = part.node if part.node in nodes else nodes[0]
    published = attempt.publication.shards
    request = AssembleRequest(
        intent_id=record.intent_id,
        owner=_choose_owner(attempt, holdings, index, node),
        stripes=stripes,
        replicas=replicas,
        excluded_nodes=holdings.silent_nodes,
        replaced_id=published[index].manifest_id if published and is_published else None,
    )
    return Assembly(node, request, attempt.nodes.incarnations)
