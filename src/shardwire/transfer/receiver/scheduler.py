"""Decides which rows a receiver requests next, and from which holder. It does no I/O.

Every holder of an extent yields the same rows, so failover, hedging and resume are one
operation: a task becomes pending again and another holder takes it.
"""

import math
from collections import deque
from collections.abc import Collection, Iterable, Sequence
from dataclasses import dataclass, field
from itertools import islice, pairwise

from shardwire.scan.messages import MAX_CHUNK_LOGICAL_BYTES, MAX_CHUNK_RANGE_COUNT, Piece
from shardwire.scan.pieces import get_piece_row_count, slice_piece

_SUSPICION_SECONDS = 10.0
_RETRY_SECONDS = 0.2
_TAIL_CHUNK_COUNT = 6
_MIN_TAIL_BYTES = 16 << 20
# Loads are numbers of requests. Several receivers share a busy owner's link, so near the end its
# chunk would finish last.
_BUSY_OWNER_LOAD = 3.5
_LOAD_HALF_LIFE_SECONDS = 0.5
# A request waits at a holder unless its load exceeds the next best holder's by more than this.
_LOAD_TOLERANCE = 2
_LOOKAHEAD_TASK_COUNT = 32
_RELIEF_LOAD_SHARE = 0.15
_RELIEF_TASK_COUNT = 4
_RELIEF_SECONDS = 2.0
# Only the owner holds consecutive extents, so only it can coalesce pieces smaller than this.
_SMALL_PIECE_BYTES = 32 << 10
# A split repeats the extent's dictionaries, so a small excess is kept whole.
_SPLIT_FACTOR = 1.5
# A larger piece is usually a whole extent, which a sender can send without a gather.
_LARGE_PIECE_BYTES = 3 << 19
# Sending this much costs about ten times the CPU of the TLS handshake that a new holder needs.
_MIN_OPTIONAL_HOLDER_BYTES = 64 << 20
_MIN_OPTIONAL_RUN_BYTES = 6 << 20


@dataclass(eq=False)
class Task:
    """A piece, and the slice index of its first row."""

    start: int
    piece: Piece
    successor: "Task | None" = None
    is_sealed: bool = False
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
    """One chunk request: consecutive tasks from one holder."""

    holder: int
    tasks: list[Task]
    # Above this load, another holder is the better choice.
    max_load: float
    # Whether the holder's link is congested, so that the request gets only a share of it.
    is_contended: bool
    is_hedged: bool = False

    @property
    def is_obsolete(self) -> bool:
        """Whether another fetch has sealed some of the same rows. The first seal wins."""
        return any(task.is_sealed for task in self.tasks)


