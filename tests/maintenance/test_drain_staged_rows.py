"""A drain during an open write."""

from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import assert_rows_equal, with_control
from tests.support.platforms import generate_random_table, requires_etcd, wait_until

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


@with_control
def test_staged_write_commits_after_drain(create_cluster, has_trigger):
    """UO7 (O3, A8): `drain` returns while the node has the only copy of staged rows."""
    cluster, table = create_cluster(3), generate_random_table(1)
    with (
        cluster.connect_to_node(0, timeout=15) as client,
        ThreadPoolExecutor(1) as pool,
        client.begin_write("events", table.schema, 3, replicas=1) as write,
    ):
        shards = [client.stage_shard(write.handle, index, table) for index in range(3)]
        drain = pool.submit(client.drain_node, 2, timeout=60)
        if wait_until(drain.done, 10) and has_trigger:
            cluster.remove_drained_node(2)

        write.commit(shards)

        assert_rows_equal(client, "events", pa.concat_tables([table] * 3))
        drain.result()


@pytest.mark.parametrize(("mode", "replicas"), [("replace", 1), ("append", 2)])
def test_staged_write_commits_after_two_removals(create_cluster, mode, replicas):
    """UO7: the removed nodes also had every copy of a manifest."""
    cluster, table = create_cluster(4), generate_random_table(1)
    with cluster.connect_to_node(0, timeout=30) as client:
        client.write("events", table[:0], replicas=replicas)
        with client.begin_write("events", table.schema, 12, mode=mode, replicas=replicas) as write:
            shards = [client.stage_shard(write.handle, index, table) for index in range(12)]
            for node in (2, 3):
                client.drain_node(node, timeout=60)
                cluster.remove_drained_node(node)

            write.commit(shards)

        assert_rows_equal(client, "events", pa.concat_tables([table] * 12))
