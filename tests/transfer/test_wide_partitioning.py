"""The memory that a partitioned pull of many columns needs."""

import numpy as np

import shardwire
from tests.support.cases import with_control

MIB = 1 << 20


@with_control
def test_partitioned_pull_of_wide_table_needs_few_copies(has_trigger):
    """The trigger has 1,000 partitions and the control 8. A result has at most 80 MiB."""
    generator, row_count = np.random.default_rng(0), 200_000
    columns = {f"c{i}": generator.integers(0, 1000, row_count, np.int32) for i in range(200)}
    with shardwire.LocalPlatform(
        {"mother": 1, "lab": 2}, node_memory_bytes=512 * MIB, core_count=2
    ) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("features", {"id": np.arange(row_count), **columns})
        assert mother.describe("features").stored_bytes < 50 * MIB
        transfer = lab.pull(
            "mother", "features", partition_by=["id"], partition_count=1000 if has_trigger else 8
        )
        assert transfer.wait(timeout=150, replicated=True).row_count == row_count
