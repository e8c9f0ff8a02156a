"""A model of the receivers: they pull, copy and assemble stripes, with or without a coordinator."""

import itertools
import math
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field
from typing import NamedTuple

from shardwire import errors
from shardwire.model.metadata import Shard
from shardwire.transfer.assignment import list_stripes
from shardwire.transfer.receiver.messages import (
    Assignment,
    Capacity,
    ReceiverStatus,
    StripeStatus,
)
from tests.transfer.simulation.model import ROW_BYTES

MAX_POLL_GAP_SECONDS = 15.0


class Extent(NamedTuple):
    id: int
    row_count: int
    # Only a link has these: its holders' incarnations by node.
    holders: dict | None = None


class Manifest(NamedTuple):
    # The incarnations of its holders, by node.
    holders: dict
    # Each stripe, its extents and the nodes that it lists for them.
    stripes: list
    # Whether the nodes of the stripes with links have copied all of their extents.
    is_replicated: bool


def count_rows(extents):
    return sum([extent.row_count for extent in extents])


@dataclass(eq=False)
class Worker:
    budget_bytes: int
    # Multiplies the rate of the node's link.
    speed: float = 1.0
    # The memory of other arrays.
    foreign_bytes: int = 0
    incarnation: int = 0
    wipe_time: float = -1.0
    held_bytes: int = 0
    # By stripe start: its first extents, and whether the node has a copy of its reused ones.
    extents: dict = field(default_factory=dict)
    reused_copies: set = field(default_factory=set)
    # Whether `extents` are those of an early plan, and the extents of the other plan.
    is_plan_early: bool = False
    hidden_extents: dict = field(default_factory=dict)
    # A restart changes `process` and resets the fields after it.
    process: int = 0
    epoch: float = 0
    reserved_bytes: int = 0
    assignment: Assignment | None = None
    links: dict = field(default_factory=dict)
    poll_time: float = 0.0
    progress_time: float | None = None
    wire_bytes: int = 0
    fault: Exception | None = None
    serving_nodes: set = field(default_factory=set)
    # The functions that answer the open polls.
    waiters: list = field(default_factory=list)
    is_working: bool = False

    def restart_process(self):
        self.process, self.epoch, self.reserved_bytes = self.process + 1, 0, 0
        self.assignment, self.links, self.progress_time, self.fault = None, {}, None, None

    def wipe_memory(self, now):
        self.incarnation, self.wipe_time, self.wire_bytes = self.incarnation + 1, now, 0
        self.held_bytes, self.extents, self.reused_copies = 0, {}, set()
        self.hidden_extents = {}

    def get_free_bytes(self):
        return self.budget_bytes - self.foreign_bytes - self.held_bytes - self.reserved_bytes

    def check_fence(self, fence):
        if fence.epoch < self.epoch:
            raise errors.StaleEpochError("the epoch is stale")
        self.epoch = fence.epoch

    def allocate_bytes(self, byte_count):
        drawn_bytes = min(byte_count, self.reserved_bytes)
        if byte_count - drawn_bytes > max(0, self.get_free_bytes()):
            raise errors.InsufficientMemoryError("memory budget exceeded")
        self.reserved_bytes -= drawn_bytes
        self.held_bytes += byte_count

    def reserve_memory(self, request):
        self.check_fence(request.fence)
        if request.has_ended:
            self.epoch, self.assignment = math.inf, None
        if request.is_aborted:
            self.held_bytes, self.extents, self.hidden_extents = 0, {}, {}
        if request.frees_early_rows and self.is_plan_early:
            self.held_bytes -= sum(map(count_rows, self.extents.values())) * ROW_BYTES
            self.extents, self.hidden_extents, self.links = self.hidden_extents, {}, {}
            self.is_plan_early, self.assignment = False, None
        byte_count, refusal = max(0, request.byte_count - self.held_bytes), None
        if byte_count - self.reserved_bytes > max(0, self.get_free_bytes()):
            refusal = "memory budget exceeded"
        else:
            self.reserved_bytes = byte_count
        sizes = self.held_bytes, self.reserved_bytes
        return Capacity(max(0, self.get_free_bytes()), str(self.incarnation), *sizes, refusal)

    def list_stored(self, start):
        return self.hidden_extents.get(start) or self.extents.get(start, [])

    def list_extents(self, start):
        return [*self.extents.get(start, ()), *self.links.get(start, ())]

    def get_digest(self, stripe):
        extents = self.list_extents(stripe.start)
        is_complete = count_rows(extents) == stripe.row_count
        identities = ((e.id, e.row_count, *sorted(e.holders or ())) for e in extents)
        return hash(tuple(identities)) if is_complete else 0


