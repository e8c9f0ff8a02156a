"""The coordinator crashes or pauses around each catalog write and each cross-cluster call."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

import shardwire
from tests.polling import wait_until
from tests.transfer.support import assert_array_equal, build_events

STEPS = ["record", "pin", "accept", "plan", "keep_pin", "commit", "replicate", "unpin", "finish"]
TABLE = build_events(20_000)


@contextmanager
def stop_coordinator(clusters, signal_name, position, step, suffix="", **options):
    """Start a pull, and yield its ID, its future and its coordinator once the fault has fired."""
    transfer_id = f"fault.{signal_name}.{position}.{STEPS.index(step) + 1}{suffix}"
    marker = clusters.platform.directory / transfer_id
    clusters.mother.write("events", TABLE)
    with ThreadPoolExecutor(1) as executor:
        pull = executor.submit(
            clusters.lab.pull, "mother", "events", transfer_id=transfer_id, **options
        )
        wait_until(lambda: marker.exists() and marker.read_text())
        yield transfer_id, pull, clusters.get_node("lab", int(marker.read_text()))


@pytest.mark.parametrize("step", STEPS)
@pytest.mark.parametrize("position", ["before", "after"])
@pytest.mark.parametrize("signal_name", ["SIGKILL", "SIGSTOP"])
def test_transfer_commits_exactly_once(clusters, signal_name, position, step):
    with stop_coordinator(clusters, signal_name, position, step) as (_, pull, node):
        if signal_name == "SIGKILL":
            node.kill()
            node.start()
        status = pull.result().wait(60, replicated=True)
    version = clusters.lab.describe("events").version
    wait_until(lambda: clusters.mother.get_status().pin_count == 0)
    node.resume()
    wait_until(lambda: all(node.is_alive for node in clusters.lab.get_status().nodes))

    assert status.attempt == 1
    assert clusters.lab.describe("events").version == version
    assert_array_equal(clusters.lab, "events", TABLE)


def test_rows_of_an_unrecorded_plan_are_replaced(clusters):
    clusters.mother.write("events", TABLE)
    marker = clusters.platform.directory / "unrecorded.plan"
    with ThreadPoolExecutor(1) as executor:
        pull = executor.submit(clusters.lab.pull, "mother", "events", transfer_id=marker.name)
        wait_until(lambda: marker.exists() and marker.read_text())
        # With the node down, the successor's stripes have other bounds.
        clusters.get_node("lab", int(marker.read_text())).kill()
        status = pull.result().wait(60, replicated=True)

    assert status.attempt == 1
    assert_array_equal(clusters.lab, "events", TABLE)


def test_cancel_wins_against_a_paused_commit(clusters):
    with stop_coordinator(clusters, "SIGSTOP", "before", "commit", "_cancel") as (_, pull, node):
        # With its worker paused too, no successor can commit first.
        node.pause()
        transfer = pull.result()
        assert transfer.cancel().state == "cancelled"
    node.resume()
    wait_until(lambda: all(node.is_alive for node in clusters.lab.get_status().nodes))

    with pytest.raises(shardwire.TransferFailedError, match="cancelled"):
        transfer.wait()
    assert clusters.lab.list_arrays() == []


@pytest.mark.parametrize("position", ["before", "after"])
def test_receiver_lost_around_commit_is_replaced_from_the_pin(clusters, position):
    fault = stop_coordinator(clusters, "SIGKILL", position, "commit", "_lost", stall_timeout=9)
    with fault as (_, pull, node):
        node.kill(wipe=True)
        clusters.mother.drop("events")
        pull.result().wait(60, replicated=True)
    assert_array_equal(clusters.lab, "events", TABLE)


def test_receiver_that_restarts_empty_after_reporting_pulls_again(clusters):
    with stop_coordinator(clusters, "SIGSTOP", "before", "keep_pin", "_empty") as (_, pull, node):
        receiver = clusters.get_node("lab", (node.config.node + 1) % 3)
        receiver.kill(wipe=True)
        receiver.start()
        node.resume()
        pull.result().wait(60)
    assert_array_equal(clusters.lab, "events", TABLE)


def test_commit_does_not_trust_the_report_of_a_wiped_receiver(clusters):
    clusters.mother.write("events", TABLE)
    # With replicas=1, nothing pulls lost rows again after the commit.
    transfer = clusters.lab.pull("mother", "events", replicas=1, transfer_id="barrier.wipe")
    marker = clusters.platform.directory / transfer.id
    wait_until(marker.exists)
    receiver = clusters.get_node("lab", (transfer.last_status.coordinator + 1) % 3)
    receiver.kill(wipe=True)
    receiver.start()
    marker.unlink()
    transfer.wait(60)
    assert_array_equal(clusters.lab, "events", TABLE)


def test_pin_does_not_expire_between_commit_and_replication(clusters):
    fault = stop_coordinator(clusters, "SIGSTOP", "after", "commit", "_expiry", stall_timeout=3)
    with fault as (_, pull, node):
        nodes = clusters.platform.list_nodes("lab")
        for other in nodes:
            other.kill(wipe=other is node)
        clusters.mother.drop("events")
        # Longer than the pin's original time to live plus the retirement grace period.
        time.sleep(14)
        assert [pin.is_expiring for pin in clusters.mother.list_outbound()] == [False]
        for other in nodes:
            other.start()
        pull.result().wait(60, replicated=True)
    assert_array_equal(clusters.lab, "events", TABLE)


def test_onward_pull_is_exact_when_recovery_divides_its_source_shards(clusters):
    fault = stop_coordinator(clusters, "SIGSTOP", "after", "commit", "_onward", stall_timeout=9)
    clusters.lab.limit_destination("mother", node_mbit=1)
    with fault as (_, pull, node):
        onward = clusters.mother.pull("lab", "events", name="onward")
        wait_until(lambda: onward.get_status().state != "counting")
        node.kill(wipe=True)
        pull.result().wait(60, replicated=True)
    clusters.lab.limit_destination("mother")
    onward.wait(60)
    assert_array_equal(clusters.mother, "onward", TABLE)


def test_pin_released_before_acceptance_is_a_retryable_failure(clusters):
    with stop_coordinator(clusters, "SIGSTOP", "after", "pin", "_early") as (
        transfer_id,
        pull,
        node,
    ):
        nodes = clusters.platform.list_nodes("lab")
        for other in nodes:
            other.pause()
        (pin,) = clusters.mother.list_outbound()
        clusters.mother.cancel_outbound(pin.pin_id)
        node.kill()
        for other in nodes:
            other.resume()
        with pytest.raises(shardwire.TransferFailedError, match="released"):
            pull.result()
    node.start()
    assert clusters.lab.pull("mother", "events", transfer_id=transfer_id).wait(60).attempt == 2
