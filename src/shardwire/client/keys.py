"""Encodes the `keys` argument and uploads it to the nodes that hold the array."""

import math
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext, suppress
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa

import shardwire.encoding  # noqa: F401 (before its submodules, or threads can deadlock)
from shardwire.client.arguments import RangeIndexOption
from shardwire.client.lease import start_renewal
from shardwire.client.range_labels import RangeLabeler
from shardwire.client.session import RELEASE_TIMEOUT_SECONDS, Session
from shardwire.client.sources import convert_labeled_data
from shardwire.client.subsets import KeyUploadError, PullLimits
from shardwire.encoding.jit import Bytes
from shardwire.errors import (
    DataUnavailableError,
    InvalidRequestError,
    OutcomeUnknownError,
    ShardwireError,
)
from shardwire.limits import MAX_KEY_COLUMN_COUNT, check_limit
from shardwire.model.metadata import generate_id
from shardwire.model.schema import serialize_schema, validate_schema
from shardwire.model.subset import OMITTED_INDEX_METADATA_KEY, KeySet
from shardwire.rpc.data_client import CallHandle
from shardwire.rpc.endpoint import Endpoint, Request
from shardwire.scan.key_format import build_plain_schema, check_key_limits, encode_keys
from shardwire.scan.key_messages import (
    RELEASE_KEYS,
    RETAIN_KEYS,
    STAGE_KEYS,
    KeyRoute,
    RetainKeysRequest,
    StageKeysRequest,
)
from shardwire.scan.key_upload import KEY_TIMEOUT_SECONDS, send_keys

_RETRY_SECONDS = 0.2
# A node that forwards the keys sends heartbeats for this long after its link has failed.
_MAX_DETECTION_SECONDS = 2 * KEY_TIMEOUT_SECONDS


class KeyUpload:
    _content: Bytes
    _schema: bytes | None

    def __init__(self, session: Session, keys: Any, range_index: RangeIndexOption = None) -> None:
        """`keys` is a table, or the KeySet of keys that the session's cluster retains."""
        self._session = session
        if isinstance(keys, KeySet):
            self.key_set, self._content, self._schema = keys, np.empty(0, np.uint8), None
            return
        try:
            batch = collect_keys(keys, range_index)
        except InvalidRequestError as error:
            raise InvalidRequestError(f"invalid argument keys: {error}") from None
        self.key_set, self._content = encode_keys(batch)
        self._schema = serialize_schema(batch.schema)

    @contextmanager
    def stage_keys(
        self, *, is_joining: bool = False, limits: PullLimits | None = None, **fields: Any
    ) -> Iterator[None]:
        """`fields` are those of a StageKeysRequest. A running transfer has its keys already.

        With `limits`, the session's cluster also retains the keys, for the pull's refreshes.
        """
        with (
            nullcontext() if is_joining else self._pin_keys(limits, **fields),
            self._retain_keys(fields["name"], limits) if limits else nullcontext(),
        ):
            yield

    @contextmanager
    def _retain_keys(self, name: str, limits: PullLimits) -> Iterator[None]:
        """Store the keys in the session's cluster, until a pull to `name` takes them over."""
        request = RetainKeysRequest(name, self.key_set.digest)
        renewal = start_renewal(partial(self._session.control.call, RETAIN_KEYS, request))
        try:
            self._retry_upload(
                partial(self._send_keys, RETAIN_KEYS, request), limits, "destination"
            )
            yield
        finally:
            renewal.set()

    @contextmanager
    def _pin_keys(self, limits: PullLimits | None, **fields: Any) -> Iterator[None]:
        control, may_release = self._session.control, True
        request = StageKeysRequest(
            upload_id=generate_id(), keys=self.key_set, schema=self._schema, **fields
        )

        def release_keys() -> None:
            with suppress(ShardwireError):
                control.call(RELEASE_KEYS, request, timeout=RELEASE_TIMEOUT_SECONDS)

        renewal = start_renewal(partial(control.call, STAGE_KEYS, request))
        try:
            self._retry_upload(partial(self._send_keys, STAGE_KEYS, request), limits, "source")
            yield
        except OutcomeUnknownError:
            # The pull may still wait for its own pin.
            may_release = False
            raise
        finally:
            renewal.set()
            if may_release:
                # A silent node must not delay the caller, so the release may outlast the call.
                release = threading.Thread(target=release_keys, name="shardwire-release")
                release.start()
                release.join(_RETRY_SECONDS)

    def _send_keys(
        self,
        endpoint: Endpoint[Request, KeyRoute],
        request: Request,
        end_time: float,
        handle: CallHandle,
    ) -> None:
        timeout = max(end_time - time.monotonic(), _RETRY_SECONDS)
        route = self._session.control.call(endpoint, request, timeout=timeout)
        send_keys(self._session.data, route, self._content, end_time=end_time, handle=handle)

    def _retry_upload(
        self, upload: Callable[[float, CallHandle], None], limits: PullLimits | None, target: str
    ) -> None:
        """`upload` gets the time after which it may not try further nodes."""
        stall_timeout, deadline_time = limits or (math.inf, math.inf)
        timeout, handle = min(stall_timeout, self._session.timeout), CallHandle()
        progress_time, is_first = time.monotonic(), True
        timer = threading.Timer(
            min(deadline_time - progress_time, threading.TIMEOUT_MAX), handle.abort
        )
        timer.daemon = True
        if deadline_time < math.inf:
            timer.start()
        try:
            while True:
                try:
                    return upload(min(progress_time + timeout, deadline_time), handle)
                except DataUnavailableError as error:
                    now = time.monotonic()
                    if is_first and handle.heartbeat_time > progress_time:
                        # The keys were on their way until then. A retry only repeats that work.
                        progress_time = max(progress_time, now - _MAX_DETECTION_SECONDS)
                    is_first = False
                    if now >= min(progress_time + stall_timeout, deadline_time):
                        message = f"the keys did not reach the {target}: {error}"
                        raise KeyUploadError(message) from error
                    if now >= progress_time + timeout:
                        raise
                    time.sleep(_RETRY_SECONDS)
        finally:
            timer.cancel()


def _cast_keys(keys: pa.Array, plain_type: pa.DataType) -> pa.Array:
    if pa.types.is_dictionary(keys.type):
        return keys.dictionary.cast(plain_type).take(keys.indices)
    return keys.cast(plain_type)


def collect_keys(keys: Any, range_index: RangeIndexOption) -> pa.RecordBatch:
    """Return the keys in a form that does not depend on how they were chunked."""
    source = convert_labeled_data(keys, labeler := RangeLabeler(range_index))
    check_limit("key column count", len(source.schema), MAX_KEY_COLUMN_COUNT)
    schema = build_plain_schema(source.schema)
    validate_schema(schema)
    batches, row_count, byte_count = [pa.RecordBatch.from_pylist([], schema)], 0, 0
    for batch in source.batches:
        check_key_limits(
            row_count := row_count + len(batch), len(schema), byte_count + batch.nbytes
        )
        batches.append(
            pa.record_batch(list(map(_cast_keys, batch.columns, schema.types)), schema=schema)
        )
        check_key_limits(row_count, len(schema), byte_count := byte_count + batches[-1].nbytes)
    batch = batches[0] if pa.null() in schema.types else pa.concat_batches(batches)
    if labeler.has_omitted_labels and range_index != "drop":
        return batch.replace_schema_metadata({OMITTED_INDEX_METADATA_KEY: b""})
    return batch
