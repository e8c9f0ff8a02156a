"""A source that compiles a pull's filter is not stalled."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import shardwire
from tests.polling import wait_until

LONG_FILTER = " OR ".join(f"x = {value}" for value in range(50))


def test_compilation_may_outlast_stall_timeout_but_not_the_deadline():
    options = {"node_memory_bytes": 64 << 20, "preload": ["tests.transfer.slow_compilation"]}
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, **options) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {"x": range(100)})
        # Accepted pulls stay queued, so only the acceptance has to meet stall_timeout.
        mother.limit_destination("lab", max_transfers=0)
        with ThreadPoolExecutor() as pool:
            submit_pull = partial(pool.submit, lab.pull, "mother", "events", stall_timeout=5)
            valid = submit_pull(name="valid", where=LONG_FILTER)
            invalid = submit_pull(name="invalid", where=f"{LONG_FILTER} OR missing = 1")
            late = submit_pull(name="late", where=LONG_FILTER, deadline=1)

        assert valid.result().get_status().state == "queued"
        with pytest.raises(shardwire.InvalidRequestError, match="missing"):
            invalid.result()
        with pytest.raises(shardwire.TransferFailedError, match="deadline"):
            late.result()
        valid.result().cancel()
        wait_until(lambda: not mother.list_outbound())
