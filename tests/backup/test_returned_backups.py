"""Deleted backups that return with a replaced host."""

from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import with_control
from tests.support.platforms import requires_etcd

pytestmark = requires_etcd
create_cluster = test_operator_procedures.create_cluster


@with_control
def test_deleted_backup_stays_deleted_after_replaced_host_returns(create_cluster, has_trigger):
    """K9, K10 (OT4): the replacement deleted the backup under the node ID of the old disk."""
    cluster = create_cluster(3)
    with cluster.connect() as client:
        client.write("events", {"x": [1, 2, 3]})
        client.create_backup("events")
        client.write("events", {"x": [-1]}, mode="replace")
        node = client.describe("events").shards[0].node
        deleted = client.create_backup("events")
        if not has_trigger:
            client.delete_backups("events", version=deleted.version)
        directory = cluster.get_node_directory(node) / "backups"
        old_disk = directory.rename(cluster.directory.parent / "old-disk")
        cluster.replace_host([node], host_index=10)
        if has_trigger:
            client.delete_backups("events", version=deleted.version)
        cluster.replace_host([node], host_index=node)
        old_disk.rename(directory)

        client.restore_backup("events", replace=True)

        assert client.read("events").read_all().to_pydict() == {"x": [1, 2, 3]}
