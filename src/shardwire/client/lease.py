"""A client's lease: one periodic call that renews all its intents and pins."""

import threading
import time
from collections.abc import Callable
from contextlib import suppress

from shardwire.arrays.messages import (
    LEASE_RENEWAL_SECONDS,
    LEASE_TTL_SECONDS,
    RENEW_LEASE,
    MutationRequest,
    ReadPinRequest,
    RenewLeaseRequest,
)
from shardwire.cluster.members import Member
from shardwire.errors import OverloadedError, ShardwireError
from shardwire.model import generate_id
from shardwire.rpc.control_client import ControlClient

_RETRY_SECONDS = 0.5
# A silent host may have many nodes, and a renewal must pass them all before its records expire.
_MAX_SILENCE_SECONDS = 1.5
_Observer = Callable[[list[Member]], None]


class ClientLease:
    """Thread-safe. Its thread runs only while it holds something."""

    def __init__(self, control: ControlClient) -> None:
        self._control = control
        self._id = generate_id()
        self._records: dict[object, tuple[MutationRequest | ReadPinRequest, _Observer]] = {}
        self._lock = threading.Lock()
        self._has_thread = False
        # Whether the latest request listed a record, which the node holds until the next one.
        self._is_known = False

    def hold_record(
        self, record: MutationRequest | ReadPinRequest, observe_members: _Observer = lambda _: None
    ) -> Callable[[], bool]:
        """Return a function that ends the renewals, and returns True only the first time.

        That function takes no lock, so a finalizer may call it.
        """
        token = object()
        with self._lock:
            self._records[token] = record, observe_members
            if not self._has_thread:
                threading.Thread(target=self._run, name="shardwire-lease", daemon=True).start()
                self._has_thread = True
        return lambda: self._records.pop(token, None) is not None

    def renew(self, timeout: float = LEASE_RENEWAL_SECONDS) -> bool:
        """Call this before user code runs, which can block the thread by holding the GIL.

        The node then continues to renew the records while the connection stays open.
        After OverloadedError, the caller must release the record that it has just added.
        """
        held = self._records.copy().values()
        request = RenewLeaseRequest(
            self._id,
            list({record for record, _ in held if isinstance(record, MutationRequest)}),
            [record for record, _ in held if isinstance(record, ReadPinRequest)],
        )
        self._is_known = bool(held)
        try:
            members = self._control.call(
                RENEW_LEASE, request, timeout=timeout, max_inactivity_timeout=_MAX_SILENCE_SECONDS
            ).members
        except OverloadedError:
            raise
        except ShardwireError:
            # The commit or the next fetch reports a record that has expired.
            return False
        for _, observe_members in held:
            observe_members(members)
        return True

    def _run(self) -> None:
        is_renewed = True
        while True:
            time.sleep(LEASE_RENEWAL_SECONDS if is_renewed else _RETRY_SECONDS)
            if self._records or self._is_known:
                with suppress(OverloadedError):
                    # One long call tries each silent node only once.
                    is_renewed = self.renew(LEASE_TTL_SECONDS)
            with self._lock:
                if not self._records and not self._is_known:
                    self._has_thread = False
                    return


def start_renewal(renew: Callable[[], object]) -> threading.Event:
    """Call `renew` periodically on a daemon thread, until the returned event is set."""
    stop_event = threading.Event()

    def renew_until_stopped() -> None:
        while not stop_event.wait(LEASE_RENEWAL_SECONDS):
            with suppress(ShardwireError):
                renew()

    threading.Thread(target=renew_until_stopped, name="shardwire-lease", daemon=True).start()
    return stop_event
