"""Decides which rows a receiver requests next, and from which holder. It does no I/O.

Every holder of an extent yields the same rows, so failover, hedging and resume are one
operation: a task becomes pending again and another holder takes it. So is work stealing.

A fetch is one chunk. A request begins with one fetch, and is extended to an equal share of the
remaining rows, so that a pull on a fast link needs about one request for each stream.
"""

import math
from collections import Counter, deque
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from operator import itemgetter

from shardwire.scan.chunks import (
    COALESCED_BYTES,
    MAX_CHUNK_LOGICAL_BYTES,
    MAX_CHUNK_RANGE_COUNT,
    MAX_STREAM_CHUNK_COUNT,
    MAX_STREAM_RANGE_COUNT,
)
from shardwire.scan.messages import Piece
from shardwire.scan.pieces import get_piece_row_count, get_source_row_count
from shardwire.transfer.receiver.merging import compute_min_stored_bytes

RETRY_SECONDS = 0.2
_SUSPICION_SECONDS = 10.0
# A holder counts as responsive for this long after a reply, unless a request to it fails.
_RESPONSIVE_SECONDS = 4.0
# Loads are numbers of requests.
_LOAD_HALF_LIFE_SECONDS = 0.5
_SLOW_HOLDER_LOAD = 32
# A request waits at a holder unless that costs this many times as much as the next best one.
_LOAD_TOLERANCE = 2
# A run of second copies needs a request and often a handshake of its own, and cuts the owner's
# chunks. That costs as much as sending this many bytes, or fewer if the owners are the bottleneck.
_RUN_COST_BYTES = COALESCED_BYTES
_SENDER_BOUND_RUN_COST_BYTES = 128 << 10
# In that case, several receivers share each owner.
_SENDER_BOUND_OWNER_COST = 4.0
# A chunk shrinks to its stream's share, but to no less than one of these: the stored bytes, or the
# rows that its sender reads. A very sparse slice thus uses all cores too.
_MIN_CHUNK_BYTES = COALESCED_BYTES // 3
_MIN_SOURCE_ROW_COUNT = 1 << 20
# A split repeats a piece's fixed bytes. A reservation has 1/32 more than the pieces need for that.
_SPLIT_BYTES_PER_FIXED_BYTE = 32
# A merge joins at least five chunks, and stores those bytes once.
_MERGED_BYTES_PER_FIXED_BYTE = 8


@dataclass(eq=False)
class Task:
    """A piece, and the slice index of its first row."""

    start: int
    piece: Piece
    successor: "Task | None" = None
    is_sealed: bool = False
    # A task that has failed is requested alone, because each holder may lack a different extent.
    has_failed: bool = False
    has_failed_verification: bool = False
    fetches: list["Fetch"] = field(default_factory=list)

    @property
    def stop(self) -> int:
        return self.start + get_piece_row_count(self.piece)

    @property
    def is_pending(self) -> bool:
        return not self.is_sealed and all(fetch.is_hedged for fetch in self.fetches)


@dataclass(eq=False)
class Fetch:
    """One chunk: consecutive tasks from one holder."""

    holder: int
    tasks: list[Task]
    # Above this load, another holder is the better choice.
    max_load: float
    # The same for all fetches of one request.
    request_key: object = field(default_factory=object)
    is_hedged: bool = False

    @property
    def stored_bytes(self) -> int:
        return sum([task.piece.stored_bytes for task in self.tasks])

    @property
    def is_obsolete(self) -> bool:
        """Whether another fetch has sealed some of the same rows. The first seal wins."""
        return any(task.is_sealed for task in self.tasks)


