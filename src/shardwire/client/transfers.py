"""Client calls that start, follow and cancel transfers."""

import math
import time
from collections.abc import Mapping, Sequence, Set
from contextlib import suppress
from functools import partial
from typing import Any

import msgspec

from shardwire import errors
from shardwire.client.arguments import (
    RangeIndexOption,
    build_message,
    convert_argument,
    convert_columns,
)
from shardwire.client.pull_plan import PullPlan
from shardwire.client.session import Session
from shardwire.client.subsets import KeyUploadError, PullLimits, StageKeys, build_subset
from shardwire.model.metadata import generate_id
from shardwire.model.subset import Subset
from shardwire.rpc.endpoint import Empty
from shardwire.transfer import messages
from shardwire.transfer.messages import OutboundPin, SliceSpec, TransferStatus

_POLL_SECONDS = 0.7
_RETRY_SECONDS = 0.1
# The longest delay between a stall timeout and its report.
_STALL_REPORT_SECONDS = 2.0
_FAILURE_TYPES: dict[str | None, type[errors.TransferFailedError]] = {
    errors.InsufficientMemoryError.__name__: errors.TransferMemoryError,
    errors.ArrayExistsError.__name__: errors.TransferNameError,
    errors.VersionMismatchError.__name__: errors.TransferVersionError,
}


class Transfer:
    """A handle to a transfer, which runs on the cluster whether or not this client lives."""

    def __init__(self, session: Session, status: TransferStatus) -> None:
        self.id = status.id
        #: The status that this handle saw last.
        self.last_status = status
        self._session = session

    def __repr__(self) -> str:
        return f"Transfer(id={self.id!r}, state={self.last_status.state!r})"

    def get_status(self) -> TransferStatus:
        request = messages.StatusRequest(self.id)
        return self._record_status(self._session.control.call(messages.GET_TRANSFER, request))

    def cancel(self) -> TransferStatus:
        """Cancel the transfer and return its final status. One that has ended is unchanged."""
        self.last_status = status = self._session.control.call(
            messages.CANCEL_TRANSFER, messages.TransferReference(self.id), is_mutation=True
        )
        return status

    def wait(self, timeout: float | None = None, *, replicated: bool = False) -> TransferStatus:
        """Return the status once the array is visible or, with replicated=True, has all copies.

        Raises:
            TransferFailedError: The transfer failed or was cancelled.
            DataUnavailableError: With replicated=True, replication has stalled. It is retried.
            WaitTimeoutError: `timeout` seconds passed. The transfer continues.
            OutcomeUnknownError: The cluster did not answer within the client's timeout.
            AccessLostError: The client may no longer see the transfer, which may continue.
        """
        timeout = convert_argument("timeout", timeout, float | None)
        milestone: messages.Milestone = "replicated" if replicated else "finished"
        contact_time = time.monotonic()
        end_time = contact_time + (math.inf if timeout is None else timeout)
        while True:
            remaining = max(0.0, end_time - time.monotonic())
            # The node shortens the wait unless it has many polls.
            wait_seconds = min(remaining, max(_POLL_SECONDS, self._session.timeout / 4))
            request = messages.StatusRequest(self.id, milestone, wait_seconds)
            try:
                status = self._session.control.call(
                    messages.GET_TRANSFER,
                    request,
                    timeout=min(remaining + _POLL_SECONDS, self._session.timeout),
                )
            except errors.DataUnavailableError as error:
                if time.monotonic() - contact_time >= self._session.timeout:
                    raise errors.OutcomeUnknownError(
                        f"the outcome of transfer {self.id!r} is unknown: {error}"
                    ) from error
                time.sleep(_RETRY_SECONDS)
            except errors.PermissionDeniedError as error:
                raise _build_access_error(self.id, error) from error
            else:
                contact_time = time.monotonic()
                if self._record_status(status).has_reached(milestone):
                    return _require_success(status, replicated)
            if time.monotonic() >= end_time:
                raise errors.WaitTimeoutError(
                    f"transfer {self.id!r} was last seen {self.last_status.state} "
                    f"after {timeout=} s; it continues"
                )

    def _record_status(self, status: TransferStatus) -> TransferStatus:
        last = self.last_status
        is_older = status.attempt == last.attempt and status.elapsed_seconds < last.elapsed_seconds
        if status.is_stale and is_older:
            # This handle has heard from the coordinator since its last checkpoint.
            names = set(messages.TransferStatistics.__struct_fields__) - {"stall_cause"}
            status = msgspec.structs.replace(status, **{n: getattr(last, n) for n in names})
        elif status.is_stale and status.attempt == last.attempt and last.queue_position:
            # A queued pull's elapsed_seconds is an estimate, so its position may still be older.
            position = min(status.queue_position, last.queue_position)
            status = msgspec.structs.replace(status, queue_position=position)
        self.last_status = status
        return status


