import numpy as np
import pyarrow as pa

import shardwire
from tests.backup.test_faults import restart_empty
from tests.polling import wait_until
from tests.support.platforms import collect_samples


def test_collection_reserves_nothing_for_copies_that_a_restore_is_loading():
    """DO1: a collection pass lists a copy as missing until it is sealed."""

    def get_committed_bytes():
        node = client.get_status().nodes[1]
        return node.used_bytes + node.reserved_bytes

    table = pa.table({"x": np.random.default_rng(0).integers(0, 1 << 63, 2 << 20)})
    preload = ["tests.backup.suspended_fetches", "tests.backup.slow_loads"]
    with shardwire.LocalPlatform({"lab": 2}, preload=preload) as platform:
        client = platform.connect("lab")
        client.write("events", table)
        client.create_backup("events")
        restart_empty(platform, "lab", [1])
        wait_until(lambda: client.get_status().nodes[1].reserved_bytes > 0.9 * table.nbytes)

        with collect_samples(get_committed_bytes) as samples:
            client.restore_backup("events", replace=True)

        assert max(samples) < 1.1 * table.nbytes
