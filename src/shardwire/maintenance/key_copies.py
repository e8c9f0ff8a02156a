"""Checks the copies of key sets by asking the nodes, because the catalog records no holders."""

from collections import defaultdict
from collections.abc import Collection, Mapping
from contextlib import suppress
from functools import lru_cache

from shardwire.cluster.membership import Membership
from shardwire.cluster.messages import REFRESH_NODE, RefreshRequest
from shardwire.cluster.placement import get_metadata_copy_count
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError
from shardwire.maintenance.losses.messages import LIST_ABSENT
from shardwire.maintenance.messages import JOB_POLL_TIMEOUT_SECONDS, ObjectIds
from shardwire.maintenance.snapshot import CatalogSnapshot
from shardwire.scan.keys import MIN_KEY_COPY_COUNT, get_key_object_id, rank_key_holders

_MAX_CONCURRENT_CALLS = 64

_NodesByDigest = Mapping[str, Collection[int]]


def choose_key_holders(membership: Membership, snapshot: CatalogSnapshot) -> _NodesByDigest:
    """Return the nodes that must hold each key set to which the catalog refers."""
    counts = dict.fromkeys(
        snapshot.list_pinned_digests() | snapshot.key_digests, MIN_KEY_COPY_COUNT
    )
    for version in (record.version for record in snapshot.records.values()):
        if digest := version.key_digest:
            counts[digest] = max(get_metadata_copy_count(version.replicas), counts.get(digest, 0))
    return {
        digest: _select_holders(membership, membership.revision, digest, count)
        for digest, count in counts.items()
    }


@lru_cache(maxsize=16_384)
def _select_holders(
    membership: Membership, view_revision: int, digest: str, copy_count: int
) -> frozenset[int]:
    members = [m for m in rank_key_holders(membership, digest) if not m.is_draining]
    # Dead nodes rank last. They count only if the live ones would have a single copy.
    count = min(copy_count, max(MIN_KEY_COPY_COUNT, sum(member.is_alive for member in members)))
    return frozenset(member.node for member in members[:count])


async def list_deficient_keys(
    context: ControlContext,
    snapshot: CatalogSnapshot,
    source_nodes: Collection[int],
    silent_nodes: Collection[int],
) -> list[str]:
    """Return the digests of the key sets that lack a copy, and that `source_nodes` may have.

    The nodes that lack a copy are told to fetch it. `silent_nodes` are not asked.
    """
    holders = choose_key_holders(context.membership, snapshot)
    answers = await _ask_nodes(context, holders, silent_nodes)
    digests = [
        digest
        for digest, nodes in holders.items()
        if not (nodes and all(map(answers[digest].get, nodes)))
    ]
    sources = await _ask_nodes(context, dict.fromkeys(digests, source_nodes), silent_nodes)
    # A key set that is absent everywhere is lost, or not uploaded yet.
    digests = [d for d in digests if any(sources[d].get(node, True) for node in source_nodes)]
    for node in {n for digest in digests for n, is_held in answers[digest].items() if not is_held}:
        context.start_task(_request_restoration(context, node))
    return digests


async def _ask_nodes(
    context: ControlContext, nodes: _NodesByDigest, silent_nodes: Collection[int]
) -> Mapping[str, Mapping[int, bool]]:
    """Return, by digest and for each node that answers, whether it has the key set."""
    digests_by_node, answers = defaultdict(list), defaultdict[str, dict[int, bool]](dict)
    for digest, asked_nodes in nodes.items():
        for node in set(asked_nodes).difference(silent_nodes):
            digests_by_node[node].append(digest)

    async def ask_node(node: int) -> None:
        digests = {get_key_object_id(digest): digest for digest in digests_by_node[node]}
        with suppress(DataUnavailableError):
            address, query = context.membership.get_address(node), ObjectIds(list(digests))
            reply = await context.rpc.call_data(
                address, LIST_ABSENT, query, timeout=JOB_POLL_TIMEOUT_SECONDS
            )
            absent_ids = set(reply.ids)
            for object_id, digest in digests.items():
                answers[digest][node] = object_id not in absent_ids

    await map_concurrently(ask_node, digests_by_node, _MAX_CONCURRENT_CALLS)
    return answers


async def _request_restoration(context: ControlContext, node: int) -> None:
    with suppress(DataUnavailableError):
        address, request = context.membership.get_address(node), RefreshRequest(checks_store=True)
        await context.rpc.call_control(
            address, REFRESH_NODE, request, timeout=JOB_POLL_TIMEOUT_SECONDS
        )
