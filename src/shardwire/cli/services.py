"""Commands that start and stop servers: `up`, `down`, `node` and `flight`."""

import argparse
import os
import signal
import sys
import threading
from functools import partial
from pathlib import Path

import shardwire
from shardwire.cli.command import (
    Commands,
    add_command,
    parse_assignment,
    parse_byte_count,
    parse_positive_integer,
)
from shardwire.cli.output import print_result
from shardwire.client.profiles import load_profile
from shardwire.config import load_config
from shardwire.local import daemon
from shardwire.node.host_checks import check_memory_budget

_DEFAULT_CLUSTERS = {"mother": 8, "lab": 3}
_LOOPBACK_HOSTS = ("127.0.0.1", "localhost")


def register_commands(commands: Commands) -> None:
    up = add_command(commands, "up", start_platform, "start a local platform", uses_client=False)
    up.add_argument(
        "clusters",
        nargs="*",
        type=_parse_cluster,
        metavar="CLUSTER=NODES",
        help="default: mother=8 lab=3",
    )
    up.add_argument("--catalog", choices=["sqlite", "etcd"], default="sqlite")
    up.add_argument("--link-mbit", type=float, help="limit each node's link; requires root")
    up.add_argument("--node-memory", type=parse_byte_count, help="budget per node, such as 2GiB")
    up.add_argument("--no-tls", action="store_true", help="leave bulk data unencrypted")
    up.add_argument("--foreground", action="store_true", help="run until interrupted")

    add_command(commands, "down", stop_platform, "stop the local platform", uses_client=False)

    node = add_command(commands, "node", serve_node, "run one node", uses_client=False)
    node.add_argument("config", type=Path, help="TOML configuration file")

    gateway = add_command(commands, "flight", serve_flight, "run an Arrow Flight gateway")
    gateway.add_argument("--host", default="127.0.0.1", help="default: 127.0.0.1")
    gateway.add_argument("--port", type=int, default=8815, help="default: 8815")
    gateway.add_argument(
        "--tls", nargs=2, type=Path, metavar=("CERTIFICATE", "KEY"), help="PEM files"
    )
    gateway.add_argument("--no-tls", action="store_true", help="allow any --host without --tls")


def start_platform(arguments: argparse.Namespace) -> None:
    clusters = dict(arguments.clusters) or _DEFAULT_CLUSTERS
    create_platform = partial(
        shardwire.LocalPlatform,
        clusters,
        catalog=arguments.catalog,
        link_mbit=arguments.link_mbit,
        node_memory_bytes=arguments.node_memory,
        tls=not arguments.no_tls,
    )
    lines = [
        f"Started {name} ({node_count} nodes). Try: shardwire status -p {name}"
        for name, node_count in clusters.items()
    ]
    print_summary = partial(print_result, arguments, {"clusters": clusters}, "\n".join(lines))
    serve = partial(daemon.serve_platform, create_platform, list(clusters))
    if arguments.foreground:
        serve(print_summary)
    else:
        daemon.run_detached(serve)
        print_summary()


def stop_platform(arguments: argparse.Namespace) -> None:
    was_running = daemon.stop_platform()
    text = "Stopped the local platform" if was_running else "No local platform is running"
    print_result(arguments, {"was_running": was_running}, text)


def serve_node(arguments: argparse.Namespace) -> None:
    config = load_config(arguments.config)
    check_memory_budget(config)
    # Nodes do no linear algebra, and OpenBLAS starts one thread per core on import.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    from shardwire.node.main import run_node

    run_node(config, arguments.config.absolute())


def serve_flight(arguments: argparse.Namespace) -> None:
    if not (arguments.tls or arguments.no_tls or arguments.host in _LOOPBACK_HOSTS):
        raise shardwire.InvalidRequestError(
            f"--host {arguments.host} would receive tokens unencrypted: pass --tls or --no-tls"
        )
    from shardwire.cli.flight_gateway import FlightGateway

    # pyarrow sends the caller the formatted exception of a not-found or invalid request.
    sys.tracebacklimit = 0
    key_pair = tuple(path.read_bytes() for path in arguments.tls) if arguments.tls else None
    profile = load_profile(arguments.profile)
    with FlightGateway(profile, arguments.host, arguments.port, key_pair) as gateway:
        text = f"Serving {profile.credentials.cluster} at {gateway.uri}"
        print_result(arguments, {"uri": gateway.uri}, text)
        # gateway.serve() and the shutdown would wait for every open stream, even after Ctrl-C.
        try:
            threading.Event().wait()
        except KeyboardInterrupt:
            os._exit(128 + signal.SIGINT)


def _parse_cluster(text: str) -> tuple[str, int]:
    name, node_count = parse_assignment(text)
    return name, parse_positive_integer(node_count)
