"""Builds the manifest of a part from the ledgers of its stripes' holders."""

import random
from collections import defaultdict
from collections.abc import Mapping, Sequence
from contextlib import suppress
from itertools import chain

from msgspec.structs import replace

from shardwire.arrays.placement import SCATTER_WIDTH, is_writable
from shardwire.cluster.placement import resolve_write_members
from shardwire.concurrency.thread_pool import ThreadPool
from shardwire.context import WorkerContext
from shardwire.errors import (
    CorruptDataError,
    DataUnavailableError,
    InsufficientMemoryError,
    NodeUnreachableError,
)
from shardwire.maintenance.jobs import Lease, run_nested_job
from shardwire.maintenance.messages import (
    COPY_OBJECTS,
    JOB_POLL_TIMEOUT_SECONDS,
    OBJECTS_PER_JOB,
    Copy,
    CopyRequest,
)
from shardwire.manifest.storage import load_manifest, save_manifest
from shardwire.manifest.table import Manifest
from shardwire.model.metadata import Extent, Shard
from shardwire.transfer.receiver.ledger import Ledger, build_gap
from shardwire.transfer.receiver.messages import (
    DISCARD_LINKS,
    LIST_EXTENTS,
    AssembleRequest,
    DiscardLinksRequest,
    ExtentPage,
    ListRequest,
    VerifiedStripe,
)


def fetch_extent_page(context: WorkerContext, node: int, request: ListRequest) -> ExtentPage:
    address = context.directory.get_address(node)
    return context.rpc.call(address, LIST_EXTENTS, request, timeout=JOB_POLL_TIMEOUT_SECONDS)[0]


def fetch_extents(
    context: WorkerContext,
    intent_id: str,
    stripes: Sequence[VerifiedStripe],
    node: int,
    target_node: int | None = None,
) -> list[Extent]:
    """Return the stripes' extents in row order, from `node`, or from `target_node` through it."""
    digests, extents = [(each.stripe.start, each.digest) for each in stripes], list[Extent]()
    while True:
        request = ListRequest(intent_id, digests, len(extents), target_node)
        page = fetch_extent_page(context, node, request)
        extents += page.extents
        if page.is_last:
            return extents


def _fetch_with_relay(
    context: WorkerContext, request: AssembleRequest, verified: VerifiedStripe
) -> list[Extent]:
    """The coordinator reaches the stripe's holder, so a failed call may be one lost link."""
    holder = verified.nodes[0]
    try:
        return fetch_extents(context, request.intent_id, [verified], holder)
    except NodeUnreachableError:
        excluded = request.excluded_nodes | {holder, context.config.node}
        members = context.directory.list_members()
        if relays := [m.node for m in members if m.is_alive and m.node not in excluded]:
            with suppress(NodeUnreachableError):
                relay = random.choice(relays)
                return fetch_extents(context, request.intent_id, [verified], relay, holder)
        raise


def _fill_gaps(
    context: WorkerContext,
    request: AssembleRequest,
    verified: VerifiedStripe,
    extents: Sequence[Extent],
) -> list[Extent]:
    """Replace each gap of an incomplete stripe by the published extents that lie within it.

    No ledger may list those: they can be links, or be on a silent node.
    """
    try:
        manifest = load_manifest(context, request.published or Shard(request.owner))
    except DataUnavailableError:
        manifest = Manifest()
    offsets, filled = manifest.row_offsets, list[Extent]()
    holders = verified.nodes or verified.stripe.holders[:1]
    stop = verified.stripe.start - request.stripes[0].stripe.start
    for extent in extents:
        start, stop = stop, stop + extent.row_count
        first, last = int(offsets.searchsorted(start)), int(offsets.searchsorted(stop, "right")) - 1
        if extent.holders:
            filled.append(extent)
        elif first < last:
            filled.append(build_gap(int(offsets[first]) - start, holders))
            filled += manifest[first:last]
            filled.append(build_gap(stop - int(offsets[last]), holders))
        else:
            filled.append(build_gap(extent.row_count, holders))
    return [extent for extent in filled if extent.row_count]


