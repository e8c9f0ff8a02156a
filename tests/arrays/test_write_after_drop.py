"""TE4: a write waits for the memory of a dropped array, however small its extents are."""

import numpy as np
import pyarrow as pa

import shardwire
from shardwire.client import staging


def test_write_of_many_small_extents_waits_for_freed_memory(monkeypatch):
    # This tests which of the two waits applies, not how quickly a busy node frees memory.
    monkeypatch.setattr(staging, "_MEMORY_WAIT_SECONDS", 30.0)
    generator = np.random.default_rng(0)
    table = pa.table({"x": generator.integers(0, 2, 16_000_000)})
    with shardwire.LocalPlatform({"lab": 1}, node_memory_bytes=32 << 20) as platform:
        client = platform.connect("lab")
        client.write("large", {"x": generator.integers(0, 1 << 63, 3_900_000)})
        client.drop("large")

        client.write("events", table)

        assert client.read("events").read_all() == table
