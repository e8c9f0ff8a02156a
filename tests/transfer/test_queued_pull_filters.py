"""The source catalog's memory while pulls wait for admission."""

import numpy as np
import psutil

import shardwire
from tests.support.cases import with_control
from tests.support.monitored_platform import CLUSTER, measure_anonymous_bytes
from tests.support.platforms import requires_etcd, wait_until


@requires_etcd
@with_control
def test_queued_pulls_with_long_filters_do_not_exhaust_the_catalog(has_trigger):
    """FA7. The wait ends at max_bytes, so it is also the watchdog."""
    max_bytes = 2 * 10**9
    ids = np.random.default_rng(0).integers(0, 2**60, 12_000 if has_trigger else 10)
    with shardwire.LocalPlatform({"mother": 2, CLUSTER: 1}, catalog="etcd") as platform:
        source, client = platform.connect("mother"), platform.connect(CLUSTER)
        source.write("events", {"x": ids})
        source.limit_destination(CLUSTER, max_transfers=0)
        members = [psutil.Process(each.pid) for each in platform.get_catalog("mother").members]
        where = f"x IN ({','.join(map(str, ids))})"
        for index in range(16):
            client.pull("mother", "events", name=f"slice_{index}", where=where)
        assert not wait_until(lambda: measure_anonymous_bytes(members) > max_bytes, 75)
