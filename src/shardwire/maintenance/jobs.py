"""Long operations behind short calls: the caller repeats its request until the result is ready."""

import asyncio
import time
from collections.abc import Callable, Hashable, Iterable
from functools import cache
from typing import Generic, TypeVar

from shardwire.cluster.calls import PeerCaller
from shardwire.context import ControlContext, WorkerContext
from shardwire.errors import NodeUnreachableError, OverloadedError
from shardwire.maintenance.messages import JOB_POLL_SECONDS, JOB_POLL_TIMEOUT_SECONDS, JobResponse
from shardwire.rpc.endpoint import Endpoint
from shardwire.threads import create_bulk_pool

Request = TypeVar("Request", bound=Hashable)
Result = TypeVar("Result")

LEASE_SECONDS = 5.0
_MAX_RUNNING_JOB_COUNT = 16


class Lease:
    """Expires when the caller stops polling, which cancels the job."""

    def __init__(self) -> None:
        self.renew()

    def renew(self) -> None:
        self._deadline = time.monotonic() + LEASE_SECONDS

    def is_expired(self) -> bool:
        return time.monotonic() > self._deadline

    def require_valid(self) -> None:
        if self.is_expired():
            raise OverloadedError(f"the job was not polled for {LEASE_SECONDS} s; retry")


class JobTable(Generic[Request, Result]):
    """Runs one job for each distinct request. Jobs must be idempotent. Used on one event loop."""

    def __init__(
        self,
        run_job: Callable[[Request, Lease], Result],
        get_queue: Callable[[Request], Hashable] = type,
    ) -> None:
        """A job waits for a thread only behind the jobs with the same result of `get_queue`."""
        self._run_job = run_job
        self._get_queue = get_queue
        self._get_pool = cache(lambda queue: create_bulk_pool(_MAX_RUNNING_JOB_COUNT))
        self._jobs: dict[Request, tuple[asyncio.Future[Result], Lease]] = {}

    async def poll_job(self, request: Request) -> JobResponse[Result]:
        """Start or join the job, and wait for it for at most JOB_POLL_SECONDS."""
        for key in [key for key, (_, lease) in self._jobs.items() if lease.is_expired()]:
            self._jobs.pop(key)[0].cancel()
        if request not in self._jobs:
            lease, pool = Lease(), self._get_pool(self._get_queue(request))
            self._jobs[request] = (
                asyncio.wrap_future(pool.submit(self._run_job, request, lease)),
                lease,
            )
        future, lease = self._jobs[request]
        lease.renew()
        await asyncio.wait([future], timeout=JOB_POLL_SECONDS)
        if not future.done() or future.cancelled():
            return JobResponse(None)
        self._jobs.pop(request, None)
        return JobResponse(future.result())


def register_job(
    context: WorkerContext,
    endpoint: Endpoint[Request, JobResponse[Result]],
    run_job: Callable[[Request, Lease], Result],
    get_queue: Callable[[Request], Hashable] = type,
) -> None:
    table = JobTable(run_job, get_queue)
    context.server.register_async(endpoint, lambda request, _: table.poll_job(request))


def run_nested_job(
    context: WorkerContext,
    node: int,
    endpoint: Endpoint[Request, JobResponse[Result]],
    request: Request,
    lease: Lease,
) -> Result:
    """Run a job on `node`, as a part of the job that has `lease`."""
    while True:
        lease.require_valid()
        address = context.directory.get_address(node)
        response, _ = context.rpc.call(address, endpoint, request, timeout=JOB_POLL_TIMEOUT_SECONDS)
        if response.result is not None:
            return response.result


@cache
def get_peer_caller(context: ControlContext) -> PeerCaller:
    return PeerCaller(context.rpc, context.membership)


async def run_job(
    context: ControlContext,
    nodes: Iterable[int],
    endpoint: Endpoint[Request, JobResponse[Result]],
    request: Request,
) -> Result:
    """Run a job on the first of `nodes` that stays reachable. Live nodes go first."""
    membership, last_error = context.membership, NodeUnreachableError("no node is available")
    for node in sorted(nodes, key=lambda node: not membership.is_alive(node)):
        try:
            while True:
                response = await get_peer_caller(context).call_node(node, endpoint, request)
                if response.result is not None:
                    return response.result
        except NodeUnreachableError as error:
            last_error = error
    raise last_error
