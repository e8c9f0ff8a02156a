"""Counts a slice and finds the rows that its base already has. The coordinator sees only totals.

Rows never change their order. So a few spans of each base shard, its *probes*, show which source
shards may have the spans between them. A step that fails leaves its rows to the transfer.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from itertools import accumulate

from msgspec.structs import replace

from shardwire.arrays.records import load_array
from shardwire.catalog import decode_record, encode_record
from shardwire.cluster.calls import call_any_holder, get_peer_caller
from shardwire.cluster.tasks import run_all
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, InvalidRequestError
from shardwire.maintenance.jobs import Request, Result, run_job
from shardwire.maintenance.messages import JobResponse
from shardwire.manifest.provenance import Span
from shardwire.model.metadata import Shard, Version, get_original_id
from shardwire.model.planning import compute_overlaps
from shardwire.model.schema import deserialize_schema, get_field_id
from shardwire.model.statement_time import bind_time
from shardwire.rpc.endpoint import Endpoint
from shardwire.scan.locating_messages import MAX_LOCATED_SPAN_COUNT, LocateRequest, Location
from shardwire.scan.messages import Size
from shardwire.system.checksum import compute_checksum
from shardwire.transfer.assignment import count_shard_rows
from shardwire.transfer.messages import SliceSpec, Snapshot
from shardwire.transfer.records import TransferRecord, encode_spec
from shardwire.transfer.reuse import messages
from shardwire.transfer.reuse.messages import Match, MatchRequest, PullRecord, Reuse, Route
from shardwire.transfer.slice_counter import SliceCounter

_MIN_PROBE_COUNT = 4

ShardRuns = Sequence[Sequence[Size]]


def encode_pull(record: TransferRecord) -> bytes:
    """Return Version.pull for the version that `record` publishes."""
    return encode_record(
        PullRecord(
            spec=record.status.request,
            statement_time=record.statement_time,
            source_version=record.status.source_version,
            source_layout=record.source_layout,
            source_row_counts=record.source_row_counts,
            version_id=record.intent_id,
            start_revision=record.start_revision,
            source_revision=record.source_revision,
            column_digest=record.column_digest,
        )
    )


def decode_pull(version: Version | None) -> PullRecord | None:
    return decode_record(version.pull, PullRecord) if version and version.pull else None


def check_refreshable(version: Version | None) -> None:
    """Raise InvalidRequestError if replacing `version` would lose rows that no pull delivered."""
    pull = decode_pull(version)
    if version is not None and (pull is None or pull.version_id != get_original_id(version.id)):
        raise InvalidRequestError(
            f"array {version.array!r} has local changes since its pull, which a refresh would "
            "discard; to discard them, use pull(replace=True) or `shardwire pull --replace`"
        )


def hash_spec(spec: SliceSpec) -> int:
    # The partition selects no rows, and a refresh adapts it to the node count.
    return compute_checksum(encode_spec(replace(spec, partition="bytes")))


def check_refresh_base(record: TransferRecord, version: Version | None) -> None:
    """Raise InvalidRequestError if the commit would undo a call made since the refresh began."""
    check_refreshable(version)
    pull = decode_pull(version)
    if pull is not None and hash_spec(pull.spec) not in record.base_hashes:
        raise InvalidRequestError(
            f"array {record.status.request.name!r} became another slice during its refresh"
        )
    if pull and _is_later_pull(pull, record):
        raise InvalidRequestError(
            f"a later pull has already replaced array {record.status.request.name!r}"
        )


def _is_later_pull(pull: PullRecord, record: TransferRecord) -> bool:
    is_started_later = pull.start_revision > record.start_revision
    if is_started_later and record.status.request.reads_clock:
        return True
    if pull.source_version == record.status.source_version:
        return False
    other, own = pull.source_revision, record.source_revision
    if other and own and other[0] == own[0]:
        return other[1] > own[1]
    return is_started_later


def copy_pull(version: Version, copy_id: str) -> bytes:
    """Return Version.pull for the version `copy_id`, which has the same rows as `version`."""
    pull = decode_pull(version)
    if pull is None or pull.version_id != get_original_id(version.id):
        return version.pull
    # A backup may come from another catalog.
    return encode_record(replace(pull, version_id=copy_id, start_revision=0))


def _has_same_columns(base: Version, pull: PullRecord, snapshot: Snapshot) -> bool:
    """Names and metadata do not affect the blocks, and pandas metadata lists other columns too."""

    def list_columns(schema: bytes) -> list[tuple[str, object]]:
        return [(get_field_id(field), field.type) for field in deserialize_schema(schema)]

    return pull.column_digest == snapshot.column_digest and (
        base.schema == snapshot.schema or list_columns(base.schema) == list_columns(snapshot.schema)
    )


def route_spans(
    probes: Sequence[tuple[int, int]], locations: Sequence[int | None], source_count: int
) -> dict[int, dict[int, tuple[int, int]]]:
    """Return the first and last span to locate, by base shard and source shard.

    A probe is a base shard and a span index. `locations` has each probe's source shard.
    """
    lows = list(accumulate((index or 0 for index in locations), max))
    last_indices = (source_count - 1 if index is None else index for index in locations[::-1])
    highs = list(accumulate(last_indices, min))[::-1]
    routes: dict[int, dict[int, tuple[int, int]]] = {}
    for position, (shard, first) in enumerate(probes):
        has_next = position + 1 < len(probes) and probes[position + 1][0] == shard
        spans = routes.setdefault(shard, {})
        for source in range(lows[position], highs[position + has_next] + 1):
            spans[source] = spans.get(source, (first,))[0], probes[position + has_next][1]
    found = {shard for (shard, _), at in zip(probes, locations, strict=True) if at is not None}
    # Otherwise a replaced source would make every node send its spans to every source shard.
    return {
        shard: spans
        for shard, spans in routes.items()
        if shard in found or 0 < len(spans) <= _MIN_PROBE_COUNT
    }


class ReuseSearch:
    def __init__(
        self,
        context: ControlContext,
        record: TransferRecord,
        snapshot: Snapshot,
        counter: SliceCounter,
        record_progress: Callable[[float], None],
    ) -> None:
        self._context = context
        self._record = record
        self._snapshot = snapshot
        self._counter = counter
        self._record_progress = record_progress

    async def count_slice(self) -> tuple[ShardRuns, Reuse]:
        spec, snapshot = self._record.status.request, self._snapshot
        base = (await load_array(self._context.catalog, spec.name)).version
        pull = decode_pull(base)
        source = pull and (pull.spec.source_cluster, pull.spec.source_array)
        has_same_source = source == (spec.source_cluster, spec.source_array)
        has_same_columns = base and pull and _has_same_columns(base, pull, snapshot)
        if not (base and pull and has_same_source and has_same_columns) or pull.spec.is_reordered:
            return await self._counter.count_shards(snapshot), Reuse()
        nodes = frozenset[int]()
        if self._is_unchanged(base, pull):
            runs, requests = self._repeat_count(base, pull)
            nodes = frozenset(shard.node for shard in base.shards)
        else:
            runs = await self._counter.count_shards(snapshot)
            requests = await self._route_shards(base, count_shard_rows(runs))
        matches = await run_all(map(self._match_shard, requests))
        return runs, Reuse(tuple(matches), spec.partition == pull.spec.partition, nodes)

    def _is_unchanged(self, base: Version, pull: PullRecord) -> bool:
        """Return whether the base is the result of the same selection on the same version."""
        record, snapshot, spec = self._record, self._snapshot, self._record.status.request
        return (
            get_original_id(base.id) == pull.version_id
            and get_original_id(snapshot.version_id) == pull.source_version
            and snapshot.layout == pull.source_layout
            and spec.subset == pull.spec.subset
            and bind_time(spec.where, record.statement_time)
            == bind_time(pull.spec.where, pull.statement_time)
        )

    def _repeat_count(
        self, base: Version, pull: PullRecord
    ) -> tuple[ShardRuns, list[MatchRequest]]:
        offsets = [0, *accumulate(shard.row_count for shard in base.shards)]
        runs: list[list[Size]] = [[] for _ in pull.source_row_counts]
        for overlap in compute_overlaps([0, *accumulate(pull.source_row_counts)], offsets):
            shard, row_count = base.shards[overlap.destination_index], overlap.stop - overlap.start
            sizes = (shard.logical_bytes, shard.stored_bytes)
            run = Size(row_count, *(size * row_count // shard.row_count for size in sizes))
            runs[overlap.source_index].append(run)
        return runs, [
            replace(self._build_request(shard), start_row=start_row)
            for shard, start_row in zip(base.shards, offsets, strict=False)
            if shard.row_count
        ]

    def _build_request(self, shard: Shard) -> MatchRequest:
        link_intent_id, replicas = self._record.fence.link_intent_id, self._record.replicas
        return MatchRequest(link_intent_id=link_intent_id, shard=shard, replicas=replicas)

    async def _route_shards(self, base: Version, row_counts: Sequence[int]) -> list[MatchRequest]:
        snapshot, offsets = self._snapshot, [0, *accumulate(row_counts)]
        sources = [index for index, row_count in enumerate(row_counts) if row_count]
        shards = [shard for shard in base.shards if shard.row_count]
        if not sources or not shards:
            return []
        scale = 2 * len(sources) / sum(shard.row_count for shard in shards)
        listings = await run_all(
            self._list_probes(shard, _MIN_PROBE_COUNT + int(scale * shard.row_count))
            for shard in shards
        )
        probes = [(shard, index) for shard, listing in enumerate(listings) for index in listing]
        spans = [span for listing in listings for span in listing.values()]
        found = await run_all(self._locate_probes(index, spans) for index in sources)
        locations = {probe: source for source, each in enumerate(found) for probe in each}
        routed = route_spans(probes, list(map(locations.get, range(len(probes)))), len(sources))
        requests = []
        for shard, bounds in routed.items():
            routes = [
                Route(snapshot.shards[index], *bounds[source], offsets[index], offsets[index + 1])
                for source, index in enumerate(sources)
                if source in bounds
            ]
            nodes = {node for route in routes for node in route.shard.shard.manifest_holders}
            request = replace(
                self._build_request(shards[shard]),
                routes=tuple(routes),
                ticket=snapshot.ticket,
                addresses=tuple(each for each in snapshot.addresses if each.node in nodes),
                suspects=self._list_suspects(),
            )
            requests.append(request)
        return requests

    def _list_suspects(self) -> tuple[int, ...]:
        return (*self._snapshot.suspects, *self._counter.suspects)

    async def _list_probes(self, shard: Shard, count: int) -> dict[int, Span]:
        request = messages.ProbeRequest(shard, count)
        with suppress(DataUnavailableError):
            return await self._run_on_holders(shard, messages.LIST_PROBES, request)
        return {}

    async def _locate_probes(self, shard_index: int, spans: list[Span]) -> list[int]:
        """Return the indices of the spans that the source shard has."""
        snapshot, positions = self._snapshot, list[Location | None]()
        shard = snapshot.shards[shard_index]
        with suppress(DataUnavailableError):
            while batch := spans[len(positions) :][:MAX_LOCATED_SPAN_COUNT]:
                request = LocateRequest(snapshot.ticket, shard, batch, is_probe=True)
                positions += await self._counter.holders.locate_spans(snapshot, request)
        return [index for index, position in enumerate(positions) if position is not None]

    async def _match_shard(self, request: MatchRequest) -> Match:
        with suppress(DataUnavailableError):
            return await self._run_on_holders(request.shard, messages.MATCH_SHARD, request)
        return Match()

    async def _run_on_holders(
        self, shard: Shard, endpoint: Endpoint[Request, JobResponse[Result]], request: Request
    ) -> Result:
        context, record_progress = self._context, partial(self._record_progress, 0.0)
        result = await call_any_holder(
            shard.manifest_holders,
            lambda node: run_job(context, [node], endpoint, request, None, record_progress),
            get_peer_caller(context).is_suspect,
        )
        record_progress()
        return result
