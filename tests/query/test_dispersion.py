"""stddev, variance and count_if on a cluster, with the statistics module as the oracle."""

import math
import statistics

import numpy as np
import pyarrow as pa
import pytest

import shardwire

ORACLES = {
    "stddev": statistics.stdev,
    "stddev_samp": statistics.stdev,
    "stddev_pop": statistics.pstdev,
    "variance": statistics.variance,
    "var_pop": statistics.pvariance,
}


@pytest.fixture(scope="module")
def client():
    with shardwire.LocalPlatform({"lab": 3}, node_memory_bytes=128 << 20) as platform:
        yield platform.connect("lab")


def query_rows(client, sql):
    return list(zip(*(column.to_pylist() for column in client.query(sql)), strict=True))


@pytest.mark.parametrize(("mean", "spread"), [(0, 1), (1e15, 1), (-1e-90, 1e-100), (0.1, 0)])
def test_large_mean_costs_no_precision(client, mean, spread):
    rng = np.random.default_rng(0)
    keys, values = rng.integers(0, 4, 3000), rng.normal(mean, spread, 3000)
    is_null = rng.random(3000) < 0.1
    table = pa.table({"k": keys, "x": pa.array(values, mask=is_null)})
    client.write_shards("t", [table[:1], table[1:900], table[900:]], mode="replace")
    outputs = ", ".join(f"{name}(x)" for name in ORACLES)

    actual = query_rows(client, f"SELECT {outputs} FROM t")
    actual += query_rows(client, f"SELECT {outputs} FROM t GROUP BY k ORDER BY k")

    for row, is_member in zip(actual, [True, *(keys == key for key in range(4))], strict=True):
        members = values[is_member & ~is_null].tolist()
        expected = [compute(members) for compute in ORACLES.values()]
        assert row == pytest.approx(expected, rel=1e-13, abs=0)


def test_small_groups_nulls_and_infinities(client):
    columns = {"k": ["a", "b", "c", "c", "d", "d"], "x": [None, 1.0, 1.0, 3.0, 1.0, math.inf]}
    client.write("t", columns, mode="replace")
    outputs = "variance(x), stddev_pop(x), count_if(x > 2), count(DISTINCT x)"

    *finite, infinite = query_rows(client, f"SELECT {outputs} FROM t GROUP BY k ORDER BY k")

    assert finite == [(None, None, 0, 0), (None, 0.0, 0, 1), (2.0, 1.0, 1, 2)]
    assert math.isnan(infinite[0])
    assert query_rows(client, f"SELECT {outputs} FROM t WHERE k = 'c'") == [finite[2]]
    assert query_rows(client, f"SELECT {outputs} FROM t WHERE k = 'z'") == [finite[0]]
    assert query_rows(client, f"SELECT {outputs} FROM t WHERE k = 'z' GROUP BY k") == []


def test_count_if_counts_only_true(client):
    client.write("t", {"flag": [True, False, None, True], "x": [1, 2, 3, 4]}, mode="replace")

    sql = "SELECT count_if(flag), count(flag), count_if(NULL), count_if(true) FROM t"
    assert query_rows(client, sql) == [(2, 3, 0, 4)]
    assert query_rows(client, "SELECT countif(flag) FROM t WHERE x > 4") == [(0,)]
    with pytest.raises(shardwire.InvalidRequestError, match="not supported"):
        client.query("SELECT count_if(flag, flag) FROM t")
    for output in ("count_if(x)", "stddev(flag)"):
        with pytest.raises(shardwire.InvalidRequestError, match="type mismatch"):
            client.query(f"SELECT {output} FROM t")