class TransferCommands:
    _session: Session

    def pull(
        self,
        source_cluster: str,
        source_array: str,
        *,
        name: str | None = None,
        columns: Sequence[str] | Mapping[str, str] | None = None,
        where: str | None = None,
        rows: range | None = None,
        keys: Any = None,
        range_index: RangeIndexOption = None,
        sample: float | None = None,
        seed: int = 0,
        limit: int | None = None,
        version: str | None = None,
        partition_by: Sequence[str] | None = None,
        partition_count: int | None = None,
        colocate_with: str | None = None,
        sort_by: Sequence[str | tuple[str, str]] | None = None,
        partition: str | Sequence[float] = "bytes",
        replicas: int | None = None,
        replace: bool = False,
        if_version: str | None = None,
        transfer_id: str | None = None,
        stall_timeout: float = 60,
        deadline: float | None = None,
    ) -> Transfer:
        """Start copying a slice of the source's array, and return once its snapshot is pinned.

        Repeating the call with the same transfer_id joins the transfer, or retries a failed one
        on its original snapshot. Weights in `partition` divide the rows. `read` describes the
        arguments that select the version, columns and rows. With `replace`, `if_version` names the
        only version that the result may replace.

        Rows with equal values in the output columns `partition_by` are in one partition. With
        `colocate_with`, the partitions have the count and the nodes of that array's. `sort_by`
        lists columns, or pairs with "ascending" or "descending". It orders each partition, or the
        whole array.
        """
        subset, stage_keys = build_subset(
            self._session, rows, keys, sample, seed, limit, range_index
        )
        spec = _build_spec(
            source_cluster,
            source_array,
            name,
            columns,
            where,
            subset,
            partition,
            replicas,
            replace,
            version,
        )
        spec = _add_order(spec, partition_by, partition_count, colocate_with, sort_by)
        request = _build_request(spec, transfer_id, stall_timeout, deadline, if_version)
        return self._start_pull(request, stage_keys)

    def refresh(
        self,
        name: str,
        *,
        where: str | None = None,
        transfer_id: str | None = None,
        stall_timeout: float = 60,
        deadline: float | None = None,
    ) -> Transfer:
        """Repeat the array's pull on the source. Only changed rows move.

        It takes the current version, unless the pull had a `version`.
        The result equals that of the same pull with replace=True. An array with local changes is
        refused, and a change during the refresh fails it.
        A `where` replaces the filter, also for later refreshes.
        """
        query = build_message(
            messages.StoredPullRequest,
            name=name,
            transfer_id=transfer_id,
            where=where,
        )
        base = self._session.control.call(messages.GET_PULL, query).spec
        where = base.where if query.where is None else query.where
        spec = msgspec.structs.replace(base, name=query.name, where=where, replace=True)
        _, stage_keys = build_subset(self._session, None, spec.subset.keys, None, 0, None)
        request = _build_request(spec, transfer_id, stall_timeout, deadline)
        return self._start_pull(msgspec.structs.replace(request, refreshed_spec=base), stage_keys)

    def _start_pull(self, request: messages.PullRequest, stage_keys: StageKeys) -> Transfer:
        spec, start_time = request.spec, time.monotonic()
        if spec.subset.keys is None:
            return self._submit_pull(request)
        earlier = None
        with suppress(errors.InvalidRequestError):
            earlier = self.get_transfer(request.transfer_id).last_status
        starts_attempt = earlier is None or (
            earlier.state == "failed"
            and (earlier.request == spec or earlier.request.where == messages.OMITTED_FILTER)
        )
        limits = PullLimits(
            max(request.stall_timeout, _STALL_REPORT_SECONDS),
            start_time + max(request.deadline or math.inf, _STALL_REPORT_SECONDS),
        )
        stage = partial(
            stage_keys,
            limits=limits if starts_attempt else None,
            source_cluster=spec.source_cluster,
            array=spec.source_array,
            name=spec.name,
        )

        def submit_pull(upload_error: str | None = None) -> Transfer:
            seconds = time.monotonic() - start_time
            return self._submit_pull(
                msgspec.structs.replace(request, upload_seconds=seconds, upload_error=upload_error)
            )

        # A retry's snapshot can outlive its array. Staging needs a version that is retained whole.
        earlier_version = earlier.source_version if earlier else None
        version_ids = dict.fromkeys([earlier_version or spec.version, spec.version])
        try:
            for version_id in version_ids if starts_attempt else ():
                try:
                    with stage(version_id=version_id):
                        return submit_pull()
                except errors.ArrayNotFoundError:
                    # Another pull of the same slice may still retain the snapshot and the keys.
                    if earlier is None:
                        raise
            # Joining a transfer needs no upload of its keys, and so works without the source.
            with stage(is_joining=True):
                return submit_pull()
        except KeyUploadError as error:
            cause = f"no progress for stall_timeout={request.stall_timeout} s"
            if time.monotonic() >= limits.deadline_time:
                cause = f"deadline={request.deadline} s passed"
            return submit_pull(f"{cause}: {error}"[: messages.MAX_UPLOAD_ERROR_LENGTH])

    def _submit_pull(self, request: messages.PullRequest) -> Transfer:
        timeout = self._session.timeout
        if request.stall_timeout <= timeout:
            # An unreachable source then gives the transfer's error, not an unknown outcome.
            timeout = max(timeout, request.stall_timeout + _STALL_REPORT_SECONDS)
        end_time = time.monotonic() + timeout
        while (remaining := end_time - time.monotonic()) > 0:
            try:
                status = self._session.control.call(
                    messages.PULL, request, timeout=remaining, is_mutation=True
                )
            except errors.DataUnavailableError:
                if not request.has_joined:
                    raise
                time.sleep(_RETRY_SECONDS)
                continue
            except errors.OutcomeUnknownError:
                break
            except errors.PermissionDeniedError as error:
                if request.has_joined and not self._has_failed(request.transfer_id):
                    raise _build_access_error(request.transfer_id, error) from error
                raise
            if status.has_reached("accepted"):
                is_pinned = status.source_version is not None and "accept" in status.phase_seconds
                if status.state == "failed" and not is_pinned:
                    _require_success(status)
                return Transfer(self._session, status)
            request = msgspec.structs.replace(request, has_joined=True)
        raise errors.OutcomeUnknownError(
            "the pull may or may not have been accepted; "
            f"repeat it with transfer_id={request.transfer_id!r}"
        )

    def _has_failed(self, transfer_id: str) -> bool:
        """Return False if that is unknown. A pull that its source refuses leaves no record."""
        try:
            return self.get_transfer(transfer_id).last_status.state == "failed"
        except errors.ShardwireError as error:
            return isinstance(error, errors.InvalidRequestError)

    def plan_pull(
        self,
        source_cluster: str,
        source_array: str,
        *,
        name: str | None = None,
        columns: Sequence[str] | Mapping[str, str] | None = None,
        where: str | None = None,
        rows: range | None = None,
        keys: Any = None,
        range_index: RangeIndexOption = None,
        sample: float | None = None,
        seed: int = 0,
        limit: int | None = None,
        version: str | None = None,
        partition_by: Sequence[str] | None = None,
        partition_count: int | None = None,
        colocate_with: str | None = None,
        sort_by: Sequence[str | tuple[str, str]] | None = None,
        partition: str | Sequence[float] = "bytes",
        replicas: int | None = None,
    ) -> PullPlan:
        """Return the size and schedule of a pull, and whether it fits, without moving rows."""
        subset, stage_keys = build_subset(
            self._session, rows, keys, sample, seed, limit, range_index
        )
        spec = _build_spec(
            source_cluster,
            source_array,
            name,
            columns,
            where,
            subset,
            partition,
            replicas,
            False,
            version,
        )
        spec = _add_order(spec, partition_by, partition_count, colocate_with, sort_by)
        with stage_keys(
            source_cluster=spec.source_cluster,
            array=spec.source_array,
            name=spec.name,
            version_id=spec.version,
        ):
            plan = self._session.control.call(messages.PLAN_PULL, spec)
        return PullPlan(**msgspec.structs.asdict(plan))

    def get_transfer(self, transfer_id: str) -> Transfer:
        request = build_message(messages.StatusRequest, transfer_id=transfer_id)
        return Transfer(self._session, self._session.control.call(messages.GET_TRANSFER, request))

    def list_transfers(self) -> list[Transfer]:
        """Return the caller's transfers among the cluster's latest 1,000, oldest first."""
        response = self._session.control.call(messages.LIST_TRANSFERS, Empty())
        return [Transfer(self._session, status) for status in response.transfers]

    def list_outbound(self) -> list[OutboundPin]:
        """Return this cluster's pins: outbound transfers, and long reads. Needs admin."""
        return list(self._session.control.call(messages.LIST_OUTBOUND, Empty()).pins)

    def cancel_outbound(self, pin_id: str, *, force: bool = False) -> None:
        """Release a pin, which fails its transfer. Needs admin.

        From its transfer's commit until replication ends, a pin is released only with `force`.
        """
        request = build_message(messages.PinReference, pin_id=pin_id, force=force)
        self._session.control.call(messages.CANCEL_OUTBOUND, request, is_mutation=True)

    def limit_destination(
        self, cluster: str, *, node_mbit: float | None = None, max_transfers: int | None = None
    ) -> None:
        """Cap the rate at which each node sends to `cluster`, and its running transfers.

        Further pulls wait in a queue, with their snapshots pinned.
        """
        request = build_message(
            messages.DestinationLimits,
            cluster=cluster,
            node_mbit=node_mbit,
            max_transfers=max_transfers,
        )
        self._session.control.call(messages.LIMIT_DESTINATION, request, is_mutation=True)


