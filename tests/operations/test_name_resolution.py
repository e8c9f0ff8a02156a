"""A name server that does not answer."""

import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import msgspec
import pytest

from tests.operations.small_clusters import CLUSTER, ROWS, SOURCE_CLUSTER, start_two_clusters
from tests.support.cases import with_control
from tests.support.disks import requires_mount, run_program
from tests.support.platforms import (
    MAX_LATENCY_SECONDS,
    capture_error,
    collect_latencies,
    reconfigure_cluster,
)


def serve_name_errors(name_server):
    """Answer each DNS query with NXDOMAIN."""
    while True:
        query, address = name_server.recvfrom(512)
        name_server.sendto(query[:2] + b"\x81\x83" + query[4:], address)


def measure_read_latency_beside_pulls(directory, is_name_server_silent):
    """Run in new network and mount namespaces. Return the slowest local read's seconds."""
    run_program("ip", "link", "set", "lo", "up")
    (directory / "resolv.conf").write_text("nameserver 127.0.0.1\nnameserver 127.0.0.2\n")
    run_program("mount", "--bind", directory / "resolv.conf", "/etc/resolv.conf")
    name_server = socket.socket(type=socket.SOCK_DGRAM)
    # The namespace has only the loopback device, and this socket stands for both name servers.
    name_server.bind(("", 53))
    if not is_name_server_silent:
        threading.Thread(target=serve_name_errors, args=[name_server], daemon=True).start()

    with start_two_clusters() as platform:
        (peer,) = platform.get_node(CLUSTER, 0).config.peers
        addresses = tuple(f"node{index}.source.test:7400" for index in range(16))
        peers = (msgspec.structs.replace(peer, addresses=addresses),)
        reconfigure_cluster(platform, CLUSTER, peers=peers)
        client = platform.connect(CLUSTER)
        client.write("events", ROWS)

        def start_pull(index):
            time.sleep(index / 10)
            pull = partial(client.pull, SOURCE_CLUSTER, "events", name=f"copy{index}")
            return capture_error(partial(pull, stall_timeout=30))

        with (
            collect_latencies(lambda: client.read("events", where="x < 5").read_all()) as latencies,
            ThreadPoolExecutor(24) as pool,
        ):
            list(pool.map(start_pull, range(24)))
    return max(latencies)


@requires_mount
@with_control
@pytest.mark.idle_cores
def test_silent_name_server_of_source_does_not_delay_local_reads(tmp_path, has_trigger):
    """P3: cancelling asyncio.to_thread does not stop getaddrinfo, which keeps its thread."""
    program = (
        f"import runpy, pathlib; module = runpy.run_path({__file__!r}); "
        f"print(module['measure_read_latency_beside_pulls'](pathlib.Path({str(tmp_path)!r}), "
        f"{has_trigger}))"
    )
    command = ["unshare", "--mount", "--net", sys.executable, "-c", program]
    max_latency_seconds = float(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    assert max_latency_seconds < MAX_LATENCY_SECONDS
