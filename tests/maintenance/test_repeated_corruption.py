"""Corruption on a node that still has a corrupt object."""

import os
import time
from contextlib import suppress

import numpy as np

from tests.support.cases import with_control
from tests.support.deployments import run_command
from tests.support.platforms import generate_random_table, requires_etcd
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


def corrupt_all_pages(cluster, node):
    path = cluster.store_root / f"shardwire-{cluster.name}-{node}" / "segment"
    # SEEK_DATA raises OSError after the last allocated page.
    with open(path, "r+b") as file, suppress(OSError):
        descriptor, stop = file.fileno(), 0
        while True:
            start = os.lseek(descriptor, stop, os.SEEK_DATA)
            stop = os.lseek(descriptor, start, os.SEEK_HOLE)
            for offset in range(start + 20, stop, 4096):
                value = (os.pread(descriptor, 1, offset)[0] + 1) % 256
                os.pwrite(descriptor, bytes([value]), offset)


@with_control
def test_second_corruption_starts_another_scrub(create_cluster, has_trigger):
    """UO9 (O7, O11): a corrupt surplus copy of keys is never freed, and disables urgent scrubs."""
    cluster, expected = create_cluster(2), generate_random_table(48)
    with cluster.connect() as client:
        client.write("events", expected)
        for index in range(16 if has_trigger else 0):
            keys = {"x": np.arange(1000 + index)}
            client.pull("mother", "events", name=f"slice_{index}", keys=keys).wait(replicated=True)
        # Node 0 is no longer a holder of some key sets, but keeps them.
        for node in (2, 3):
            run_command("add-node", cluster.directory, cluster.get_host(node))
        cluster.start_nodes(2, 3)
        cluster.wait_until_healthy()
        client.write("events", expected, mode="replace")
        time.sleep(8)
        for _ in range(2):
            corrupt_all_pages(cluster, 0)
            assert_rows_equal(client, "events", expected)
            cluster.wait_until_healthy()
            time.sleep(3)
        cluster.wait_until_healthy()

        cluster.power_off_nodes(1)
        cluster.start_nodes(1)

        assert_rows_equal(client, "events", expected)
