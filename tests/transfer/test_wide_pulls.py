"""Pulls whose arguments are near the size limit."""

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.monitored_platform import CLUSTER


@with_control
def test_pull_accepts_most_columns_of_a_wide_array(has_trigger):
    """FA4."""
    names = [f"campaign_2026.detector_array.station_{i:05}.calibrated_mean" for i in range(10_000)]
    columns = names[: 9500 if has_trigger else 8000]
    with shardwire.LocalPlatform({"mother": 1, CLUSTER: 1}) as platform:
        platform.connect("mother").write("wide", pa.table({name: [1.0] for name in names}))
        platform.connect(CLUSTER).pull("mother", "wide", columns=columns).wait(60)


def test_largest_pull_can_be_refreshed():
    names = [f"sensor_{index:05}_".ljust(67, "m") for index in range(10_000)]
    with shardwire.LocalPlatform({"mother": 1, CLUSTER: 1}) as platform:
        source, client = platform.connect("mother"), platform.connect(CLUSTER)
        table = pa.table({name: [1.0] for name in names})
        source.write("wide", table)
        client.pull("mother", "wide", columns=names).wait(60)
        source.write("wide", table, mode="append")
        client.refresh("wide").wait(60)
        client.write("wide", table, mode="append")
        assert client.read("wide", columns=names[:1]).read_all().num_rows == 3

        generator = np.random.default_rng(0)
        random_names = [bytes(generator.integers(48, 123, 67, np.uint8)).decode() for _ in names]
        with pytest.raises(shardwire.InvalidRequestError, match="plus compressed"):
            client.pull("mother", "wide", name="other", columns=random_names)
