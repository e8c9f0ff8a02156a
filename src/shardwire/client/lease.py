"""Background renewal of an intent or a pin."""

import threading
from collections.abc import Callable
from contextlib import suppress

from shardwire.arrays.messages import LEASE_RENEWAL_SECONDS
from shardwire.errors import ShardwireError


def start_renewal(
    renew: Callable[[], object], first_delay: float = LEASE_RENEWAL_SECONDS
) -> threading.Event:
    """Call `renew` periodically on a daemon thread, until the returned event is set."""
    stop_event = threading.Event()

    def renew_until_stopped() -> None:
        delay = first_delay
        while not stop_event.wait(delay):
            # The commit or the next fetch reports a lease that has expired.
            with suppress(ShardwireError):
                renew()
            delay = LEASE_RENEWAL_SECONDS

    threading.Thread(target=renew_until_stopped, name="shardwire-lease", daemon=True).start()
    return stop_event
