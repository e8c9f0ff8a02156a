"""After a conflict, a change scans only the shards that the other writer has changed."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import shardwire
from tests.polling import wait_until

IDS = np.arange(1000)
CHANGES = {
    "update": lambda client: client.update("events", {"x": "1"}),
    "upsert": lambda client: client.upsert(
        "events", {"id": np.arange(1002), "x": np.ones(1002, np.int64)}, on="id"
    ),
}


@pytest.mark.parametrize(("kind", "row_count"), [("update", 1001), ("upsert", 1002)])
def test_conflict_repeats_no_unchanged_shard(kind, row_count):
    preload = ["tests.query.suspended_upserts", "tests.query.logged_mutations"]
    with (
        shardwire.LocalPlatform({"lab": 1}, preload=preload) as platform,
        ThreadPoolExecutor(1) as executor,
    ):
        client = platform.connect("lab")
        client.write("source", {"id": IDS, "x": 0 * IDS})
        options = {"name": "events", "partition_by": ["id"], "partition_count": 4}
        client.pull("lab", "source", **options).wait(replicated=True)
        change = executor.submit(CHANGES[kind], client)
        wait_until((platform.directory / "scanned").exists, 60)
        client.write("events", {"id": [1000], "x": [0]}, mode="append")
        (platform.directory / "resume").touch()
        change.result()

        manifest_ids = (platform.directory / "mutations").read_text().split()
        assert len(manifest_ids) == len(set(manifest_ids)) > 4
        rows = client.read("events").read_all().sort_by("id").to_pydict()
        assert rows == {"id": list(range(row_count)), "x": [1] * row_count}
