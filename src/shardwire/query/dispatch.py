"""Keeps a statement's work off the event loop: parsing on a thread, and scans on the worker."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator

from shardwire.arrays import records
from shardwire.arrays.messages import LEASE_RENEWAL_SECONDS, LEASE_TTL_SECONDS
from shardwire.arrays.pins import acquire_pin, release_pin
from shardwire.context import ControlContext
from shardwire.errors import (
    ConflictError,
    DataUnavailableError,
    ShardwireError,
)
from shardwire.model import Version, generate_id
from shardwire.rpc.endpoint import Endpoint, Request, Response

# A statement that ends sooner relies on the grace period of retired versions, and needs no pin.
_PIN_DELAY_SECONDS = records.RETIREMENT_GRACE_SECONDS / 4
# The worker enforces the time limit. This margin lets its error arrive first.
_WORKER_MARGIN_SECONDS = 0.5
# Parsing this many characters takes about a millisecond.
_MAX_INLINE_PARSE_LENGTH = 400


async def run_parser(parse: Callable[[], Response], text_length: int) -> Response:
    return parse() if text_length <= _MAX_INLINE_PARSE_LENGTH else await asyncio.to_thread(parse)


async def scan_version(
    context: ControlContext,
    version: Version,
    endpoint: Endpoint[Request, Response],
    request: Request,
    timeout: float,
) -> Response:
    call = context.rpc.call_data(
        context.config.address, endpoint, request, timeout=timeout + _WORKER_MARGIN_SECONDS
    )
    try:
        return await context.worker.wait_for_call(call)
    except DataUnavailableError as error:
        # The rows may have been moved, or collected before the pin. The client retries this error.
        if (await records.load_array(context.catalog, version.array)).version != version:
            raise ConflictError(f"array {version.array!r} changed during a scan: {error}") from None
        raise


@contextlib.contextmanager
def pin_if_slow(context: ControlContext, version: Version, holder: str) -> Iterator[None]:
    is_finished = asyncio.Event()

    async def hold_pin() -> None:
        pin_id = f"query:{generate_id()}"
        while not is_finished.is_set():
            with contextlib.suppress(ShardwireError):
                await acquire_pin(
                    context.catalog,
                    pin_id,
                    version.array,
                    version_id=version.id,
                    ttl=LEASE_TTL_SECONDS,
                    holder=holder,
                )
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(is_finished.wait(), LEASE_RENEWAL_SECONDS)
        # A pin that cannot be released expires.
        with contextlib.suppress(ShardwireError):
            await release_pin(context.catalog, pin_id)

    loop = asyncio.get_running_loop()
    timer = loop.call_later(_PIN_DELAY_SECONDS, lambda: context.start_task(hold_pin()))
    try:
        yield
    finally:
        timer.cancel()
        is_finished.set()
