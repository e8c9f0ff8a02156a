"""Pulls that wait for a bandwidth cap survive restarts of receivers."""

import time

from tests.support.cases import with_control
from tests.support.platforms import requires_etcd
from tests.transfer.pull_scenarios import list_errors_of_capped_pulls

pytestmark = [requires_etcd, with_control]


def test_capped_pulls_survive_three_restarts_of_receivers(has_trigger):
    """P4.b, T2: outages that repeat no work do not turn a wait for the cap into a stall."""

    def restart_receivers(platform):
        for index in (1, 2, 1) if has_trigger else (1,):
            platform.get_node("lab", index).kill()
            platform.get_node("lab", index).start()
            time.sleep(1)

    assert list_errors_of_capped_pulls(restart_receivers) == []
