"""JO19 (L10): all of a node's request buffers are full at once."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pyarrow as pa

from shardwire import limits
from tests.support.monitored_platform import (
    CLUSTER,
    MAX_NODE_OVERHEAD_BYTES,
    NODE_MEMORY_BYTES,
    create_user_client,
    encode_frame,
    open_data_stream,
    open_tls_stream,
    start_monitored_platform,
)
from tests.support.platforms import capture_error, requires_etcd


@requires_etcd
def test_bodies_messages_and_payloads_fit_together():
    table = pa.table({"x": pa.array([os.urandom(240 << 20)], pa.large_binary())})
    frame = encode_frame("authenticate", {}, message_size=limits.MAX_USER_MESSAGE_BYTES)
    frame += bytes(limits.MAX_USER_MESSAGE_BYTES - 100)
    with start_monitored_platform(1) as (platform, monitor), ExitStack() as streams:
        node = platform.get_node(CLUSTER, 0)
        clients = [
            create_user_client(platform, f"user{index}", ("write", "*"), timeout=5)
            for index in range(4)
        ]
        for client in 12 * clients:
            request = (
                "POST /v4/arrays.describe HTTP/1.1\r\nHost: node\r\n"
                f"Authorization: Bearer {client.profile.credentials.token}\r\n"
                f"Content-Length: {limits.MAX_REQUEST_BYTES}\r\n\r\n"
            ).encode() + bytes(limits.MAX_REQUEST_BYTES - 1)
            stream = open_tls_stream(client, node.config.host, node.config.control_port)
            with suppress(OSError):
                streams.enter_context(stream).sendall(request)
        for stream in [streams.enter_context(open_data_stream(node, each)) for each in 6 * clients]:
            with suppress(OSError):
                stream.sendall(frame)
        with ThreadPoolExecutor(len(clients)) as pool:
            list(pool.map(lambda each: capture_error(lambda: each.write("large", table)), clients))

        assert monitor.peak_node_bytes > 2 * limits.MAX_BUFFERED_REQUEST_BYTES_PER_USER
        # Payloads may use the budget of the empty store.
        assert monitor.peak_node_bytes <= MAX_NODE_OVERHEAD_BYTES + NODE_MEMORY_BYTES
