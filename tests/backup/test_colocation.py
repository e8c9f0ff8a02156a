"""The colocation of restored arrays."""

import time

import numpy as np

import shardwire
from tests.support.cases import with_control


@with_control
def test_arrays_restored_after_member_change_are_colocated(has_trigger):
    """With the trigger, one of the two arrays is still in memory."""
    with shardwire.LocalPlatform({"mother": 3}) as platform:
        client = platform.connect("mother")
        layouts = {"left": {"partition_count": 8}, "right": {"colocate_with": "left"}}
        for seed, (name, layout) in enumerate(layouts.items()):
            keys = np.random.default_rng(seed).integers(0, 2**62, 200_000)
            client.write("source", {"c0": keys}, mode="replace")
            transfer = client.pull("mother", "source", name=name, partition_by=["c0"], **layout)
            transfer.wait(replicated=True)
            client.create_backup(name)
        platform.add_node("mother")
        for name in ("source", "left") if has_trigger else ("source", "left", "right"):
            client.drop(name)
        time.sleep(10)

        for name in layouts:
            client.restore_backup(name, replace=True)

        left_nodes, right_nodes = (
            [partition.nodes[0] for partition in client.list_partitions(name)] for name in layouts
        )
        assert left_nodes == right_nodes
