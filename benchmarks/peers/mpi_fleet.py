"""Starts and calls an Open MPI job with one rank for each core of each node."""

import contextlib
import os
import socket
import time
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec

from benchmarks.peers.fleet import Fleet
from benchmarks.peers.messages import REQUEST_TIMEOUT, START_TIMEOUT
from benchmarks.processes import check_running, run_processes
from benchmarks.system import Topology


class MpiFleet(Fleet):
    is_push_based = True

    def __init__(self, source_count: int, destination_count: int, core_count: int):
        super().__init__(source_count, destination_count, core_count, processes_per_node=core_count)
        self.node_pids = [[] for _ in range(source_count + destination_count)]
        self._connections: dict[int, Connection] = {}

    @property
    def is_ready(self) -> bool:
        return len(self._connections) == self.receivers.stop

    def register_rank(self, connection: Connection) -> None:
        rank, pid = msgspec.json.decode(connection.recv_bytes())
        self._connections[rank] = connection
        self.node_pids[rank // self.processes_per_node].append(pid)

    def call_process(self, process_index: int, request: bytes) -> bytes:
        connection = self._connections[process_index]
        connection.send_bytes(request)
        if not connection.poll(REQUEST_TIMEOUT):
            raise TimeoutError(f"rank {process_index} did not reply within {REQUEST_TIMEOUT} s")
        return connection.recv_bytes()


def build_environment(topology: Topology, directory: Path) -> dict[str, str]:
    subnet = str(topology.network.subnet)
    return {
        "OMPI_MCA_pml": "ob1",
        "OMPI_MCA_btl": "tcp,self",
        "OMPI_MCA_osc": "pt2pt",
        "OMPI_MCA_btl_tcp_if_include": subnet,
        # The ranks sleep between polls; yielding as well would give up whole time slices.
        "OMPI_MCA_mpi_yield_when_idle": "0",
        "OMPI_MCA_orte_tmpdir_base": str(directory),
        # The ranks are in other namespaces, so they cannot reach mpirun on its loopback device.
        "PMIX_MCA_ptl_tcp_remote_connections": "1",
        "PMIX_MCA_ptl_tcp_if_include": subnet,
        "MPI4PY_RC_THREAD_LEVEL": "funneled",
    }


@contextlib.contextmanager
def start_mpi_fleet(
    topology: Topology, directory: Path, core_count: int, interpreter: str
) -> Iterator[Fleet]:
    socket_path = directory / f"mpi-{os.urandom(4).hex()}.socket"
    rank_command = ["setpriv", "--pdeathsig", "KILL", interpreter, "-m"]
    rank_command += ["benchmarks.peers.mpi_node", f"--control-socket={socket_path}"]
    rank_command += [f"--data-directory={directory}"]
    command = ["mpirun", "--allow-run-as-root", "--oversubscribe", "--bind-to", "none"]
    for host in topology.hosts:
        command += ["-n", str(core_count), "ip", "netns", "exec", host.namespace]
        command += [*rank_command, ":"]
    fleet = MpiFleet(len(topology.sources), len(topology.destinations), core_count)
    with (
        socket.create_server(str(socket_path), family=socket.AF_UNIX) as listener,
        run_processes([command[:-1]], build_environment(topology, directory)) as processes,
    ):
        listener.settimeout(0.5)
        deadline = time.monotonic() + START_TIMEOUT
        while not fleet.is_ready:
            check_running(processes)
            if time.monotonic() > deadline:
                raise TimeoutError(f"the MPI ranks did not start within {START_TIMEOUT} s")
            with contextlib.suppress(TimeoutError):
                fleet.register_rank(Connection(listener.accept()[0].detach()))
        yield fleet