def assemble_shard(
    context: WorkerContext, ledger: Ledger, request: AssembleRequest, lease: Lease
) -> Shard:
    def list_extents(verified: VerifiedStripe) -> list[Extent]:
        stripe = verified.stripe
        if not verified.nodes:
            extents = [build_gap(stripe.row_count)]
        elif context.config.node in verified.nodes:
            extents = ledger.list_extents(stripe.start, verified.digest)
        else:
            extents = _fetch_with_relay(context, request, verified)
        if (row_count := sum(extent.row_count for extent in extents)) != stripe.row_count:
            raise CorruptDataError(f"a ledger lists {row_count} rows; expected={stripe.row_count}")
        if not stripe.reuse:
            extents = [replace(e, holders=verified.nodes) if e.holders else e for e in extents]
        return extents if verified.digest else _fill_gaps(context, request, verified, extents)

    is_local = all(context.config.node in each.nodes for each in request.stripes)
    with ThreadPool(SCATTER_WIDTH, "assemble") as pool:
        listings = list((map if is_local else pool.map)(list_extents, request.stripes))
        extents = list(chain.from_iterable(listings))
        planned_holders = {
            extent.id: verified.stripe.holders
            for verified, listing in zip(request.stripes, listings, strict=True)
            if verified.stripe.reuse and request.replicas > 1
            for extent in listing
        }
        if planned_holders:
            extents = _complete_copies(context, pool, request, lease, extents, planned_holders)
    arguments = (request.intent_id, request.owner, extents, request.replicas)
    return save_manifest(context, *arguments, replaced_id=request.replaced_id)


def _discard_links(
    context: WorkerContext, request: AssembleRequest, extent_ids: frozenset[str]
) -> None:
    """Make the receivers adopt these links again, or pull their rows if no holder has them."""
    message = DiscardLinksRequest(request.intent_id, extent_ids)
    for node in {node for each in request.stripes if each.stripe.reuse for node in each.nodes}:
        address = context.directory.get_address(node)
        context.rpc.call(address, DISCARD_LINKS, message, timeout=JOB_POLL_TIMEOUT_SECONDS)


def _complete_copies(
    context: WorkerContext,
    pool: ThreadPool,
    request: AssembleRequest,
    lease: Lease,
    extents: Sequence[Extent],
    planned_holders: Mapping[str, tuple[int, ...]],
) -> list[Extent]:
    """Confirm the holders of the extents in `planned_holders`, and add the copies that they lack.

    Those are the extents of stripes with links, each of which has its own holders.
    """
    members = resolve_write_members(context.directory.list_members(), request.replicas)
    domains = {m.node: m.failure_domain for m in members if m.node not in request.excluded_nodes}
    writable_nodes = [member.node for member in members if is_writable(member)]
    confirmed = {extent_id: list[int]() for extent_id in planned_holders}
    errors: dict[int, Exception] = {}

    def copy_extents(node: int, assigned: Sequence[Extent]) -> None:
        for index in range(0, len(assigned), OBJECTS_PER_JOB):
            batch = assigned[index : index + OBJECTS_PER_JOB]
            copies = tuple(Copy(e.id, e.stored_bytes, e.holders) for e in batch)
            try:
                message = CopyRequest(request.intent_id, copies, is_background=False)
                failures = run_nested_job(context, node, COPY_OBJECTS, message, lease)
            except (DataUnavailableError, InsufficientMemoryError) as error:
                errors[node] = error
                return
            if failures:
                _discard_links(context, request, frozenset(failures))
                raise DataUnavailableError(f"an extent has no copy: {min(failures.values())}")
            for extent in batch:
                confirmed[extent.id].append(node)

    # Each round completes every extent or rules out a node, so the loop ends.
    while True:
        assigned = defaultdict(list)
        for extent in extents:
            if (nodes := confirmed.get(extent.id)) is None:
                continue
            used_domains = {domains[node] for node in nodes}
            for node in chain(extent.holders, planned_holders[extent.id], writable_nodes):
                if len(used_domains) == request.replicas:
                    break
                if node in domains and node not in errors and domains[node] not in used_domains:
                    used_domains.add(domains[node])
                    assigned[node].append(extent)
            if len(used_domains) < request.replicas:
                causes = "; ".join(f"node {node}: {error}" for node, error in errors.items())
                raise DataUnavailableError(
                    f"a reused extent has {len(used_domains)} of {request.replicas} copies: "
                    f"{causes or 'no other failure domain is available'}"
                )
        if not assigned:
            break
        list(pool.map(copy_extents, assigned, assigned.values()))

    def set_holders(extent: Extent) -> Extent:
        nodes = confirmed[extent.id]
        order = dict.fromkeys([*extent.holders, *nodes])
        return replace(extent, holders=tuple(node for node in order if node in nodes))

    return [set_holders(extent) if extent.id in confirmed else extent for extent in extents]
