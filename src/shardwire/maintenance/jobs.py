"""Long operations behind short calls: the caller repeats its request until the result is ready."""

import asyncio
import threading
from collections.abc import Callable, Hashable, Iterable
from functools import cache, partial
from typing import TypeVar
from weakref import WeakValueDictionary

from shardwire.cluster.calls import get_peer_caller
from shardwire.cluster.fan_out import FanOut
from shardwire.cluster.jobs import JobTable
from shardwire.concurrency.threads import create_bulk_pool
from shardwire.context import ControlContext, WorkerContext
from shardwire.errors import ConflictError, NodeUnreachableError
from shardwire.maintenance.messages import JOB_POLL_SECONDS, JOB_POLL_TIMEOUT_SECONDS, JobResponse
from shardwire.rpc.endpoint import Endpoint

Request = TypeVar("Request", bound=Hashable)
Result = TypeVar("Result")

LEASE_SECONDS = 5.0
_MAX_RUNNING_JOB_COUNT = 16


class Lease:
    """Expires when the caller stops polling, which cancels the job."""

    def __init__(self) -> None:
        event = threading.Event()
        self.expire, self.is_expired = event.set, event.is_set
        self.has_progress = False

    def record_progress(self) -> None:
        self.has_progress = True

    def require_valid(self) -> None:
        if self.is_expired():
            raise ConflictError(f"the job was not polled for {LEASE_SECONDS} s; retry")


def register_job(
    context: WorkerContext,
    endpoint: Endpoint[Request, JobResponse[Result]],
    run_job: Callable[[Request, Lease], Result],
    get_queue: Callable[[Request], Hashable] = type,
    check_available: Callable[[], None] = lambda: None,
) -> None:
    """Jobs must be idempotent. One waits for a thread only behind those with its `get_queue`.

    An error of `check_available` fails the poll, also that of a job whose thread is blocked.
    """
    table = JobTable[Result](JOB_POLL_SECONDS, LEASE_SECONDS)
    get_pool = cache(lambda queue: create_bulk_pool(_MAX_RUNNING_JOB_COUNT))

    leases = WeakValueDictionary[Request, Lease]()

    async def run_on_thread(request: Request) -> Result:
        lease, pool = Lease(), get_pool(get_queue(request))
        leases[request] = lease
        try:
            return await asyncio.wrap_future(pool.submit(run_job, request, lease))
        finally:
            lease.expire()

    async def poll_job(request: Request) -> JobResponse[Result]:
        check_available()
        result = await table.poll_job(request, partial(run_on_thread, request))
        if (lease := leases.get(request)) is None:
            return JobResponse(result)
        has_progress, lease.has_progress = lease.has_progress, False
        return JobResponse(result, has_progress)

    context.server.register_async(endpoint, lambda request, _: poll_job(request))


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
def get_fan_out(context: ControlContext) -> FanOut:
    return FanOut(get_peer_caller(context))


async def run_job(
    context: ControlContext,
    nodes: Iterable[int],
    endpoint: Endpoint[Request, JobResponse[Result]],
    request: Request,
    caller: FanOut | None = None,
    record_progress: Callable[[], None] = lambda: None,
) -> Result:
    """Run a job on the first of `nodes` that stays reachable. Suspects go last."""
    peers, last_error = get_peer_caller(context), NodeUnreachableError("no node is available")
    for node in sorted(nodes, key=lambda node: (peers.is_dead(node), peers.is_suspect(node))):
        try:
            while True:
                response = await (caller or peers).call_node(node, endpoint, request)
                if response.result is not None:
                    return response.result
                if response.has_progress:
                    record_progress()
        except NodeUnreachableError as error:
            last_error = error
    raise last_error
