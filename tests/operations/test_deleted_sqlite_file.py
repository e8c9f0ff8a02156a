"""Recovery of a SQLite catalog that was deleted while its nodes ran."""

import shutil
import time

from tests.support.cases import with_control
from tests.support.deployments import run_command
from tests.support.platforms import capture_error, requires_etcd

pytestmark = requires_etcd


@with_control
def test_recovered_sqlite_catalog_replaces_deleted_file(create_cluster, has_trigger):
    """A1, O16 (OT8): a node that was not restarted keeps committing to the deleted file."""
    cluster = create_cluster(1, start=False)
    shutil.rmtree(cluster.directory)
    run_command(
        "init", "mother", "-o", cluster.directory, "--memory", "256MB", "--nodes-per-host", 2,
        "--store-root", cluster.store_root, "--hosts", cluster.get_host(0), "--port", 30700,
    )  # fmt: skip
    cluster.start_nodes(0, 1)
    cluster.wait_until_healthy()
    cluster.wait_for_checkpoint()
    time.sleep(12)  # Both nodes have the same checkpoint, so node 1 restores the catalog.
    for path in cluster.directory.glob("catalog.sqlite*"):
        path.unlink()
    for node in (1,) if has_trigger else (0, 1):
        cluster.stop_node(node)
        cluster.start_nodes(node)
    with cluster.connect_to_node(0) as first, cluster.connect_to_node(1) as second:
        if error := capture_error(second.recover_catalog):
            print(f"recovery raised {error=}")
            assert has_trigger
            return
        time.sleep(3)

        first.create_user("alice")

        assert "alice" in [each.name for each in second.list_principals()]
