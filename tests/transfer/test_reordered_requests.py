"""Pulls, limits and cancellations whose requests are delayed by a fault."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

import shardwire
from shardwire.local.network import enter_namespace
from tests.overload.probes import SMALL_TABLE, connect_to_node, prepare_clients, start_platform
from tests.support.cases import with_control
from tests.support.platforms import capture_error, requires_etcd, requires_root, wait_for_outcome

pytestmark = [requires_etcd, requires_root]


def get_row_counts(client, names):
    existing_names = client.list_arrays()
    return [client.describe(name).row_count if name in existing_names else None for name in names]


@pytest.mark.parametrize("outcome", ["missing_source", "name_exists", "failed_attempt"])
@with_control
def test_pull_has_no_effect_after_its_explicit_error(has_trigger, outcome):
    """P4.c, B4, B5: the trigger cuts the client from one destination node for about 1.2 s."""
    with start_platform(2, 3) as platform:
        mother, lab = prepare_clients(platform)
        (client_host,) = platform.network.add_hosts(1)
        client_pool = ThreadPoolExecutor(1, "client", enter_namespace, [client_host.namespace])

        def run_pull(client, name):
            """Return the error of the pull, and then remove its cause."""
            pull = partial(client.pull, "mother", name=name, transfer_id=name)
            if outcome == "missing_source":
                error = capture_error(lambda: pull(name, replace=True))
                mother.write(name, SMALL_TABLE)
            elif outcome == "name_exists":
                error = capture_error(lambda: pull("tiny"))
                lab.drop(name)
            else:
                transfer = pull("tiny", replace=True)
                mother.cancel_outbound(mother.list_outbound()[0].pin_id)
                error = capture_error(transfer.wait)
                mother.limit_destination("lab")
            return error

        names = [f"array{index}" for index in range(3)]
        for name in names:
            client = connect_to_node(platform, "lab", 2)
            client_pool.submit(client.list_arrays).result()
            lab.write(name, {"x": [-1]})
            if outcome == "failed_attempt":
                mother.limit_destination("lab", max_transfers=0)
                lab.pull("mother", "tiny", name=name, transfer_id=name, replace=True)
            if has_trigger:
                platform.network.cut([client_host.index], [platform.get_node("lab", 2).host.index])
            error = client_pool.submit(run_pull, client, name).result()
            platform.network.heal()
            assert error is not None and not isinstance(error, shardwire.OutcomeUnknownError)
            time.sleep(3)
        row_counts, expected = get_row_counts(lab, names), None if outcome == "name_exists" else 1
        assert row_counts == [expected] * len(names), f"{row_counts=} after {error!r}"


@with_control
def test_last_destination_limit_stays_in_effect(has_trigger):
    """T10: the trigger isolates the client's node for about 1.1 s."""
    with start_platform(2, 2) as platform:
        _, lab = prepare_clients(platform)
        operator, node = connect_to_node(platform, "mother", 1), platform.get_node("mother", 1)
        operator.list_arrays()
        if has_trigger:
            node.isolate()
        operator.limit_destination("lab", max_transfers=0)
        operator.limit_destination("lab")
        node.reconnect()
        time.sleep(4)
        transfer = lab.pull("mother", "tiny", name="copy")
        assert wait_for_outcome(transfer, 10) == "succeeded", transfer.last_status.state


@with_control
def test_cancel_of_a_failed_transfer_does_not_cancel_its_retry(has_trigger):
    """T7, P5.c: the trigger isolates the client's node for about 1.1 s."""
    with start_platform(2, 3) as platform:
        mother, lab = prepare_clients(platform)
        mother.limit_destination("lab", max_transfers=0)
        pull = partial(lab.pull, "mother", "tiny", transfer_id="retried")
        assert capture_error(pull(deadline=1).wait) is not None
        handle = connect_to_node(platform, "lab", 2).get_transfer("retried")
        node = platform.get_node("lab", 2)
        if has_trigger:
            node.isolate()
        assert handle.cancel().state == "failed"
        retry = pull()
        node.reconnect()
        time.sleep(4)
        mother.limit_destination("lab")
        assert wait_for_outcome(retry, 10) == "succeeded"
