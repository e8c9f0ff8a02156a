"""The connections that all of a client's commands share."""

import os
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from typing import Any, TypeVar

from msgspec.structs import replace

from shardwire.arrays import messages
from shardwire.arrays.messages import MutationRequest, Receipt
from shardwire.client.change_cache import ChangeCache
from shardwire.client.lease import ClientLease
from shardwire.client.receipt_timer import ReceiptTimer
from shardwire.cluster.members import Member
from shardwire.errors import DataUnavailableError, ErrorReason, OutcomeUnknownError, ShardwireError
from shardwire.limits import validate_name
from shardwire.model.column_spec import ColumnSpecs
from shardwire.model.metadata import NodeAddress, generate_id
from shardwire.query.messages import QUERY
from shardwire.rpc.control_client import ControlClient, DelegatedControlClient
from shardwire.rpc.credentials import Credentials
from shardwire.rpc.data_client import DataClient
from shardwire.rpc.delegation import is_delegated
from shardwire.rpc.endpoint import Endpoint

Mutation = TypeVar("Mutation", bound=MutationRequest)
_Clients = tuple[ControlClient | DelegatedControlClient, DataClient, ClientLease, ChangeCache]

# The caller waits this long for the release of an intent or a pin. The lease then retries it.
RELEASE_TIMEOUT_SECONDS = 3.0


class Session:
    def __init__(
        self,
        addresses: Sequence[NodeAddress],
        credentials: Credentials,
        timeout: float,
        parent: "Session | None" = None,
    ) -> None:
        """With `parent`, both have delegated tokens of one user, and use its connections."""
        self._parent = parent
        self.timeout = timeout
        self.is_delegated = is_delegated(credentials.get_token(credentials.cluster))
        # Those to which a delegated token is restricted. Each read names them.
        self.allowed_columns: ColumnSpecs | None = None
        self._addresses = addresses
        self._credentials = credentials
        self._clients_by_pid: dict[int, _Clients] = {}
        self._get_clients()

    @property
    def control(self) -> ControlClient | DelegatedControlClient:
        return self._get_clients()[0]

    @property
    def data(self) -> DataClient:
        return self._get_clients()[1]

    @property
    def lease(self) -> ClientLease:
        return self._get_clients()[2]

    @property
    def changes(self) -> ChangeCache:
        return self._get_clients()[3]

    def _get_clients(self) -> _Clients:
        """A forked process must not use the TLS connections that it shares with its parent."""
        pid = os.getpid()
        if pid not in self._clients_by_pid and self._parent is not None:
            token = self._credentials.get_token(self._credentials.cluster)
            assert token is not None and isinstance(self._parent.control, ControlClient)
            delegated = DelegatedControlClient(self._parent.control, token)
            data = self._parent.data.share_connections(token)
            self._clients_by_pid.setdefault(
                pid, (delegated, data, ClientLease(delegated), ChangeCache())
            )
        elif pid not in self._clients_by_pid:
            data = DataClient(self._credentials)
            # Both ports share suspects, so that a silent node costs a command only one timeout.
            control = ControlClient(
                self._addresses,
                self._credentials,
                self.timeout,
                discovers_members=True,
                suspects=data.suspects,
                sheddable_names=(QUERY.name, messages.OPEN_INTENT.name, messages.LIST_ARRAYS.name),
            )
            self._clients_by_pid.setdefault(
                pid, (control, data, ClientLease(control), ChangeCache())
            )
        return self._clients_by_pid[pid]

    def create_child(self, credentials: Credentials) -> "Session":
        return Session(self._addresses, credentials, self.timeout, self)

    def close(self) -> None:
        self.control.close()
        self.data.close()

    def hold_record(self, *arguments: Any) -> Callable[[], bool]:
        """Like ClientLease.hold_record, but a forked child is never told to release the record."""
        stop_renewal, pid = self.lease.hold_record(*arguments), os.getpid()
        return lambda: pid == os.getpid() and stop_renewal()

    def close_read(self, request: messages.ReadPinRequest) -> None:
        with suppress(ShardwireError):
            self.lease.release_record(messages.CLOSE_READ, request, RELEASE_TIMEOUT_SECONDS)

    def open_intent(self, array: str, is_chained: bool = False) -> str:
        validate_name("array", array)
        request = messages.OpenIntentRequest(array, is_chained)
        return self.control.call(messages.OPEN_INTENT, request).intent_id

    def run_mutation(
        self,
        array: str,
        endpoint: Endpoint[Mutation, Receipt],
        build_request: Callable[[str], Mutation],
    ) -> Receipt:
        """Commit the request that `build_request` returns for the ID of an open intent."""
        validate_name("array", array)
        start_time, changes, receipt = time.monotonic(), self.changes, None
        if intent_id := changes.take_intent():
            try:
                receipt = self.commit_intent(endpoint, build_request(intent_id), start_time)
            except DataUnavailableError as error:
                # A recovery, or a suspension of this process, can outlast the intent.
                if error.reason != ErrorReason.ABORTED_INTENT:
                    raise
        if receipt is None:
            intent_id = self.open_intent(array, changes.has_recent_change())
            receipt = self.commit_intent(endpoint, build_request(intent_id), start_time)
        changes.record_commit(array, receipt, start_time)
        return receipt

    def commit_intent(
        self,
        endpoint: Endpoint[Mutation, Receipt],
        request: Mutation,
        command_time: float | None = None,
    ) -> Receipt:
        """Send a mutation. Any error but OutcomeUnknownError means that it never takes effect."""
        timer = ReceiptTimer()
        request = replace(request, call_id=generate_id())
        stop_renewal = self.lease.hold_record(MutationRequest(request.array, request.intent_id))
        try:
            return self._resolve_mutation(endpoint, request, command_time)
        except ShardwireError as error:
            timer.check_error(request.array, error)
            raise
        finally:
            stop_renewal()

    def list_suspects(self, members: Iterable[Member]) -> set[int]:
        """Return the failed nodes, and those that were silent on either port."""
        suspects = self.data.suspects
        return {each.node for each in members if not each.is_alive or each.address in suspects}

    def abort_intent(self, intent: MutationRequest) -> Receipt | None:
        """Prevent the intent from committing, or return its receipt if it already has."""
        request = MutationRequest(intent.array, intent.intent_id)
        timeout = min(self.timeout, RELEASE_TIMEOUT_SECONDS)
        return self.lease.release_record(messages.ABORT_INTENT, request, timeout).receipt

    def _resolve_mutation(
        self, endpoint: Endpoint[Mutation, Receipt], request: Mutation, command_time: float | None
    ) -> Receipt:
        def add_suspects() -> Mutation:
            return replace(request, suspects=self.data.suspects.list_keys())

        try:
            return self.control.call(
                endpoint,
                add_suspects(),
                is_mutation=True,
                start_time=command_time,
                preferred_address=self.changes.get_commit_node(request.array),
                rebuild_request=add_suspects,
            )
        except OutcomeUnknownError as error:
            try:
                receipt = self.abort_intent(request)
            except ShardwireError:
                raise error from error.__cause__
            if receipt is None:
                raise DataUnavailableError(
                    f"array {request.array!r} was not changed: {error.__cause__ or error}",
                    reason=getattr(error.__cause__, "reason", None),
                ) from error.__cause__
            return receipt
