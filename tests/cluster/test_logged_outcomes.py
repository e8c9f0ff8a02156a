from tests.cluster.catalog_histories import requires_etcd, start_cluster


@requires_etcd
def test_recovery_needs_no_force_after_a_crash_that_follows_a_commit():
    with start_cluster(1, preload=["tests.cluster.late_outcomes"]) as cluster:
        cluster.connect(0).write("results", {"id": [1]})
        cluster.kill_nodes(0)
        cluster.erase_etcd()
        cluster.start_nodes(0)

        assert cluster.connect(0).recover_catalog().arrays == ["results"]
