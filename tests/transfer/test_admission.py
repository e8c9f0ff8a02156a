"""The source's queue, and the grants and the snapshot that a pull needs until it commits."""

import dataclasses
from concurrent.futures import ThreadPoolExecutor

import pytest

import shardwire
from tests.polling import wait_until
from tests.transfer.support import assert_array_equal, build_events, throttle_transfers

TABLE = build_events(400_000)


@pytest.fixture
def limit_transfers(clusters):
    yield lambda count: clusters.mother.limit_destination("lab", node_mbit=1, max_transfers=count)
    clusters.mother.limit_destination("lab")


def test_racing_pulls_queue_with_their_snapshots_pinned(clusters, limit_transfers):
    mother, lab = clusters.mother, clusters.lab
    mother.write("events", TABLE)
    limit_transfers(1)
    with ThreadPoolExecutor(4) as executor:
        transfers = list(executor.map(lambda n: lab.pull("mother", "events", name=n), "abcd"))
    wait_until(lambda: sorted(t.get_status().queue_position for t in transfers) == [0, 1, 2, 3])
    assert sorted(pin.phase for pin in mother.list_outbound()) == [*["queued"] * 3, "sending"]
    assert lab.plan_pull("mother", "events").row_count == len(TABLE)

    mother.drop("events")
    running, *queued = sorted(transfers, key=lambda t: t.last_status.queue_position)
    running.cancel()
    expected_states = ["streaming", "queued", "queued"]
    wait_until(lambda: [transfer.get_status().state for transfer in queued] == expected_states)
    mother.limit_destination("lab", max_transfers=1)
    for transfer in queued:
        status = transfer.wait(60)
        assert status.phase_seconds["queue"] > 0
        assert_array_equal(lab, status.request.name, TABLE)


def test_queued_pull_is_subject_to_its_deadline_but_does_not_stall(clusters, limit_transfers):
    clusters.mother.write("events", TABLE[:10])
    limit_transfers(0)
    with pytest.raises(shardwire.InvalidRequestError, match="chanel"):
        clusters.lab.pull("mother", "events", columns=["chanel"])
    transfer = clusters.lab.pull("mother", "events", stall_timeout=1, deadline=4)
    with pytest.raises(shardwire.TransferFailedError, match=r"deadline=4\.0 s passed while queued"):
        transfer.wait(60)


def test_silent_destination_keeps_its_second_copy_but_not_its_slot():
    preload = ["tests.transfer.fault_points"]
    with shardwire.LocalPlatform({"mother": 2, "lab": 2}, preload=preload) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", TABLE)
        mother.limit_destination("lab", max_transfers=1)
        # The barrier keeps the pull in the phase in which the source last hears of a short job.
        lab.pull("mother", "events", transfer_id="barrier.silent", stall_timeout=6)
        wait_until(lambda: [pin.phase for pin in mother.list_outbound()] == ["committing"])
        # A node that outlives the other by seconds would lower the pin's phase again.
        for node in platform.list_nodes("lab"):
            node.pause()
        for node in platform.list_nodes("lab"):
            node.kill(wipe=True)

        wait_until(lambda: [pin.phase for pin in mother.list_outbound()] == ["committed"], 20)

        assert not mother.list_outbound()[0].is_expiring


def test_retry_is_refused_if_no_pin_has_retained_its_columns(clusters, array_name):
    def pull_column(column, **options):
        return clusters.lab.pull("mother", "events", name=column, columns=[column], **options)

    clusters.mother.write("events", TABLE)
    with throttle_transfers(clusters.mother):
        clusters.mother.limit_destination("lab", max_transfers=0)
        other = pull_column("channel")
        with pytest.raises(shardwire.TransferFailedError, match="deadline"):
            pull_column("value", transfer_id=array_name, deadline=1).wait(60)
        wait_until(lambda: len(clusters.mother.list_outbound()) == 1)
        clusters.mother.drop("events")
        with pytest.raises(shardwire.TransferFailedError, match="snapshot is gone"):
            pull_column("value", transfer_id=array_name)
    other.wait(60)
    assert_array_equal(clusters.lab, "channel", TABLE.select(["channel"]))


def connect_new_user(clusters, user):
    token = clusters.lab.create_user(user)
    credentials = dataclasses.replace(clusters.platform.get_credentials("lab"), token=token)
    return clusters.platform.connect("lab", credentials=credentials)


@pytest.mark.parametrize("change", ["revoke_read", "revoke_write", "drop", "recreate"])
def test_pull_does_not_commit_after_its_owner_loses_access(clusters, change):
    def grant_access():
        lab.grant_access("read", "events", user=change)
        lab.grant_access("write", "copy", user=change)

    lab, analyst = clusters.lab, connect_new_user(clusters, change)
    lab.write("events", TABLE[:1000])
    grant_access()
    transfer_id = analyst.pull("lab", "events", name="copy", transfer_id=f"barrier.{change}").id
    marker = clusters.platform.directory / transfer_id
    wait_until(marker.exists)
    if change == "revoke_read":
        lab.revoke_access("read", "events", user=change)
    elif change == "revoke_write":
        lab.revoke_access("write", "copy", user=change)
    else:
        lab.drop_user(change)
    if change == "recreate":
        successor = connect_new_user(clusters, change)
        grant_access()
        assert successor.list_transfers() == []
        with pytest.raises(shardwire.PermissionDeniedError):
            successor.get_transfer(transfer_id)
    marker.unlink()

    with pytest.raises(shardwire.TransferFailedError, match=f"user '{change}'"):
        lab.get_transfer(transfer_id).wait(60)
    assert lab.list_arrays() == ["events"]
