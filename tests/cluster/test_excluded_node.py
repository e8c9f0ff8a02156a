"""The data port of a node that has another cluster secret, and so stays out."""

import pytest

import shardwire
from tests.cluster.test_membership import list_dead_nodes
from tests.operations.test_other_secret import change_secret
from tests.polling import wait_until
from tests.transfer.support import build_noise


def test_commands_that_need_excluded_node_fail_as_unavailable():
    with shardwire.LocalPlatform({"lab": 3}) as platform:
        lab = platform.connect("lab", timeout=5)
        lab.write("single", build_noise(600_000), replicas=1)
        assert lab.describe("single").shards[2].start < 600_000
        change_secret(platform.list_nodes("lab")[2:])
        wait_until(lambda: list_dead_nodes(lab.get_status().nodes) == [2])

        for run_command in (
            lambda: lab.write("events", {"x": [1]}, replicas=3),
            lambda: lab.read("single").read_all(),
        ):
            with pytest.raises(shardwire.DataUnavailableError):
                run_command()
