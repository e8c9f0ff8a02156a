"""Time and memory of expressions that name one column many times."""

import numpy as np
import pytest

from tests.defects.support import measure_seconds, requires_etcd
from tests.defects.test_guards import CLUSTER, start_monitored_platform

with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


def generate_strings(row_count):
    generator = np.random.default_rng(0)
    return {"s": [generator.bytes(500).hex() for _ in range(row_count)]}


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
