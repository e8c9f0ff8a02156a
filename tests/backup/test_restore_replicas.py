"""Side effects of the fixes of XO3, YS1, XL4 and CO10. Each `control` case omits the trigger."""

import re
import shutil
import subprocess
import time

import pytest

from tests.backup.test_restore_capacity import assert_restores_after_power_loss
from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import assert_rows_equal, with_control
from tests.support.platforms import generate_random_table, requires_etcd

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


def start_cluster(create_cluster, domains, megabytes):
    cluster = create_cluster(len(domains), start=False)
    for node, (domain, size) in enumerate(zip(domains, megabytes, strict=True)):
        cluster.set_node_option(node, "failure_domain", domain)
        path, memory_bytes = cluster.get_node_directory(node) / "node.toml", size * 1_000_000
        path.write_text(re.sub(r"memory_bytes = \d+", f"{memory_bytes = }", path.read_text()))
    cluster.start_all()
    cluster.wait_until_healthy()
    return cluster


@with_control
@pytest.mark.parametrize(
    ("domains", "megabytes", "replicas", "replicated_megabytes"),
    [("aab", [128] * 3, 2, 100), ("abc", [128, 128, 64], 3, 50)],
    ids=["unequal_racks", "unequal_budgets"],
)
def test_restore_leaves_memory_for_array_with_more_replicas(
    create_cluster, domains, megabytes, replicas, replicated_megabytes, has_trigger
):
    """ZO1 (K1, K8): the first restore moves copies to the node that the second one requires."""
    cluster = start_cluster(create_cluster, domains, megabytes)
    tables = {
        "replicated": generate_random_table(replicated_megabytes, 1),
        "single": generate_random_table(110, 2),
    }
    with cluster.connect(timeout=20) as client:
        client.write("replicated", tables["replicated"], replicas=replicas)
        single, middle_row = tables["single"], len(tables["single"]) // 2
        shards = [single[:middle_row], single[middle_row:], single[:0]]
        client.write_shards("single", shards, replicas=1)
        for name in tables:
            client.create_backup(name)

        ordered = dict(reversed(tables.items())) if has_trigger else tables
        assert_restores_after_power_loss(cluster, client, ordered)


@with_control
def test_rows_survive_moving_store_directory_back(create_cluster, has_trigger):
    """ZO2 (O8): the node recreates the old directory, so `mv` nests the store inside it."""
    cluster, expected = create_cluster(1), generate_random_table(8)
    directory = cluster.store_root / f"shardwire-{cluster.name}-0"
    with cluster.connect(timeout=10) as client:
        client.write("events", expected)
        renamed = directory.rename(directory.with_name("new"))
        time.sleep(2)
        client.write("other", {"x": [1]})
        time.sleep(2)
        if not has_trigger:
            shutil.rmtree(directory, ignore_errors=True)
        subprocess.run(["mv", renamed, directory], check=True)
        time.sleep(2)
        cluster.stop_node(0)
        cluster.start_nodes(0)

        assert_rows_equal(client, "events", expected)
