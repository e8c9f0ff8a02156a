"""Key uploads through a node that has lost the source. The `control` omits the trigger."""

import hashlib
import time

import numpy as np
import pytest

from tests.support.platforms import (
    capture_error,
    requires_etcd,
    requires_root,
    start_shaped_platform,
)

pytestmark = [
    requires_etcd,
    pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"]),
]


def connect_to_node(platform, index, **options):
    return platform.connect("lab", addresses=[platform.get_addresses("lab")[index]], **options)


def cut_from_source(platform, *indices):
    platform.network.cut(
        [platform.get_node("lab", index).host.index for index in indices],
        [node.host.index for node in platform.list_nodes("mother")],
    )


def write_ids(platform):
    mother = platform.connect("mother")
    mother.write("events", {"id": np.arange(100_000)})
    return mother


@requires_root
def test_keyed_pull_is_bounded_if_one_receiver_lacks_source(has_trigger):
    """T7, C1, P4.g: deadline, stall_timeout and the client's timeout bound a pull with keys."""
    with start_shaped_platform({"mother": 8, "lab": 3}) as platform:
        write_ids(platform)
        keys = {"id": [1, 5, 7]}
        status = platform.connect("lab").pull("mother", "events", keys=keys).wait(30)
        digest = status.request.subset.keys.digest
        first, second, third = sorted(
            range(3), key=lambda node: hashlib.sha256(f"{digest}{node}".encode()).digest()
        )
        cut_from_source(platform, first if has_trigger else third)
        lab = connect_to_node(platform, second, timeout=10)

        start_time = time.monotonic()
        options = {"name": "slice", "keys": keys, "stall_timeout": 10, "deadline": 10}
        error = capture_error(lambda: lab.pull("mother", "events", **options))
        seconds = time.monotonic() - start_time
        assert seconds < 12 and error is None, f"{error=} after {seconds=:.1f}"