class Receivers:
    def __init__(self, platform, rows_per_second):
        self._platform, self._workers = platform, platform.workers
        self._rows_per_second = rows_per_second
        self._ids = itertools.count(1)
        self.tick_seconds = 0.1
        self.manifests = {}
        self.discarded_row_count = self.replanned_row_count = 0
        self.peak_part_fraction = 0.0
        self._peak_row_counts = Counter()

    def handle_poll(self, node, request, wait_seconds, reply):
        platform, worker = self._platform, self._workers[node]
        worker.check_fence(request.fence)
        if isinstance(request, Assignment):
            self._set_assignment(worker, request)
        if worker.assignment is None:
            return reply(None)
        worker.poll_time, process = platform.now, worker.process

        def send_status():
            if send_status in worker.waiters:
                worker.waiters.remove(send_status)
                is_alive = worker.process == process and platform.is_running(node)
                error = errors.NodeUnreachableError(f"{node} is unreachable")
                reply(self._get_status(worker) if is_alive else error)

        worker.waiters.append(send_status)
        if not any(self._list_work(worker)):
            return send_status()
        platform.schedule_call(wait_seconds, send_status)
        if not worker.is_working:
            worker.is_working = True
            platform.schedule_call(self.tick_seconds, self._run_worker, node)

    def assemble_shard(self, node, request):
        if self._workers[node].assignment is None:
            raise errors.DataUnavailableError("no stripes are assigned")
        if request.published is not None:
            # The model has no manifests with missing stripes.
            return request.published
        stripes = []
        for each in request.stripes:
            extents = self._list_stripe(each, node if node in each.nodes else each.nodes[0])
            nodes = each.nodes
            if each.stripe.reuse and request.replicas > 1:
                nodes = self._copy_reused(request, each, extents)
            stripes.append((each.stripe, extents, nodes))
        holders = sorted({holder for _, _, nodes in stripes for holder in nodes})
        others = [n for n in holders if n != node and self._platform.is_running(n)]
        if 1 + len(others) < request.replicas:
            raise errors.DataUnavailableError("the manifest has too few copies")
        incarnations = {
            n: self._workers[n].incarnation for n in [node, *others][: request.replicas]
        }
        self.manifests[manifest_id := str(next(self._ids))] = Manifest(
            incarnations, stripes, request.replicas > 1
        )
        row_count = sum(each.stripe.row_count for each in request.stripes)
        assert row_count == sum(count_rows(extents) for _, extents, _ in stripes)
        if request.replicas == 1:
            linked = (extent.holders or () for _, extents, _ in stripes for extent in extents)
            holders = sorted(set(holders).union(*linked))
        sizes, copy_count = (row_count * ROW_BYTES,) * 2, min(len(each[2]) for each in stripes)
        placement = (tuple(incarnations), tuple(holders), copy_count)
        return Shard(request.owner, row_count, *sizes, manifest_id, *placement)

    def count_copies(self, shard, wipe_time=math.inf):
        """Return the fewest copies of any row. Nodes that were wiped after `wipe_time` count."""
        manifest, workers = self.manifests[shard.manifest_id], self._workers

        def count_holders(holders):
            return sum(
                workers[node].incarnation == incarnation or workers[node].wipe_time > wipe_time
                for node, incarnation in holders.items()
            )

        counts = [count_holders(manifest.holders)]
        for stripe, extents, nodes in manifest.stripes:
            holders = [workers[node] for node in nodes]
            if stripe.reuse and manifest.is_replicated:
                held = [stripe.start in worker.reused_copies for worker in holders]
            else:
                stored = [extent for extent in extents if extent.holders is None]
                counts += [count_holders(extent.holders) for extent in extents if extent.holders]
                held = [w.list_stored(stripe.start)[: len(stored)] == stored for w in holders]
            counts.append(
                sum(a or w.wipe_time > wipe_time for a, w in zip(held, holders, strict=True))
            )
        return min(counts)

    def _set_assignment(self, worker, request):
        current = worker.assignment
        if current and request.fence == current.fence and request.sequence < current.sequence:
            raise errors.StaleEpochError("the assignment has been replaced")
        for stripe in request.stripes:
            if stripe.start in request.pulls and stripe.buckets:
                self._check_build(stripe, request.shuffle)
            elif stripe.start in request.pulls:
                sources = request.source.sources
                overlaps = (min(s.stop, stripe.stop) - max(s.start, stripe.start) for s in sources)
                assert sum(max(0, count) for count in overlaps) == stripe.row_count
        if request.is_plan_early != worker.is_plan_early:
            self._change_plan(worker, request.is_plan_early)
        worker.assignment = request
        for start in request.shuffle.surplus_starts if request.shuffle else ():
            worker.held_bytes -= count_rows(worker.extents.pop(start, ())) * ROW_BYTES
        if not request.lost_holders.isdisjoint(self._list_link_holders(worker)):
            worker.links = {}

    def _change_plan(self, worker, is_plan_early):
        previous, worker.extents = worker.extents, worker.hidden_extents
        worker.is_plan_early, worker.links, worker.hidden_extents = is_plan_early, {}, {}
        if is_plan_early:
            worker.hidden_extents = previous
        else:
            record = self._platform.catalog.record
            assert not (record and record.is_plan_early), "rows of the recorded plan were freed"
            row_count = sum(map(count_rows, previous.values()))
            worker.held_bytes -= row_count * ROW_BYTES
            self.replanned_row_count += row_count

    def _check_build(self, stripe, tasks):
        stripes = list_stripes(self._platform.catalog.record.parts)
        assert not stripes or tasks.staged_nodes.keys() == {
            each.start for each in stripes if each.is_staged
        }, "a bucket is built from only some of the staged stripes"
        row_count = sum(self._platform.source.bucket_row_counts[slice(*stripe.buckets)])
        assert tasks.plan.offsets and row_count == stripe.row_count, "a stripe has other rows"

    def require_staged(self, node, starts):
        peer = self._workers[node]
        if not (self._platform.is_running(node) and peer.assignment):
            raise errors.NodeUnreachableError(f"node {node} is unreachable")
        stripes = (each for each in peer.assignment.stripes if each.start in starts)
        complete = {each.start for each in stripes if peer.get_digest(each)}
        if not complete.issuperset(starts):
            raise errors.DataUnavailableError(f"node {node} lacks a staged stripe")

    def _list_link_holders(self, worker):
        node = self._workers.index(worker) if worker.links else None
        links = [link for links in worker.links.values() for link in links]
        return {
            n: str(i) for link in links if node not in link.holders for n, i in link.holders.items()
        }

    def _list_work(self, worker):
        assignment = worker.assignment
        pulls = [
            s
            for s in assignment.stripes
            if s.start in assignment.pulls and not worker.get_digest(s)
        ]
        return pulls, [
            each for each in assignment.copies if worker.get_digest(each.stripe) != each.digest
        ]

    def _run_worker(self, node):
        platform, worker = self._platform, self._workers[node]
        if worker.assignment and platform.now - worker.poll_time > MAX_POLL_GAP_SECONDS:
            worker.assignment, worker.links = None, {}
        worker.is_working = bool(worker.assignment and any(work := self._list_work(worker)))
        if not worker.is_working:
            return
        platform.schedule_call(self.tick_seconds, self._run_worker, node)
        if not platform.is_running(node):
            return
        rows_per_job = (
            self._rows_per_second * worker.speed * self.tick_seconds / sum(map(bool, work))
        )
        # A real receiver has a request open on each of its peers.
        worker.serving_nodes.update(filter(platform.is_running, [s.nodes[0] for s in work[1]]))
        for items, receive_rows in zip(work, (self._pull_rows, self._copy_rows), strict=True):
            row_count = math.ceil(rows_per_job)
            for item in items:
                try:
                    if (row_count := row_count - receive_rows(worker, item, row_count)) <= 0:
                        break
                except errors.ShardwireError as error:
                    worker.fault = error
        if [bool(items) for items in work] != list(map(bool, self._list_work(worker))):
            for send_status in list(worker.waiters):
                send_status()

    def _store_extent(self, worker, start, extent):
        worker.allocate_bytes(extent.row_count * ROW_BYTES)
        worker.extents.setdefault(start, []).append(extent)
        worker.progress_time, worker.fault = self._platform.now, None

    def _pull_rows(self, worker, stripe, max_count):
        if stripe.reuse and stripe.start not in worker.links:
            worker.links[stripe.start] = self._adopt_links(worker, stripe)
            worker.progress_time = self._platform.now
        row_count = min(max_count, stripe.row_count - count_rows(worker.list_extents(stripe.start)))
        if row_count and stripe.buckets:
            for start, node in worker.assignment.shuffle.staged_nodes.items():
                self.require_staged(node, [start])
            self._store_extent(worker, stripe.start, Extent(next(self._ids), row_count))
        elif row_count:
            if not self._platform.can_send():
                raise errors.DataUnavailableError("the source sends no rows")
            self._store_extent(worker, stripe.start, Extent(next(self._ids), row_count))
            worker.wire_bytes += row_count * ROW_BYTES
        return row_count

    def _adopt_links(self, worker, stripe):
        platform, links = self._platform, []
        nodes = {*stripe.reuse.holders} - worker.assignment.lost_holders
        missing_count = stripe.row_count - count_rows(worker.list_extents(stripe.start))
        for base, incarnations in platform.links.items():
            overlaps = (min(b, base.stop) - max(a, base.start) for a, b in stripe.reuse.ranges)
            row_count = sum(count for count in overlaps if count > 0)
            holders = {
                node: incarnation
                for node, incarnation in incarnations.items()
                if node in nodes and platform.is_running(node)
                if self._workers[node].incarnation == incarnation
            }
            if holders and 0 < row_count <= missing_count:
                links.append(Extent(-base.stop, row_count, holders))
                missing_count -= row_count
        return links

    def _list_stripe(self, verified, node):
        peer = self._workers[node]
        if not (self._platform.is_running(node) and peer.assignment):
            raise errors.NodeUnreachableError(f"node {node} is unreachable")
        if peer.get_digest(verified.stripe) != verified.digest:
            raise errors.DataUnavailableError(f"node {node} lacks the extents")
        return peer.list_extents(verified.stripe.start)

    def _copy_rows(self, worker, verified, max_count):
        node, start = max(verified.nodes, key=self._platform.is_running), verified.stripe.start
        extents, held = self._list_stripe(verified, node), worker.extents.get(start, [])
        kept = [a for a, b in zip(held, extents, strict=False) if a == b]
        if len(kept) < len(held):
            missing_count = len(self._platform.list_missing_shards())
            row_count, worker.extents[start] = count_rows(held) - count_rows(kept), kept
            worker.held_bytes -= row_count * ROW_BYTES
            self.discarded_row_count += row_count
            is_intact = len(self._platform.list_missing_shards()) == missing_count
            assert is_intact, "published rows were freed"
        row_count = 0
        for extent in extents[len(kept) :]:
            if row_count >= max_count:
                break
            self._store_extent(worker, start, extent)
            row_count += extent.row_count
        return row_count

    def _copy_reused(self, request, verified, extents):
        """Copies beyond the stripe's estimate go to any node with room, and are not modelled."""
        workers, stripe, nodes = self._workers, verified.stripe, []
        for link in filter(lambda extent: extent.holders, extents):
            if all(workers[node].incarnation != each for node, each in link.holders.items()):
                raise errors.DataUnavailableError("an extent has no copy")
        lacking = [e for e in extents if len(e.holders or ()) < request.replicas]
        for node in dict.fromkeys([verified.nodes[0], *stripe.holders, *range(len(workers))]):
            worker, platform = workers[node], self._platform
            excluded_nodes = request.excluded_nodes | platform.catalog.drained_nodes
            if (
                len(nodes) == request.replicas
                or node in excluded_nodes
                or not platform.is_running(node)
            ):
                continue
            with suppress(errors.InsufficientMemoryError):
                if stripe.start not in worker.reused_copies and node in stripe.holders:
                    byte_count = min(stripe.stored_bytes, count_rows(lacking) * ROW_BYTES)
                    held_count = count_rows(worker.extents.get(stripe.start, ()))
                    worker.allocate_bytes(max(0, byte_count - held_count * ROW_BYTES))
                worker.reused_copies.add(stripe.start)
                nodes.append(node)
        if len(nodes) < request.replicas:
            raise errors.DataUnavailableError("no other failure domain is available")
        return tuple(nodes)

    def _get_status(self, worker):
        if (assignment := worker.assignment) is None:
            return None
        statuses, copied = {}, {each.stripe.start: each.digest for each in assignment.copies}
        for stripe in assignment.stripes:
            row_count, digest = (
                count_rows(worker.list_extents(stripe.start)),
                worker.get_digest(stripe),
            )
            if row_count and (not digest or copied.get(stripe.start, digest) == digest):
                size = count_rows(worker.extents.get(stripe.start, ())) * ROW_BYTES
                statuses[stripe.start] = StripeStatus(row_count, digest, size)
        for start, status in statuses.items():
            self._peak_row_counts[start] = max(self._peak_row_counts[start], status.row_count)
        for part in self._platform.catalog.record.output_parts:
            row_count = sum([self._peak_row_counts[stripe.start] for stripe in part.stripes])
            fraction = row_count / max(1, part.stop - part.start)
            self.peak_part_fraction = max(self.peak_part_fraction, fraction)
        serving_nodes, worker.serving_nodes = frozenset(worker.serving_nodes), set()
        return ReceiverStatus(
            incarnation=str(worker.incarnation),
            stripes=statuses,
            wire_bytes=worker.wire_bytes,
            limit_seconds={"link": 1.0},
            idle_seconds=worker.progress_time and self._platform.now - worker.progress_time,
            fault=worker.fault and str(worker.fault),
            is_full=isinstance(worker.fault, errors.InsufficientMemoryError),
            link_incarnations=self._list_link_holders(worker),
            serving_nodes=serving_nodes,
            is_plan_early=worker.is_plan_early,
        )