@dataclass
class _Holder:
    node: int
    # The number of fetches of each open request.
    requests: Counter[object] = field(default_factory=Counter)
    suspect_until: float = -math.inf
    retry_time: float = -math.inf
    # The holder's requests from other parts, when it last replied.
    reported_load: int = 0
    report_time: float = -math.inf

    def estimate_load(self, now: float, typical_load: float = 0.0) -> int:
        """An old report decays to typical_load, so that a holder that has become idle is asked."""
        weight = _get_report_weight(now - self.report_time)
        return len(self.requests) + round(weight * self.reported_load + (1 - weight) * typical_load)


def _get_report_weight(age_seconds: float) -> float:
    return math.pow(0.5, age_seconds / _LOAD_HALF_LIFE_SECONDS)


@dataclass
class _Queue:
    """The tasks that a holder owns, or those of which it has another copy."""

    holder: _Holder
    # Multiplies the holder's load.
    cost: float = 1.0
    # Replaces `cost` while an owner is contended.
    contended_cost: float = 1.0
    backlog_bytes: int = 0
    # May contain tasks that other holders have taken since.
    tasks: deque[Task] = field(default_factory=deque)
    # Tasks of hedged fetches wait for the other rows, because the original often finishes first.
    duplicates: deque[Task] = field(default_factory=deque)

    def get_cost(self, is_contended: bool) -> float:
        return self.contended_cost if is_contended else self.cost

    def peek_task(self) -> Task | None:
        while self.tasks and (self.tasks[0].fetches or self.tasks[0].is_sealed):
            if _can_take(task := self.tasks.popleft(), self.holder.node):
                self.duplicates.append(task)
        while self.duplicates and not _can_take(self.duplicates[0], self.holder.node):
            self.duplicates.popleft()
        tasks = self.tasks or self.duplicates
        return tasks[0] if tasks else None


def build_tasks(
    start: int, pieces: Iterable[Piece], sealed_ranges: Sequence[tuple[int, int]]
) -> list[Task]:
    """Number the pieces' rows from `start`, and leave out the sorted sealed_ranges."""
    tasks: list[Task] = []
    remaining = deque(sealed_ranges)
    for piece in pieces:
        stop = start + get_piece_row_count(piece)
        position = start
        while position < stop:
            while remaining and remaining[0][1] <= position:
                remaining.popleft()
            if remaining and remaining[0][0] <= position:
                position = remaining[0][1]
                continue
            end = min(remaining[0][0], stop) if remaining else stop
            task = Task(position, piece.slice_rows(position - start, end - start))
            if tasks and tasks[-1].stop == position:
                tasks[-1].successor = task
            tasks.append(task)
            position = end
        start = stop
    return tasks


