"""Keyed pulls that start before a source node's cut from its peers is detected."""

from concurrent.futures import ThreadPoolExecutor

from tests.support.cases import with_control
from tests.support.platforms import (
    capture_error,
    requires_etcd,
    requires_root,
    start_shaped_platform,
)
from tests.transfer.pull_scenarios import write_ids


@requires_etcd
@requires_root
@with_control
def test_key_upload_skips_holder_without_peers(has_trigger):
    """XC5, P4.b, T2. The control isolates the same source node from the destination too."""
    with start_shaped_platform({"mother": 3, "lab": 3}) as platform, ThreadPoolExecutor(8) as pool:
        write_ids(platform)
        lab = platform.connect("lab")
        lab.pull("mother", "events", keys={"id": [0]}).wait(30)
        first, *peers = platform.list_nodes("mother")
        if has_trigger:
            platform.network.cut([first.host.index], [peer.host.index for peer in peers])
        else:
            first.isolate()

        def pull_keys(key):
            options = {"name": f"slice{key}", "keys": {"id": [key, 999]}, "stall_timeout": 15}
            return capture_error(lambda: lab.pull("mother", "events", **options).wait(60))

        assert [error for error in pool.map(pull_keys, range(10, 18)) if error] == []
