"""A coordinator that is reachable, but cannot finish its transfer, is replaced."""

from contextlib import suppress

import shardwire
from tests.polling import wait_until
from tests.transfer.support import (
    assert_array_equal,
    build_events,
    is_empty,
    throttle_transfers,
    wait_for_progress,
)


def test_cancellation_with_an_unknown_outcome_frees_the_memory_and_pin(clusters):
    clusters.mother.write("events", build_events(1_200_000))
    with throttle_transfers(clusters.mother, node_mbit=1):
        transfer = clusters.lab.pull("mother", "events", transfer_id="ambiguous_cancel")
        wait_for_progress(transfer, 0.01)
        with suppress(shardwire.OutcomeUnknownError):
            transfer.cancel()
        assert (clusters.platform.directory / transfer.id).exists()
        assert transfer.get_status().state == "cancelled"
        wait_until(lambda: is_empty(clusters.lab) and clusters.mother.get_status().pin_count == 0)


def test_coordinator_without_a_catalog_is_replaced(clusters):
    table = build_events(20_000)
    clusters.mother.write("events", table)
    transfer = clusters.lab.pull("mother", "events", transfer_id="catalog_cut")
    try:
        transfer.wait(60)
        assert (clusters.platform.directory / transfer.id).exists()
        assert_array_equal(clusters.lab, "events", table)
    finally:
        for node in clusters.platform.list_nodes("lab"):
            node.kill()
