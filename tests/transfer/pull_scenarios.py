"""Shared steps of the cases with queued, capped and partly disconnected pulls."""

import time

import numpy as np

import shardwire
from tests.support.platforms import (
    generate_random_table,
)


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


def queue_pulls(platform, **options):
    """Return a pull at position 41, coordinated by node 0."""
    write_ids(platform).limit_destination("lab", max_transfers=0)
    lab = connect_to_node(platform, 0)
    for index in range(40):
        lab.pull("mother", "events", name=f"slice{index}")
    return lab.pull("mother", "events", **options)


def list_errors_of_capped_pulls(inject_fault):
    with shardwire.LocalPlatform({"mother": 2, "lab": 3}, catalog="etcd") as platform:
        mother, lab = platform.connect("mother"), connect_to_node(platform, 0)
        mother.write("events", generate_random_table(60))
        mother.limit_destination("lab", node_mbit=1)
        transfers = [
            lab.pull("mother", "events", name=f"slice{index}", stall_timeout=15)
            for index in range(10)
        ]
        time.sleep(4)
        inject_fault(platform)
        time.sleep(20)
        return [error for each in transfers if (error := each.get_status().error)]
