from types import SimpleNamespace

import pytest

import shardwire
from tests.transfer.support import drop_all_and_assert_empty


@pytest.fixture(scope="module")
def private_platform():
    preload = ["tests.transfer.fault_points", "tests.transfer.catalog_faults"]
    with shardwire.LocalPlatform({"mother": 4, "lab": 3}, preload=preload) as platform:
        yield platform


@pytest.fixture
def clusters(private_platform):
    """Empty clusters. Afterwards their memory and pins must return to zero."""
    platform = private_platform
    with platform.connect("mother") as mother, platform.connect("lab") as lab:
        yield SimpleNamespace(mother=mother, lab=lab, get_node=platform.get_node, platform=platform)
        for node in platform.list_nodes("mother") + platform.list_nodes("lab"):
            node.start()
            node.resume()
        drop_all_and_assert_empty(mother, lab)
