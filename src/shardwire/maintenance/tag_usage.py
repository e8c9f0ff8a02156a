"""Finds the blocks that tags retain, for `list_tags` and for compaction.

Only a holder knows which of its objects share blocks, so each node answers for its own copies. The
first holder that answers also does so for the silent holders of an extent.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from functools import cache, partial

from msgspec import Struct
from msgspec.structs import replace

from shardwire.arrays import records, tags
from shardwire.arrays.access import authorize_array, build_not_found_error
from shardwire.arrays.messages import ArrayRequest
from shardwire.arrays.version_messages import LIST_TAGS, Tag, TagList
from shardwire.cluster.calls import get_peer_caller
from shardwire.cluster.fan_out import collect_answers
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext, WorkerContext
from shardwire.errors import DataUnavailableError, OverloadedError
from shardwire.maintenance.jobs import Lease, get_fan_out, register_job, run_job
from shardwire.maintenance.losses.control import count_lost_rows
from shardwire.maintenance.messages import JobResponse
from shardwire.manifest.holdings import load_holdings
from shardwire.manifest.pages import Page
from shardwire.model.metadata import Extent, Shard, Version, get_original_id
from shardwire.rpc.endpoint import Access, Caller, Endpoint

_MAX_CONCURRENT_CALLS = 64


class MeasureRequest(Struct, frozen=True):
    current: tuple[Shard, ...]
    # For each tagged version, the shards that the current version lacks.
    tagged: tuple[tuple[Shard, ...], ...]
    silent_nodes: frozenset[int]


class TagUsage(Struct, frozen=True, array_like=True):
    retained_bytes: int = 0
    # The full size of the extents of which the node is the first holder that answers.
    covered_bytes: int = 0


class SelectRequest(Struct, frozen=True):
    tagged: tuple[Shard, ...]
    extent_ids: tuple[str, ...]


MEASURE_TAGS = Endpoint("tags.measure", MeasureRequest, JobResponse[list[TagUsage]], Access.NODE)
SELECT_TAGGED = Endpoint("tags.select", SelectRequest, JobResponse[list[str]], Access.NODE)


def register_control(context: ControlContext) -> None:
    context.server.register(LIST_TAGS, partial(_list_tags, context))


def register_worker(context: WorkerContext) -> None:
    register_job(context, MEASURE_TAGS, partial(_measure_local_blocks, context))
    register_job(context, SELECT_TAGGED, partial(_select_local_extents, context))


async def find_tagged_extents(
    context: ControlContext, array: str, extents: Collection[Extent]
) -> set[str]:
    """Return the IDs of the `extents` that share, or may share, a block with a tag."""
    if not extents:
        return set()
    versions = await _load_tagged_versions(context, await tags.load_tags(context.catalog, array))
    shards = {shard for version in versions.values() for shard in version.shards}
    ids_by_node = defaultdict[int, list[str]](list)
    for extent in extents:
        ids_by_node[max(extent.holders, key=context.membership.is_alive)].append(extent.id)

    async def ask_node(node: int) -> list[str]:
        request = SelectRequest(_select_shards(shards, node), tuple(ids_by_node[node]))
        with suppress(DataUnavailableError):
            return await run_job(context, [node], SELECT_TAGGED, request)
        return ids_by_node[node]

    return set[str]().union(*await map_concurrently(ask_node, ids_by_node, _MAX_CONCURRENT_CALLS))


async def _list_tags(context: ControlContext, request: ArrayRequest, caller: Caller) -> TagList:
    catalog, array = context.catalog, request.array
    await authorize_array(context, caller, "read", array)
    tag_set = await tags.load_tags(catalog, array)
    if not (tag_set.has_array or tag_set.tags):
        raise await build_not_found_error(context, caller, array)
    current = (await records.load_array(catalog, array)).version
    versions = await _load_tagged_versions(context, tag_set)
    sizes = await _measure_versions(context, current.shards if current else (), versions)
    losses = dict(zip(versions, await count_lost_rows(context, versions.values()), strict=True))
    return TagList(
        [
            Tag(
                name,
                get_original_id(pin.version_id),
                sizes.get(pin.version_id, 0),
                pin.ttl,
                losses.get(pin.version_id, 0),
            )
            for name, (pin, _) in tag_set.tags.items()
        ]
    )


async def _load_tagged_versions(
    context: ControlContext, tag_set: tags.TagSet
) -> dict[str, Version]:
    """Omit the versions whose tags have been deleted since the snapshot."""
    load_version = partial(records.load_version, context.catalog, tag_set.array)
    ids = {tag.pin.version_id for tag in tag_set.tags.values()}
    loaded = await map_concurrently(load_version, ids, _MAX_CONCURRENT_CALLS)
    return {version.id: version for version, _ in filter(None, loaded)}


async def _measure_versions(
    context: ControlContext, current: Sequence[Shard], versions: Mapping[str, Version]
) -> dict[str, int]:
    differences = [set(version.shards).difference(current) for version in versions.values()]
    holders = {node for shards in differences for shard in shards for node in shard.extent_holders}
    nodes = set(filter(context.membership.is_alive, holders))

    async def ask_node(node: int) -> list[TagUsage] | None:
        tagged = tuple(_select_shards(shards, node) for shards in differences)
        request = MeasureRequest(_select_shards(current, node), tagged, frozenset(holders - nodes))
        try:
            return await run_job(context, [node], MEASURE_TAGS, request, get_fan_out(context))
        except OverloadedError:
            raise
        except DataUnavailableError:
            return None

    while True:
        results = await collect_answers(get_peer_caller(context), {n: ask_node(n) for n in nodes})
        answers = {node: result for node, result in results.items() if result is not None}
        if len(answers) == len(nodes):
            break
        nodes = set(answers)

    def add_usage(index: int, shards: Collection[Shard]) -> int:
        usage = [answer[index] for answer in answers.values()]
        # No node can tell which blocks of the other extents the current version shares.
        other_bytes = sum(s.stored_bytes for s in shards) - sum(u.covered_bytes for u in usage)
        copy_counts = (s.copy_count for s in shards if not nodes.issuperset(s.extent_holders))
        return sum(each.retained_bytes for each in usage) + other_bytes * max(
            copy_counts, default=0
        )

    return {key: add_usage(index, differences[index]) for index, key in enumerate(versions)}


def _select_shards(shards: Iterable[Shard], node: int) -> tuple[Shard, ...]:
    """The other holders and the bounds would make the request grow with the cluster."""
    return tuple(
        replace(shard, extent_holders=(node,), bounds=())
        for shard in shards
        if node in shard.extent_holders
    )


def _load_pages(context: WorkerContext, shards: Iterable[Shard]) -> set[Page]:
    """Manifests share their unchanged pages, so each is visited once."""
    return {page for shard in shards for page in load_holdings(context, shard).extents.pages}


def _list_extent_ids(pages: Iterable[Page]) -> set[str]:
    return set[str]().union(*(page.ids.tolist() for page in pages))


def _measure_local_blocks(
    context: WorkerContext, request: MeasureRequest, _: Lease
) -> list[TagUsage]:
    current_ids = _list_extent_ids(_load_pages(context, request.current))
    silent_nodes = request.silent_nodes

    @cache
    def measure_page(page: Page) -> TagUsage:
        extents, retained_bytes, covered_bytes = page.list_extents(), 0, 0
        sharing = context.store.describe_sharing([e.id for e in extents if e.id not in current_ids])
        for extent in extents:
            answering = [node for node in extent.holders if node not in silent_nodes]
            is_first = answering[:1] == [context.config.node]
            covered_bytes += is_first * extent.stored_bytes
            if extent.id not in current_ids:
                shared = sharing[extent.id].shared_bytes if extent.id in sharing else {}
                shared_bytes = max((shared[key] for key in shared if key in current_ids), default=0)
                copy_count = 1 + is_first * (len(extent.holders) - len(answering))
                retained_bytes += copy_count * max(0, extent.stored_bytes - shared_bytes)
        return TagUsage(retained_bytes, covered_bytes)

    def measure_shards(shards: Iterable[Shard]) -> TagUsage:
        pages = list(map(measure_page, _load_pages(context, shards)))
        return TagUsage(sum(p.retained_bytes for p in pages), sum(p.covered_bytes for p in pages))

    return list(map(measure_shards, request.tagged))


def _select_local_extents(context: WorkerContext, request: SelectRequest, _: Lease) -> list[str]:
    tagged_ids = _list_extent_ids(_load_pages(context, request.tagged))
    sharing = context.store.describe_sharing(request.extent_ids)
    return [
        key
        for key in request.extent_ids
        if key in tagged_ids or (key in sharing and tagged_ids & sharing[key].shared_bytes.keys())
    ]