def _build_access_error(transfer_id: str, denial: Exception) -> errors.AccessLostError:
    return errors.AccessLostError(f"the outcome of transfer {transfer_id!r} is unknown: {denial}")


def _require_success(status: TransferStatus, replicated: bool = False) -> TransferStatus:
    if status.state == "cancelled":
        raise errors.TransferCancelledError(f"transfer {status.id!r} was {status.error}")
    if status.state == "failed":
        error_type = _FAILURE_TYPES.get(status.error_type, errors.TransferFailedError)
        raise error_type(f"transfer {status.id!r} failed: {status.error}")
    if replicated and not status.is_replicated:
        raise errors.DataUnavailableError(f"transfer {status.id!r} committed, but {status.error}")
    return status


def _build_request(
    spec: SliceSpec,
    transfer_id: str | None,
    stall_timeout: float,
    deadline: float | None,
    if_version: str | None = None,
) -> messages.PullRequest:
    return build_message(
        messages.PullRequest,
        transfer_id=generate_id() if transfer_id is None else transfer_id,
        spec=spec,
        stall_timeout=stall_timeout,
        deadline=deadline,
        call_id=generate_id(),
        if_version=if_version,
    )


def _build_spec(
    source_cluster: str,
    source_array: str,
    name: str | None,
    columns: Sequence[str] | Mapping[str, str] | None,
    where: str | None,
    subset: Subset,
    partition: str | Sequence[float],
    replicas: int | None,
    replace: bool,
    version: str | None,
) -> SliceSpec:
    if not isinstance(partition, str):
        try:
            partition = [float(weight) for weight in partition]
        except (TypeError, ValueError) as error:
            raise errors.InvalidRequestError(f"partition has an invalid weight: {error}") from error
    return build_message(
        SliceSpec,
        source_cluster=source_cluster,
        source_array=source_array,
        name=source_array if name is None else name,
        columns=convert_columns(columns),
        where=where,
        subset=subset,
        partition=partition,
        replicas=replicas,
        replace=replace,
        version=version,
    )


def convert_order(
    partition_by: object, sort_by: object
) -> tuple[tuple[str, ...] | None, messages.SortBy | None]:
    for name, value in (("partition_by", partition_by), ("sort_by", sort_by)):
        if isinstance(value, str | Set):
            raise errors.InvalidRequestError(f"{name} must be a list, not a {type(value).__name__}")
    if isinstance(sort_by, list | tuple):
        sort_by = [(key, "ascending") if isinstance(key, str) else key for key in sort_by]
    return (
        convert_argument("partition_by", partition_by, tuple[str, ...] | None),
        convert_argument("sort_by", sort_by, messages.SortBy | None),
    )


def _add_order(
    spec: SliceSpec,
    partition_by: object,
    partition_count: object,
    colocate_with: object,
    sort_by: object,
) -> SliceSpec:
    key_columns, sort_keys = convert_order(partition_by, sort_by)
    return msgspec.structs.replace(
        spec,
        partition_by=key_columns,
        partition_count=convert_argument("partition_count", partition_count, int | None),
        colocate_with=convert_argument("colocate_with", colocate_with, str | None),
        sort_by=sort_keys,
    )
