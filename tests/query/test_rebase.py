import pyarrow as pa
import pytest

from shardwire.expressions import compile_filter
from shardwire.model.metadata import Shard
from shardwire.query.rebase import rebase_shards

ROW_FILTER = compile_filter("x = 5", pa.schema({"x": pa.int64()}))
RANGES = {"matching": (0, 9), "updated": (0, 9), "other": (4, 6), "late": (10, 19), "early": (5, 5)}
SHARDS = {
    name: Shard(0, row_count=1, manifest_id=name, bounds=((0, *bounds),))
    for name, bounds in RANGES.items()
} | {"unbounded": Shard(0, row_count=1, manifest_id="unbounded")}


def list_shards(names):
    return tuple(SHARDS[name] for name in names.split())


@pytest.mark.parametrize(
    ("current", "expected"),
    [
        ("matching other late", "updated other late"),
        ("late matching", "late updated"),
        ("matching other early", None),
        ("matching other unbounded", None),
        ("late other", None),
        ("other", None),
    ],
)
def test_result_is_reused_only_if_the_matching_rows_are_unchanged(current, expected):
    scanned, mutated = list_shards("matching other"), list_shards("updated other")

    rebased = rebase_shards(scanned, mutated, list_shards(current), ROW_FILTER)

    assert rebased == (expected and list_shards(expected))
