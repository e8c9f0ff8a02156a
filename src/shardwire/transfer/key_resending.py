"""Sends the destination's copy of a pull's keys to its source.

Until the pull has its own pin, only the client's retains the keys there, and a cut can outlast it.
"""

import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from msgspec import Struct

from shardwire.context import ControlContext, WorkerContext
from shardwire.errors import ShardwireError
from shardwire.maintenance.jobs import Lease, register_job, run_job
from shardwire.maintenance.messages import JobResponse
from shardwire.model.metadata import generate_id
from shardwire.model.subset import Digest, KeySet
from shardwire.rpc.endpoint import Access, Empty, Endpoint
from shardwire.scan.key_messages import RELEASE_KEYS, STAGE_KEYS, KeyRoute, StageKeysRequest
from shardwire.scan.key_upload import KEY_TIMEOUT_SECONDS, send_keys
from shardwire.scan.keys import fetch_keys, forward_keys
from shardwire.transfer.source_client import SourceClient


class ResendKeysRequest(Struct, frozen=True):
    digest: Digest
    route: KeyRoute


RESEND_KEYS = Endpoint("keys.resend", ResendKeysRequest, JobResponse[Empty], Access.NODE)


async def resend_keys(
    context: ControlContext,
    source: SourceClient,
    array: str,
    version_id: str,
    keys: KeySet,
    record_progress: Callable[[], None],
) -> None:
    staging = StageKeysRequest(
        array=array, version_id=version_id, upload_id=generate_id(), keys=keys, schema=None
    )
    request = ResendKeysRequest(keys.digest, await source.call_any_node(STAGE_KEYS, staging))
    try:
        nodes = dict.fromkeys(
            [context.config.node, *(m.node for m in context.membership.list_members())]
        )
        await run_job(context, nodes, RESEND_KEYS, request, None, record_progress)
    finally:
        with suppress(ShardwireError):
            await source.call_any_node(RELEASE_KEYS, staging)


def register_key_resending(context: WorkerContext) -> None:
    def send_content(request: ResendKeysRequest, lease: Lease) -> Empty:
        arguments = context.rpc, request.route, fetch_keys(context, request.digest)
        end_time = time.monotonic() + KEY_TIMEOUT_SECONDS
        forward_keys(lease.record_progress, partial(send_keys, *arguments, end_time=end_time))
        return Empty()

    register_job(context, RESEND_KEYS, send_content)
