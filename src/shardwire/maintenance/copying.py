"""Copies objects between the nodes of a cluster. The new holder pulls, compressed and verified."""

from collections.abc import Callable, Collection, Iterator
from concurrent.futures import Future
from contextlib import contextmanager, nullcontext
from functools import partial

from shardwire.concurrency import fibers
from shardwire.context import WorkerContext
from shardwire.errors import CorruptDataError, DataUnavailableError
from shardwire.maintenance.jobs import Lease
from shardwire.maintenance.messages import (
    RESTORE_INTENT,
    Copy,
    CopyRequest,
    ObjectIds,
)
from shardwire.manifest.storage import fetch_blocks
from shardwire.rpc.data_client import CallHandle
from shardwire.rpc.endpoint import Access, Endpoint
from shardwire.scan.chunks import COALESCED_BYTES, ObjectRequest
from shardwire.scan.holders import try_holders
from shardwire.scan.receiving import FETCH_TIMEOUT_SECONDS, Landing, fetch_chunks, probe_link
from shardwire.scan.stream_scheduler import FetchJob, Step, StreamScheduler, get_stream_scheduler
from shardwire.store.sharing import Sharing

# The result omits the objects that share no block.
DESCRIBE_SHARING = Endpoint(
    "maintenance.describe_sharing", ObjectIds, dict[str, Sharing], Access.NODE
)


class _ActiveCopies:
    """Serializes the copies of objects that share blocks, so that the later one finds them."""

    def __init__(self) -> None:
        self._condition = fibers.Condition()
        self._object_ids: set[str] = set()

    @contextmanager
    def lock_object(self, object_id: str, related_ids: Collection[str]) -> Iterator[None]:
        with self._condition:
            self._condition.wait_for(lambda: self._object_ids.isdisjoint((object_id, *related_ids)))
            self._object_ids.add(object_id)
        try:
            yield
        finally:
            with self._condition:
                self._object_ids.remove(object_id)
                self._condition.notify_all()


_active_copies = _ActiveCopies()


class Copier:
    def __init__(self, context: WorkerContext) -> None:
        self._context = context
        self._stream_scheduler = get_stream_scheduler(context)

    def copy_objects(self, request: CopyRequest, lease: Lease) -> dict[str, str]:
        """Store the objects here under the request's intent. Return the causes of failures."""
        store, intent_id = self._context.store, request.intent_id

        def keep_existing(copy: Copy) -> bool:
            # A version refers to a listed holder's copy, so the intent's end must not free it.
            if self._context.config.node in copy.sources:
                return store.contains(copy.object_id)
            return store.retag(copy.object_id, intent_id)

        copies = [copy for copy in request.copies if not keep_existing(copy)]
        failures = self.fetch_objects(iter(copies), intent_id, lease.is_expired)
        lease.require_valid()
        if not request.is_background:
            # A source that is no holder may have kept only the blocks that a pin needs.
            partial_ids = store.list_partial_ids() & {copy.object_id for copy in copies}
            return dict.fromkeys(partial_ids, "the remaining copy lacks blocks") | failures
        return failures

    def fetch_objects(
        self, copies: Iterator[Copy], intent_id: str, is_cancelled: Callable[[], bool] = bool
    ) -> dict[str, str]:
        """Return why no source supplied an object, by object ID. Any other error ends the job."""
        job = _CopyJob(self._context, self._stream_scheduler, copies, intent_id, is_cancelled)
        self._stream_scheduler.add_job(job)
        return job.outcome.result()


