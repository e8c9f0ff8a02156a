"""Commands on the destination of a pull that saturates its links."""

import time

import pytest

from tests.defects.support import generate_random_table, requires_etcd, requires_root
from tests.defects.test_time_limits import (
    assert_prompt,
    prepare_clients,
    probe_latency,
    start_platform,
)

pytestmark = [requires_etcd, requires_root]


@pytest.mark.idle_cores
def test_destination_commands_are_prompt_beside_a_pull_on_slow_links():
    """P3.a, JO49: the queues are in the switch, before each receiver's 2.5 Mbit/s link."""
    with start_platform(8, 3) as platform:
        mother, lab = prepare_clients(platform, bulk=generate_random_table(40))
        with probe_latency({"mother": mother, "lab": lab}, interval=1) as samples:
            platform.network.set_link_rate(2.5)
            lab.pull("mother", "bulk", name="copy")
            time.sleep(12)
            platform.network.set_link_rate(1000)
        assert_prompt(samples)
