"""A pipeline agrees with its model without faults, and the comparison finds each difference."""

from itertools import count

import pyarrow as pa
import pytest

import shardwire
from chaos.pipeline_model import find_difference
from chaos.pipeline_workload import Pipeline

TABLE = pa.table({"value": [0.0, float("nan"), None], "samples": [[1], [], None]})


def test_pipeline_without_faults_equals_its_model(tmp_path):
    with shardwire.LocalPlatform({"source": 2, "destination": 2}) as platform:
        pipeline, step_indices = Pipeline("events", 1, platform, tmp_path), count()

        pipeline.run_steps(2_000, lambda: next(step_indices) == 25)
        pipeline.check_arrays()

    assert pipeline.counts.keys() >= {"pull", "refresh", "upsert", "list_partitions"}


@pytest.mark.parametrize(
    ("actual", "expected_text"),
    [
        (TABLE.slice(1), "row count"),
        (TABLE.select(["samples", "value"]), "schema"),
        (TABLE.take([1, 0, 2]), "'value'"),
        (TABLE.set_column(0, "value", [[-0.0, float("nan"), None]]), "'value'"),
        (TABLE.set_column(1, "samples", [[[1], None, None]]), "'samples'"),
    ],
)
def test_each_difference_is_found(actual, expected_text):
    assert find_difference(TABLE, TABLE) is None
    assert expected_text in find_difference(actual, TABLE)
