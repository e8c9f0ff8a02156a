"""The latency of appends beside updates that share scans."""

import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import collect_latencies


@pytest.fixture(scope="module")
def client():
    with shardwire.LocalPlatform({"lab": 2}, node_memory_bytes=1 << 30) as platform:
        yield platform.connect("lab")


@with_control
@pytest.mark.idle_cores
def test_appends_are_prompt_beside_costly_updates(client, has_trigger):
    """P3.a, L6, WL1: the control's array exceeds 4 MiB, so its updates share no scan."""
    name, row_count, generator = f"events_{has_trigger}", 30_000, random.Random(0)
    columns = {f"c{index}": np.zeros(row_count, np.int32) for index in range(2)}
    columns["text"] = [generator.randbytes(40).hex() for _ in range(row_count)]
    columns["padding"] = ["" if has_trigger else "x" * 80] * row_count
    client.write(name, table := pa.table(columns))

    def run_update(index):
        where = f"regexp_matches(text, '[a-f0-1].{{20}}{index}[0-9]{{4}}')"
        return client.update(name, {f"c{index % 2}": "1"}, where=where)

    with (
        collect_latencies(lambda: client.write(name, table[:1], mode="append")) as latencies,
        ThreadPoolExecutor(10) as pool,
    ):
        list(pool.map(run_update, range(10)))
    assert max(latencies) < 2
