"""Pulls that wait for a bandwidth cap survive the failure of a sender."""

from tests.support.cases import with_control
from tests.support.platforms import requires_etcd
from tests.transfer.pull_scenarios import list_errors_of_capped_pulls

pytestmark = [requires_etcd, with_control]


def test_capped_pulls_survive_restart_of_one_sender(has_trigger):
    """P4.b, T2: a wait for the cap is progress again once requests no longer fail."""

    def restart_sender(platform):
        if has_trigger:
            platform.get_node("mother", 1).kill()
            platform.get_node("mother", 1).start()

    assert list_errors_of_capped_pulls(restart_sender) == []


def test_capped_pulls_survive_loss_of_one_sender(has_trigger):
    """P4.b, T2: requests to a dead sender do not make the wait for the other one a stall."""

    def kill_sender(platform):
        if has_trigger:
            platform.get_node("mother", 1).kill()

    assert list_errors_of_capped_pulls(kill_sender) == []