class ChunkScheduler:
    def __init__(
        self,
        tasks: Sequence[Task],
        suspects: Collection[int],
        now: float,
        is_sender_bound: bool = True,
    ) -> None:
        """is_sender_bound says that the owners' links alone cannot fill the receivers' links."""
        self.remaining_row_count = sum(task.stop - task.start for task in tasks)
        self._remaining_bytes = sum(task.piece.stored_bytes for task in tasks)
        self.pending_bytes = 0
        # The size up to which the caller merges small chunks, if it exceeds that of a fetch.
        self.merged_bytes = 0
        self._tasks = list(tasks)
        # The mean of recent reports from senders of second copies, and the last one's time.
        self._typical_load, self._typical_load_time = 0.0, now
        placements = dict.fromkeys(task.piece.holders for task in tasks)
        self._holders = {node: _Holder(node) for nodes in placements for node in nodes}
        # Keyed by the node, and whether it owns the tasks.
        self._queues = {
            (node, node == nodes[0]): _Queue(self._holders[node])
            for nodes in placements
            for node in nodes
        }
        for task in reversed(tasks):
            self._enqueue_task(task)
        self._owners = [self._holders[node] for node, is_owner in self._queues if is_owner]
        is_scattered = len(self._holders) - len(self._owners) > 1
        run_cost_bytes = _SENDER_BOUND_RUN_COST_BYTES if is_sender_bound else _RUN_COST_BYTES
        for (_, is_owner), queue in self._queues.items():
            if not is_owner:
                run_count = 1 + sum(a.successor is not b for a, b in pairwise(queue.tasks))
                runs_per_byte = run_count / max(1, queue.backlog_bytes)
                queue.cost += runs_per_byte * run_cost_bytes
                queue.contended_cost += runs_per_byte * _SENDER_BOUND_RUN_COST_BYTES
            elif is_sender_bound and is_scattered:
                queue.cost = queue.contended_cost = _SENDER_BOUND_OWNER_COST
        self.holder_count = len(self._holders)
        for node in self._holders.keys() & suspects:
            self._holders[node].suspect_until = now + _SUSPICION_SECONDS

    def start_fetch(
        self, now: float, chunk_bytes: int, stream_count: int = 1, own_count: int = 0
    ) -> Fetch | None:
        """Choose up to about chunk_bytes of stored data from the holder with the lowest cost.

        `own_count` is this job's part of the streams, if it shares them.
        """
        # An even plan gives an owner at most one other receiver, so more load is other pulls'.
        # If all nodes are that busy, short runs of second copies would only add requests.
        typical_load = self._typical_load * _get_report_weight(now - self._typical_load_time)
        max_owner_load = max(stream_count, _LOAD_TOLERANCE * typical_load)
        is_contended = any(owner.reported_load > max_owner_load for owner in self._owners)
        ranks = self._rank_queues(now, is_contended, typical_load)
        if not ranks:
            return None
        (tier, _, _), queue = ranks[0]
        max_load, load_factor = math.inf, queue.get_cost(is_contended)
        for (other_tier, other_cost, _), other in ranks[1:3]:
            if other_tier == tier and other.holder is not queue.holder:
                max_load = min(max_load, _LOAD_TOLERANCE * other_cost / load_factor)
        first = (queue.tasks or queue.duplicates).popleft()
        fetch = Fetch(queue.holder.node, [], max_load)
        share_bytes = self._remaining_bytes / (own_count or stream_count)
        return self._take_tasks(fetch, first, chunk_bytes, share_bytes)

    def extend_request(
        self, first: Fetch, chunk_bytes: int, stream_count: int, max_bytes: int
    ) -> list[Fetch]:
        """Return the further fetches of the request that `first` begins."""
        fetches, node, range_count = [first], first.holder, len(first.tasks)
        if first.tasks[0].has_failed or len(first.tasks[0].fetches) > 1:
            return []
        free_bytes = min(self._remaining_bytes / stream_count, max_bytes) - first.stored_bytes
        while (
            free_bytes > 0
            and len(fetches) < MAX_STREAM_CHUNK_COUNT
            and range_count <= MAX_STREAM_RANGE_COUNT - MAX_CHUNK_RANGE_COUNT
        ):
            task = fetches[-1].tasks[-1].successor
            if task is None or not _can_take(task, node):
                # Short runs of second copies would cut the owners' chunks.
                queue = self._queues.get((node, True))
                task = queue.peek_task() if queue else None
            if task is None or task.has_failed or task.fetches:
                break
            fetch = Fetch(node, [], first.max_load, first.request_key)
            fetches.append(self._take_tasks(fetch, task, chunk_bytes, free_bytes))
            free_bytes -= fetch.stored_bytes
            range_count += len(fetch.tasks)
        return fetches[1:]

    def record_load(self, fetch: Fetch, load: int, now: float) -> None:
        """Record the number of other requests that the holder had when it replied."""
        holder = self._holders[fetch.holder]
        holder.reported_load, holder.report_time = max(0, load + 1 - len(holder.requests)), now
        if fetch.holder != fetch.tasks[0].piece.holders[0]:
            self._typical_load = (self._typical_load + holder.reported_load) / 2
            self._typical_load_time = now

    def has_responsive_holders(self, fetch: Fetch, now: float) -> bool:
        """Return whether each task of `fetch` has a holder whose latest request got a reply."""
        nodes = {
            node
            for node, holder in self._holders.items()
            if holder.suspect_until <= now < holder.report_time + _RESPONSIVE_SECONDS
        }
        return all(nodes.intersection(task.piece.holders) for task in fetch.tasks)

    def penalize_holder(self, node: int, now: float) -> None:
        """Treat a slow holder as a heavily loaded one."""
        holder = self._holders[node]
        holder.reported_load, holder.report_time = max(holder.reported_load, _SLOW_HOLDER_LOAD), now

    def defer_fetch(self, fetch: Fetch, retry_time: float) -> None:
        """Forget a fetch whose holder is healthy but busy."""
        holder = self._holders[fetch.holder]
        holder.suspect_until, holder.retry_time = -math.inf, retry_time
        self.discard_fetch(fetch)

    def complete_fetch(self, fetch: Fetch) -> None:
        """Record that the fetch's rows are sealed."""
        self._finish_tasks(fetch.tasks)
        if not fetch.is_hedged:
            self._holders[fetch.holder].suspect_until = float("-inf")
        self.discard_fetch(fetch)

    def remove_rows(self, start: int, stop: int) -> None:
        """Leave rows to another receiver. Their fetches become obsolete."""
        self._finish_tasks([t for t in self._tasks if start <= t.start < stop and not t.is_sealed])

    def hedge_fetch(self, fetch: Fetch, now: float) -> None:
        """Let other holders take the rows of a fetch that is still running."""
        self._holders[fetch.holder].suspect_until = now + _SUSPICION_SECONDS
        self._release_tasks(fetch)

    def fail_fetch(self, fetch: Fetch, now: float) -> None:
        self.hedge_fetch(fetch, now)
        self._holders[fetch.holder].retry_time = now + RETRY_SECONDS
        for task in fetch.tasks:
            task.has_failed = True
        self.discard_fetch(fetch)

    def discard_fetch(self, fetch: Fetch) -> None:
        """Forget a fetch that has ended, without blaming its holder."""
        self._release_tasks(fetch)
        holder = self._holders[fetch.holder]
        holder.requests[fetch.request_key] -= 1
        if not holder.requests[fetch.request_key]:
            del holder.requests[fetch.request_key]
        for task in fetch.tasks:
            task.fetches.remove(fetch)
            if not task.is_sealed:
                # At the back, so that an extent which this holder lacks cannot block the others.
                self._queues[holder.node, holder.node == task.piece.holders[0]].tasks.append(task)

    def _take_tasks(self, fetch: Fetch, first: Task, chunk_bytes: int, share_bytes: float) -> Fetch:
        if not first.fetches:
            self._split_task(first, chunk_bytes)
        source_share = get_source_row_count(first.piece) / _MIN_SOURCE_ROW_COUNT
        min_bytes = first.piece.stored_bytes / source_share if source_share else math.inf
        share_bytes = max(share_bytes, min(min_bytes, _MIN_CHUNK_BYTES))
        max_bytes = min(chunk_bytes, COALESCED_BYTES)
        fetch.tasks = _coalesce_tasks(first, fetch.holder, max_bytes, share_bytes)
        self._holders[fetch.holder].requests[fetch.request_key] += 1
        for task in fetch.tasks:
            task.fetches.append(fetch)
            self._add_backlog(task, -1)
        return fetch

    def _finish_tasks(self, tasks: Iterable[Task]) -> None:
        for task in tasks:
            if task.is_pending:
                self._add_backlog(task, -1)
            task.is_sealed = True
            self.remaining_row_count -= task.stop - task.start
            self._remaining_bytes -= task.piece.stored_bytes

    def _release_tasks(self, fetch: Fetch) -> None:
        if fetch.is_hedged:
            return
        fetch.is_hedged = True
        for task in reversed(fetch.tasks):
            if task.is_pending:
                self._enqueue_task(task)

    def _rank_queues(
        self, now: float, is_contended: bool, typical_load: float
    ) -> list[tuple[tuple[int, float, int], _Queue]]:
        """Return the usable queues, best first, with their (tier, cost, negated backlog)."""
        ranks = []
        for (_, is_owner), queue in self._queues.items():
            holder = queue.holder
            is_suspect = now < holder.suspect_until
            if now < holder.retry_time or (is_suspect and holder.requests):
                continue
            if task := queue.peek_task():
                # Rounding leaves the choice among similar costs to the backlog.
                load = holder.estimate_load(now, 0 if is_owner else typical_load)
                cost = float(round((load + 1) * queue.get_cost(is_contended)))
                tier = 2 * is_suspect + bool(task.fetches)
                ranks.append(((tier, cost, -queue.backlog_bytes), queue))
        ranks.sort(key=itemgetter(0))
        return ranks

    def _list_queues(self, task: Task) -> list[_Queue]:
        nodes = task.piece.holders
        return [self._queues[node, node == nodes[0]] for node in nodes]

    def _enqueue_task(self, task: Task) -> None:
        self._add_backlog(task, 1)
        for queue in self._list_queues(task):
            queue.tasks.appendleft(task)

    def _add_backlog(self, task: Task, sign: int) -> None:
        self.pending_bytes += sign * task.piece.stored_bytes
        for queue in self._list_queues(task):
            queue.backlog_bytes += sign * task.piece.stored_bytes

    def _split_task(self, task: Task, chunk_bytes: int) -> None:
        """Keep about chunk_bytes of a larger piece in `task`, and queue the rest."""
        piece, row_count = task.piece, get_piece_row_count(task.piece)
        if piece.stored_bytes <= chunk_bytes:
            return
        head = piece.slice_rows(0, row_count * chunk_bytes // piece.stored_bytes)
        is_merged = chunk_bytes < compute_min_stored_bytes([head], self.merged_bytes or chunk_bytes)
        factor = _MERGED_BYTES_PER_FIXED_BYTE if is_merged else _SPLIT_BYTES_PER_FIXED_BYTE
        min_bytes = max(1, factor * piece.fixed_bytes)
        divisor = min(round(piece.stored_bytes / chunk_bytes), piece.stored_bytes // min_bytes)
        if min(divisor, row_count) < 2:
            return
        head_count = max(1, row_count // divisor)
        self._add_backlog(task, -1)
        tail = task.piece.slice_rows(head_count, row_count)
        task.successor = Task(task.start + head_count, tail, task.successor)
        task.successor.has_failed_verification = task.has_failed_verification
        task.piece = task.piece.slice_rows(0, head_count)
        self._add_backlog(task, 1)
        self._enqueue_task(task.successor)
        self._tasks.append(task.successor)


def _can_take(task: Task, node: int) -> bool:
    return (
        task.is_pending
        and node in task.piece.holders
        and all(fetch.holder != node for fetch in task.fetches)
    )


def _coalesce_tasks(first: Task, node: int, chunk_bytes: int, share_bytes: float) -> list[Task]:
    """Stay below chunk_bytes, and stop once share_bytes is reached."""
    tasks = [first]
    stored_bytes, logical_bytes = first.piece.stored_bytes, first.piece.logical_bytes
    while len(tasks) < MAX_CHUNK_RANGE_COUNT and (task := tasks[-1].successor):
        if first.has_failed or task.has_failed or stored_bytes >= share_bytes:
            break
        stored_bytes += task.piece.stored_bytes
        logical_bytes += task.piece.logical_bytes
        # The margin below the sender's limit covers the error of the estimates.
        is_full = stored_bytes > chunk_bytes or logical_bytes > MAX_CHUNK_LOGICAL_BYTES // 2
        if is_full or not _can_take(task, node) or (task.fetches and not first.fetches):
            break
        tasks.append(task)
    return tasks
