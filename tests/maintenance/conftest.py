import os
import time

import pyarrow as pa
import pytest

import shardwire
from shardwire.sample_data import generate_events


class Cluster:
    """The cluster "mother" of a platform that the test may damage."""

    def __init__(self, platform):
        self.platform = platform
        self.client = platform.connect("mother")

    def get_node(self, index):
        return self.platform.get_node("mother", index)

    def list_used_bytes(self):
        return [node.used_bytes + node.reserved_bytes for node in self.client.get_status().nodes]

    def get_under_replicated_bytes(self):
        return self.client.get_status().under_replicated_bytes

    def wait_until(self, condition, timeout=60):
        deadline = time.monotonic() + timeout
        while not condition():
            assert time.monotonic() < deadline, self.client.get_status()
            time.sleep(0.1)

    def wait_until_replicated(self):
        self.wait_until(lambda: self.get_under_replicated_bytes() == 0)

    def assert_array_equals(self, name, expected):
        assert self.client.read(name).read_all().equals(expected)

    def assert_no_leak_after_drop(self):
        """Drop every array, and wait until the operating system has all the memory back."""
        for name in self.client.list_arrays():
            self.client.drop(name)
        self.wait_until(lambda: not any(self.list_used_bytes()))
        segments = [
            f"{node.config.store_directory}/segment"
            for node in self.platform.list_nodes("mother")
            if node.is_running
        ]
        self.wait_until(lambda: not any(os.stat(path).st_blocks for path in segments))


@pytest.fixture
def cluster():
    with shardwire.LocalPlatform({"mother": 4, "lab": 1}) as platform:
        yield Cluster(platform)


@pytest.fixture(scope="session")
def events():
    return pa.table(generate_events(0, 0, 400_000))