class _CopyJob(FetchJob):
    def __init__(
        self,
        context: WorkerContext,
        stream_scheduler: StreamScheduler,
        copies: Iterator[Copy],
        intent_id: str,
        is_cancelled: Callable[[], bool],
    ) -> None:
        super().__init__(stream_scheduler.get_link(context.config.cluster))
        self.outcome: Future[dict[str, str]] = Future()
        self._context = context
        self._stream_scheduler = stream_scheduler
        self._copies = copies
        self._intent_id = intent_id
        # The node must regain whatever it held, including what it held in the headroom.
        self._is_restoration = intent_id == RESTORE_INTENT
        self._is_cancelled = is_cancelled
        self._failures: dict[str, str] = {}
        self._error: Exception | None = None
        # Each silent source costs the job one timeout.
        self._unreachable: set[int] = set()

    def start_step(self, has_free_stream: bool) -> Step | None:
        may_start = has_free_stream and self._error is None and not self._is_cancelled()
        if may_start and (copy := next(self._copies, None)):
            self.stream_count += 1
            return partial(self._copy_object, copy)
        if not self.stream_count:
            self._stream_scheduler.remove_job(self)
            if self._error is None:
                self.outcome.set_result(self._failures)
            else:
                self.outcome.set_exception(self._error)
        return None

    def _copy_object(self, copy: Copy) -> None:
        context, unreachable = self._context, self._unreachable
        is_job = not self._is_restoration
        try:
            sources = [n for n in copy.sources if n != context.config.node and n not in unreachable]
            sources.sort(key=lambda node: not context.directory.is_alive(node))
            with context.restorer.claim_copy(copy.object_id) if is_job else nullcontext():
                try_holders(sources, unreachable, partial(self._fetch_from, copy))
        except DataUnavailableError as error:
            self._failures[copy.object_id] = str(error)
        except Exception as error:
            self._error = error
        if not is_job:
            context.restorer.finish_fetch(copy.object_id)
        with self._stream_scheduler.lock:
            self.stream_count -= 1

    def _fetch_from(self, copy: Copy, source: int) -> None:
        context, object_id, sharing = self._context, copy.object_id, None
        # Only its holders know whether an extent shares blocks with another version or array.
        if not copy.is_manifest:
            address, query = context.directory.get_address(source), ObjectIds([object_id])
            reply, _ = context.rpc.call(
                address, DESCRIBE_SHARING, query, timeout=FETCH_TIMEOUT_SECONDS
            )
            sharing = reply.get(object_id)
        if sharing is None:
            return self._fetch_whole(copy, source)
        put_shared = partial(
            context.store.put_shared,
            self._intent_id,
            object_id,
            sharing,
            partial(fetch_blocks, context, source, FETCH_TIMEOUT_SECONDS, object_id),
            uses_headroom=self._is_restoration,
            retag=not self._is_restoration,
        )
        with _active_copies.lock_object(object_id, sharing.shared_bytes):
            if not fibers.run_blocking(put_shared):
                self._fetch_whole(copy, source)

    def _fetch_whole(self, copy: Copy, source: int) -> None:
        # The wire codecs apply only to column blocks.
        try:
            self._store_object(copy, source, is_compressed=not copy.is_manifest)
        except CorruptDataError:
            if copy.is_manifest:
                raise
            # The retry bypasses the wire codecs, so that a defect in them costs only time.
            self._store_object(copy, source, is_compressed=False)

    def _store_object(self, copy: Copy, source: int, is_compressed: bool) -> None:
        context, object_id = self._context, copy.object_id
        address = context.directory.get_address(source)
        # Further objects follow, so each counts as large enough to flood the link.
        probe_link(context.rpc, address, self.link, 0 if copy.is_manifest else COALESCED_BYTES)
        plan, uses_headroom = self.link.plan, self._is_restoration
        with Landing(context.store, self._intent_id, uses_headroom=uses_headroom) as landing:
            [chunk] = fetch_chunks(
                context.rpc,
                address,
                ObjectRequest((object_id,), plan.build_options(is_compressed)),
                handle=CallHandle(plan.window_bytes),
                link=self.link,
                landing=landing,
                bulk=None if copy.is_manifest else context.bulk,
            )
            assert chunk.allocation is not None
            context.store.seal_extents(
                chunk.allocation,
                {object_id: b""},
                retag=not self._is_restoration,
                exclusions=chunk.header.content.exclusions,
            )
        context.traffic.record_received(context.config.cluster, chunk.sample.wire_bytes)