@dataclass
class _Holder:
    # May contain tasks that other holders have taken since.
    queue: deque[Task] = field(default_factory=deque)
    # Tasks of hedged fetches wait for the other rows, because the original often finishes first.
    duplicates: deque[Task] = field(default_factory=deque)
    backlog_bytes: int = 0
    fetch_count: int = 0
    # A standby holder is asked for a second copy only if no other healthy holder can send it.
    is_standby: bool = False
    # Until then, a standby holder also replaces a busy one, if its own load is far lower.
    relief_until: float = float("-inf")
    suspect_until: float = float("-inf")
    retry_time: float = float("-inf")
    # The requests of all receivers that compete for the holder's link, when it last replied.
    reported_load: int = 0
    report_time: float = 0.0

    def is_standby_for(self, task: Task, node: int) -> bool:
        return self.is_standby and task.piece.holders[0] != node

    def estimate_load(self, now: float) -> int:
        """An old report decays, so that a holder that has become idle is asked again."""
        if not self.reported_load:
            return 0
        half_life_count = (now - self.report_time) / _LOAD_HALF_LIFE_SECONDS
        return round(self.reported_load * math.pow(0.5, half_life_count))

    def peek_task(self, node: int) -> Task | None:
        while self.queue and (self.queue[0].fetches or self.queue[0].is_sealed):
            if _can_take(task := self.queue.popleft(), node):
                self.duplicates.append(task)
        while self.duplicates and not _can_take(self.duplicates[0], node):
            self.duplicates.popleft()
        queue = self.queue or self.duplicates
        return queue[0] if queue else None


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
            task = Task(position, slice_piece(piece, position - start, end - start))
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
        self._pending_bytes = 0
        self._has_contention = False
        self._holders = {node: _Holder() for task in tasks for node in task.piece.holders}
        for task in reversed(tasks):
            self._enqueue_task(task)
        owners = {task.piece.holders[0] for task in tasks}
        is_scattered = len(self._holders.keys() - owners) > 1
        self._busy_owners = owners if is_sender_bound and is_scattered else set()
        if not is_sender_bound:
            for node, holder in self._holders.items():
                copies = [task for task in holder.queue if task.piece.holders[0] != node]
                if not _are_worth_requests(copies):
                    owned = [task for task in holder.queue if task.piece.holders[0] == node]
                    holder.is_standby, holder.queue = True, deque(owned + copies)
        for node in self._holders.keys() & suspects:
            self._holders[node].suspect_until = now + _SUSPICION_SECONDS

    def start_fetch(
        self, now: float, chunk_bytes: int, keeps_extents: bool = False
    ) -> Fetch | None:
        """Choose about chunk_bytes of stored data from the least loaded holder.

        With keeps_extents, a large piece is neither split nor coalesced.
        """
        is_tail = self._pending_bytes < max(_TAIL_CHUNK_COUNT * chunk_bytes, _MIN_TAIL_BYTES)
        ranks = self._rank_holders(now, is_tail)
        if not ranks:
            return None
        tier, _, _, node = ranks[0]
        has_alternative = len(ranks) > 1 and ranks[1][0] == tier
        max_load = ranks[1][1] + _LOAD_TOLERANCE if has_alternative else math.inf
        holder = self._holders[node]
        first = self._choose_task(node, now)
        if holder.is_standby_for(first, node) and not tier:
            max_load *= _RELIEF_LOAD_SHARE
        max_piece_bytes = _LARGE_PIECE_BYTES if keeps_extents else chunk_bytes
        is_too_large = first.piece.stored_bytes > chunk_bytes * _SPLIT_FACTOR
        if is_too_large and not first.fetches and not keeps_extents:
            self._split_task(first, round(first.piece.stored_bytes / chunk_bytes))
        tasks = _coalesce_tasks(first, node, chunk_bytes, max_piece_bytes)
        fetch = Fetch(node, tasks, max_load, holder.estimate_load(now) > 0)
        holder.fetch_count += 1
        for task in fetch.tasks:
            task.fetches.append(fetch)
            self._add_backlog(task, -1)
        return fetch

    def record_load(self, fetch: Fetch, load: int, now: float) -> None:
        """Record the load in the holder's reply."""
        holder = self._holders[fetch.holder]
        holder.reported_load, holder.report_time = load, now
        fetch.is_contended = load > 0
        self._has_contention |= fetch.is_contended

    def defer_fetch(self, fetch: Fetch, now: float) -> None:
        """Forget a fetch whose holder is healthy but busy."""
        holder = self._holders[fetch.holder]
        holder.suspect_until = float("-inf")
        if holder.is_standby_for(fetch.tasks[0], fetch.holder) and fetch.max_load < math.inf:
            holder.retry_time = now + _RETRY_SECONDS
        if fetch.is_contended:
            self.relieve_holder(fetch, now)
        self.discard_fetch(fetch)

    def relieve_holder(self, fetch: Fetch, now: float) -> None:
        """The fetch's holder is congested or slow, so standby holders are now worth connections."""
        fetch.is_contended = True
        upcoming = islice(self._holders[fetch.holder].queue, _RELIEF_TASK_COUNT)
        for task in (*fetch.tasks, *upcoming):
            if task.piece.stored_bytes > _SMALL_PIECE_BYTES:
                for node in task.piece.holders:
                    self._holders[node].relief_until = now + _RELIEF_SECONDS

    def complete_fetch(self, fetch: Fetch) -> None:
        """Record that the fetch's rows are sealed."""
        for task in fetch.tasks:
            if task.is_pending:
                self._add_backlog(task, -1)
            task.is_sealed = True
            self.remaining_row_count -= task.stop - task.start
        if not fetch.is_hedged:
            self._holders[fetch.holder].suspect_until = float("-inf")
        self.discard_fetch(fetch)

    def hedge_fetch(self, fetch: Fetch, now: float) -> None:
        """Let other holders take the rows of a fetch that is still running."""
        self._holders[fetch.holder].suspect_until = now + _SUSPICION_SECONDS
        self._release_tasks(fetch)

    def fail_fetch(self, fetch: Fetch, now: float) -> None:
        self.hedge_fetch(fetch, now)
        self._holders[fetch.holder].retry_time = now + _RETRY_SECONDS
        self.discard_fetch(fetch)

    def discard_fetch(self, fetch: Fetch) -> None:
        """Forget a fetch that has ended, without blaming its holder."""
        self._release_tasks(fetch)
        holder = self._holders[fetch.holder]
        holder.fetch_count -= 1
        for task in fetch.tasks:
            task.fetches.remove(fetch)
            if not task.is_sealed:
                # At the back, so that an extent which this holder lacks cannot block the others.
                holder.queue.append(task)

    def _release_tasks(self, fetch: Fetch) -> None:
        if fetch.is_hedged:
            return
        fetch.is_hedged = True
        for task in reversed(fetch.tasks):
            if task.is_pending:
                self._enqueue_task(task)

    def _rank_holders(self, now: float, is_tail: bool) -> list[tuple[int, float, int, int]]:
        """Return (tier, load, negated backlog, node) of the usable holders, best first."""
        ranks = []
        for node, holder in self._holders.items():
            task = holder.peek_task(node)
            is_suspect = now < holder.suspect_until
            if task is None or now < holder.retry_time or (is_suspect and holder.fetch_count):
                continue
            load: float = holder.fetch_count
            if holder.reported_load:
                load += holder.estimate_load(now)
            if is_tail and node in self._busy_owners:
                load += _BUSY_OWNER_LOAD * (task.piece.stored_bytes > _SMALL_PIECE_BYTES)
            is_standby = now > holder.relief_until and holder.is_standby_for(task, node)
            tier = 4 * is_suspect + 2 * bool(task.fetches) + is_standby
            ranks.append((tier, load, -holder.backlog_bytes, node))
        ranks.sort()
        return ranks

    def _choose_task(self, node: int, now: float) -> Task:
        """Prefer the task whose other holders are the most loaded, which relieves them."""
        holder = self._holders[node]
        if not (self._has_contention and holder.queue):
            return (holder.queue or holder.duplicates).popleft()

        def get_alternative_load(task: Task) -> float:
            if holder.is_standby_for(task, node):
                return -1
            others = (self._holders[other] for other in task.piece.holders if other != node)
            return min((other.estimate_load(now) for other in others), default=math.inf)

        tasks = islice(holder.queue, _LOOKAHEAD_TASK_COUNT)
        pending = (task for task in tasks if not task.fetches and not task.is_sealed)
        task = max(pending, key=get_alternative_load)
        holder.queue.remove(task)
        return task

    def _enqueue_task(self, task: Task) -> None:
        self._add_backlog(task, 1)
        for node in task.piece.holders:
            holder = self._holders[node]
            if holder.is_standby_for(task, node):
                holder.queue.append(task)
            else:
                holder.queue.appendleft(task)

    def _add_backlog(self, task: Task, sign: int) -> None:
        self._pending_bytes += sign * task.piece.stored_bytes
        for node in task.piece.holders:
            self._holders[node].backlog_bytes += sign * task.piece.stored_bytes

    def _split_task(self, task: Task, divisor: int) -> None:
        """Keep 1/divisor of the rows in `task`, and queue the rest."""
        row_count = get_piece_row_count(task.piece)
        head_count = max(1, row_count // divisor)
        if head_count == row_count:
            return
        self._add_backlog(task, -1)
        tail = slice_piece(task.piece, head_count, row_count)
        task.successor = Task(task.start + head_count, tail, task.successor)
        task.successor.has_failed_verification = task.has_failed_verification
        task.piece = slice_piece(task.piece, 0, head_count)
        self._add_backlog(task, 1)
        self._enqueue_task(task.successor)


def _are_worth_requests(copies: Sequence[Task]) -> bool:
    """Short runs of second copies would make small chunks, and cut the owner's chunks too."""
    stored_bytes = sum(task.piece.stored_bytes for task in copies)
    run_count = 1 + sum(task.successor is not other for task, other in pairwise(copies))
    return stored_bytes >= max(_MIN_OPTIONAL_HOLDER_BYTES, run_count * _MIN_OPTIONAL_RUN_BYTES)


def _can_take(task: Task, node: int) -> bool:
    return (
        task.is_pending
        and node in task.piece.holders
        and all(fetch.holder != node for fetch in task.fetches)
    )


def _coalesce_tasks(first: Task, node: int, chunk_bytes: int, max_piece_bytes: int) -> list[Task]:
    tasks = [first]
    stored_bytes, logical_bytes = first.piece.stored_bytes, first.piece.logical_bytes
    while len(tasks) < MAX_CHUNK_RANGE_COUNT and (task := tasks[-1].successor):
        if max(first.piece.stored_bytes, task.piece.stored_bytes) > max_piece_bytes:
            break
        stored_bytes += task.piece.stored_bytes
        logical_bytes += task.piece.logical_bytes
        # The margin below the sender's limit covers the error of the estimates.
        is_full = stored_bytes > chunk_bytes or logical_bytes > MAX_CHUNK_LOGICAL_BYTES // 6
        if is_full or not _can_take(task, node) or (task.fetches and not first.fetches):
            break
        tasks.append(task)
    return tasks
