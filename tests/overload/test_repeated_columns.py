"""Time and memory of expressions that name one column many times."""

import numpy as np
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.monitored_platform import CLUSTER, start_monitored_platform
from tests.support.platforms import capture_error, measure_seconds, requires_etcd


def generate_strings(row_count):
    generator = np.random.default_rng(0)
    return {"s": [generator.bytes(500).hex() for _ in range(row_count)]}


def build_concatenation(depth):
    return "({0} || {0})".format(build_concatenation(depth - 1)) if depth else "s"


@requires_etcd
@with_control
@pytest.mark.idle_cores
def test_query_time_is_linear_in_the_predicates_on_one_column(has_trigger):
    """FA1."""
    with start_monitored_platform(1) as (platform, monitor):
        client = platform.connect(CLUSTER)
        client.write("events", generate_strings(40_000))

        def measure_branch_seconds(count):
            branches = " ".join(f"WHEN s LIKE '{i:03x}%' THEN {i}" for i in range(count))
            sql = f"SELECT CASE {branches} END, count(*) FROM events GROUP BY 1"
            return min(measure_seconds(lambda: client.query(sql)) for _ in range(2)) / count

        expected_seconds = measure_branch_seconds(20)
        assert measure_branch_seconds(400 if has_trigger else 25) < 2.5 * expected_seconds
        monitor.assert_node_memory()


@requires_etcd
@with_control
@pytest.mark.parametrize("clause", ["where", "read", "group"])
def test_filters_and_group_keys_stay_within_node_memory(clause, has_trigger):
    """FA2."""
    where = f"length({build_concatenation(7 if has_trigger else 1)}) = 0"
    keys = ", ".join(f"s || '{index}'" for index in range(320 if has_trigger else 2))
    with start_monitored_platform(1) as (platform, monitor):
        client = platform.connect(CLUSTER, timeout=8)
        client.write("events", generate_strings(100_000))
        operations = {
            "where": lambda: client.query(f"SELECT count(*) FROM events WHERE {where}"),
            "read": lambda: client.read("events", where=where).read_all(),
            "group": lambda: client.query(f"SELECT count(*) FROM events GROUP BY {keys}"),
        }
        capture_error(operations[clause])
        monitor.assert_node_memory()


def test_filter_that_is_evaluated_in_slices_selects_the_matching_rows():
    values = [
        None if index % 11 == 0 else str(index).ljust(1000 + index % 7, "x")
        for index in range(5000)
    ]
    where = f"id >= 100 AND id % 3 = 1 AND length({build_concatenation(7)}) = {128 * 1002}"
    expected = [index for index in range(100, 5000, 3) if index % 7 == 2 and index % 11]
    with shardwire.LocalPlatform({CLUSTER: 1}) as platform:
        client = platform.connect(CLUSTER)
        client.write("events", {"id": range(5000), "s": values})
        assert client.read("events", where=where).read_all()["id"].to_pylist() == expected
