"""The keys of accepted pulls count in under_replicated_bytes."""


def test_keys_of_queued_pulls_survive_two_drains_and_a_loss(cluster, events):
    lab = cluster.platform.connect("lab")
    cluster.client.write("events", events[:100])
    cluster.client.limit_destination("lab", max_transfers=0)
    transfers = [
        lab.pull("mother", "events", name=f"slice{key}", keys={"event_id": [key]})
        for key in range(16)
    ]
    for index in (0, 1):
        cluster.wait_until_replicated()
        cluster.client.drain_node(index, timeout=60)
        cluster.get_node(index).kill(wipe=True)
    cluster.wait_until_replicated()
    cluster.get_node(2).kill(wipe=True)
    cluster.client.limit_destination("lab")

    assert [transfer.wait(60).row_count for transfer in transfers] == [1] * 16


def test_status_counts_the_keys_of_a_failed_node(cluster, events):
    cluster.platform.connect("lab").write("events", events[:100])
    # The slice is empty, so its keys are the cluster's only data.
    cluster.client.pull("lab", "events", keys={"event_id": [1000]}).wait(60, replicated=True)
    cluster.wait_until_replicated()

    for index in (1, 2, 3):
        cluster.get_node(index).kill()
    assert cluster.get_under_replicated_bytes() > 0

    cluster.get_node(1).start()
    cluster.wait_until_replicated()
    assert all(cluster.list_used_bytes()[:2])
