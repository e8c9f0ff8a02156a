"""A survivor whose release differs from that of the lost nodes."""

from tests.support.cases import with_control
from tests.support.platforms import capture_error, generate_random_table, requires_etcd, wait_until
from tests.support.rows import assert_rows_equal

pytestmark = requires_etcd


@with_control
def test_forced_recovery_admits_survivor_with_newer_tzdata(
    create_cluster, tmp_path, monkeypatch, has_trigger
):
    """O16, U4: lost hosts vote for the recorded release, and no node can report them as dead."""
    cluster, expected = create_cluster(3), generate_random_table(2)
    with cluster.connect() as client:
        client.write("events", expected, replicas=3)
    cluster.kill_process("etcd")
    cluster.power_off_nodes(1, 2)
    cluster.stop_node(0)
    if has_trigger:
        (metadata := tmp_path / "packages" / "tzdata-2099.1.dist-info").mkdir(parents=True)
        (metadata / "METADATA").write_text("Name: tzdata\nVersion: 2099.1\n")
        monkeypatch.setenv("PYTHONPATH", str(metadata.parent), prepend=":")
    cluster.start_etcd()
    cluster.start_nodes(0)

    with cluster.connect_to_node(0, timeout=10) as client:
        if not wait_until(lambda: not capture_error(client.list_arrays), 5):
            client.recover_catalog(force=True, timeout=20)

        assert_rows_equal(client, "events", expected)
