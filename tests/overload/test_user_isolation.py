"""Refused and incomplete requests do not delay other users."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pyarrow as pa
import pytest

from tests.support.monitored_platform import (
    CLUSTER,
    collect_query_latencies,
    create_user_client,
    encode_frame,
    open_data_stream,
    start_monitored_platform,
)
from tests.support.platforms import MAX_LATENCY_SECONDS, capture_error, requires_etcd

pytestmark = requires_etcd


@pytest.mark.parametrize("payload_size", [2 << 30, 1024], ids=["2_gib", "control"])
def test_declared_payloads_of_a_user_without_grants_do_not_block_writes(payload_size):
    """S2, P3: two frames for each node declare a payload, and send none of it."""
    with start_monitored_platform(2) as (platform, _), ExitStack() as streams:
        guest = create_user_client(platform, "guest")
        for node in 2 * platform.list_nodes(CLUSTER):
            stream = streams.enter_context(open_data_stream(node, guest))
            stream.sendall(encode_frame("authenticate", {"token": ""}, payload_size=payload_size))
        time.sleep(0.5)
        platform.connect(CLUSTER).write("other", {"x": range(100)})


@pytest.mark.parametrize("term_count", [65_000, 10], ids=["260_kb", "control"])
@pytest.mark.idle_cores
def test_denied_queries_do_not_delay_other_users(term_count):
    """L6: a user without grants sends 12 queries at once, each within the length limit."""
    with start_monitored_platform(2) as (platform, _):
        guest = create_user_client(platform, "guest", timeout=20)
        sql = f"SELECT {','.join(['1+1'] * term_count)} FROM small"
        with collect_query_latencies(platform) as latencies, ThreadPoolExecutor(12) as pool:
            list(pool.map(lambda _: capture_error(lambda: guest.query(sql)), range(12)))
        assert max(latencies) < MAX_LATENCY_SECONDS


@pytest.mark.parametrize("spelling", ["senser", "sensor"], ids=["misspelled", "control"])
@pytest.mark.idle_cores
def test_misspelled_column_does_not_delay_other_users(spelling):
    """L6: one read names an unknown column of an array with 10,000 columns."""
    template = (
        "site=north_plant/building=turbine_hall/line=assembly_7/device=vibration_{}_{:05d}"
        "/metric=acceleration_rms/window=rolling_mean_15min/unit=metres_per_second_squared"
    )
    with start_monitored_platform(2) as (platform, _):
        table = pa.table({template.format("sensor", index): [1] for index in range(10_000)})
        platform.connect(CLUSTER).write("wide", table)
        reader = create_user_client(platform, "reader", ("read", "wide"), timeout=40)
        columns = [template.format(spelling, 17)]
        with collect_query_latencies(platform) as latencies:
            capture_error(lambda: reader.read("wide", columns=columns).read_all())
        assert max(latencies) < MAX_LATENCY_SECONDS
