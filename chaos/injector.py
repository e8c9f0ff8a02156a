"""Applies a fault schedule to the processes and namespaces of one local platform."""

import os
import random
import signal
import socket
import threading
import time
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import shardwire
from chaos.client_process import ClientProcess
from chaos.history import FINAL_STATES, SIDES, Fault, Side, Violation, append_record
from chaos.schedule import SEQUENCES, PlannedFault, generate_faults
from chaos.switches import map_switches
from chaos.workload import load_latest_transfers
from shardwire.local.node import LocalNode

_SWITCH_FIELDS = {"corrupt": "corrupts_payloads", "fill_memory": "is_memory_full"}
_CLOCK_OFFSETS = (-7 * 86400, -7200, -90, 90, 7200, 7 * 86400)
_PRECONDITION_TIMEOUT = 2.0
_WORKER_RESTART_TIMEOUT = 90.0
_MAX_SKIPPED_COUNT = 10
_POLL_SECONDS = 0.05


class _PreconditionError(Exception):
    """The planned fault has no target now, or would exceed the fault model."""


class Injector:
    """The platform's clusters must be named "source" and "destination"."""

    def __init__(
        self, platform: shardwire.LocalPlatform, clients: Sequence[ClientProcess], directory: Path
    ) -> None:
        self._platform = platform
        self._clients = clients
        self._directory = directory
        self._status_clients = {
            side: platform.connect(side, timeout=_PRECONDITION_TIMEOUT) for side in SIDES
        }
        self._triggered: list[Fault] = []
        self._skipped: list[PlannedFault] = []
        self._stop = threading.Event()
        # ShapedNetwork.heal ends every cut, so only one is active at a time.
        self._network_lock = threading.Lock()

    def inject_faults(self, seed: int, kinds: Collection[str], fault_count: int) -> None:
        """Return once at least `fault_count` faults were triggered and all have ended."""
        with ThreadPoolExecutor(len(SEQUENCES)) as pool:
            futures = [
                pool.submit(self._run_sequence, generate_faults(seed, roles, kinds), fault_count)
                for roles in SEQUENCES
            ]
            try:
                for future in futures:
                    future.result()
            finally:
                self._stop.set()
        for side in SIDES:
            self._restart_crashed_nodes(side)

    def _run_sequence(self, plans: Iterator[PlannedFault], fault_count: int) -> None:
        try:
            for plan in plans:
                if self._stop.wait(plan.delay):
                    return
                try:
                    self._inject_fault(plan)
                    self._skipped.clear()
                except _PreconditionError:
                    self._skipped.append(plan)
                if len(self._skipped) >= _MAX_SKIPPED_COUNT:
                    message = f"{len(self._skipped)} consecutive faults had no permitted target"
                    append_record(self._directory, "runner", Violation("error", message))
                    self._stop.set()
                if len(self._triggered) >= fault_count:
                    self._stop.set()
        except BaseException:
            self._stop.set()
            raise

    def _inject_fault(self, plan: PlannedFault) -> None:
        generator = random.Random(plan.seed)
        side, switches = generator.choice(SIDES), None
        with ExitStack() as undo:
            if plan.role == "etcd":
                members = self._choose_members(plan.kind, side, generator)
                target = ",".join(member.data_directory.name for member in members)
                start = time.monotonic()
                undo.callback(self._platform.get_catalog(side).wait_until_ready)
                _interrupt_processes(plan.kind, members, undo)
            elif plan.role == "client":
                client = generator.choice(self._clients)
                target, switches, start = client.name, client.switches, time.monotonic()
                if plan.kind == "kill":
                    undo.callback(client.wait_until_ready)
                _interrupt_processes(plan.kind, [client], undo)
            else:
                side = "source" if plan.role == "sender" else "destination"
                node = self._choose_node(plan, side, generator)
                target, switches = str(node.config.node), map_switches(node.config.state_directory)
                start = time.monotonic()
                self._apply_node_fault(plan.kind, node, generator, undo)
            if plan.kind in _SWITCH_FIELDS:
                switches.is_triggered = False
                setattr(switches, _SWITCH_FIELDS[plan.kind], True)
                undo.callback(setattr, switches, _SWITCH_FIELDS[plan.kind], False)
            time.sleep(0 if plan.kind in ("reset", "skew_clock") else plan.duration)
        is_triggered = plan.kind not in _SWITCH_FIELDS or switches.is_triggered
        fault = Fault(plan.kind, plan.role, side, target, start, time.monotonic(), is_triggered)
        append_record(self._directory, "faults", fault)
        if is_triggered:
            self._triggered.append(fault)

    def _choose_members(self, kind: str, side: Side, generator: random.Random) -> list:
        etcd = self._platform.get_catalog(side)
        if kind.endswith("_quorum"):
            return generator.sample(etcd.members, generator.choice([2, 3]))
        leader = etcd.find_leader()
        followers = [member for member in etcd.members if member is not leader]
        return [leader if kind.endswith("_leader") else generator.choice(followers)]

    def _choose_node(self, plan: PlannedFault, side: Side, generator: random.Random) -> LocalNode:
        self._restart_crashed_nodes(side)
        if plan.kind == "wipe":
            # P6 covers the loss of one machine, so the previous loss must have been repaired.
            _wait_for_result(lambda: self._is_fully_replicated(side))
        nodes = self._platform.list_nodes(side)
        if plan.role == "coordinator":
            return nodes[generator.choice(_wait_for_result(self._list_coordinators))]
        return generator.choice(nodes)

    def _apply_node_fault(
        self, kind: str, node: LocalNode, generator: random.Random, undo: ExitStack
    ) -> None:
        side = node.config.cluster
        match kind:
            case "kill" | "pause":
                _interrupt_processes(kind, [node], undo)
            case "kill_all":
                _interrupt_processes(kind, self._platform.list_nodes(side), undo)
                # Callbacks run in reverse order, so all nodes start before the first is awaited.
                for member in self._platform.list_nodes(side):
                    undo.callback(member.start, wait=False)
            case "wipe":
                node.kill(wipe=True)
                undo.callback(node.start)
            case "kill_worker":
                os.kill(_wait_for_result(lambda: node.pids[1:])[0], signal.SIGKILL)
                undo.callback(self._wait_for_worker, node)
            case "skew_clock":
                # The offset persists, so that later faults occur while clocks disagree.
                switches = map_switches(node.config.state_directory)
                switches.clock_offset = generator.choice(_CLOCK_OFFSETS)
            case "reset":
                node.reset_connections()
            case "isolate" | "cut" | "cut_one_way" | "cut_clusters":
                self._cut_network(kind, node, generator, undo)

    def _cut_network(
        self, kind: str, node: LocalNode, generator: random.Random, undo: ExitStack
    ) -> None:
        if not self._network_lock.acquire(blocking=False):
            raise _PreconditionError
        network = self._platform.network
        undo.callback(self._network_lock.release)
        undo.callback(network.heal)
        clusters = [[n.host.index for n in self._platform.list_nodes(side)] for side in SIDES]
        if kind == "isolate":
            node.isolate()
        elif kind == "cut_clusters":
            network.cut(*clusters)
        else:
            # Unlike an isolated node, this one still reaches its catalog and the clients.
            peers = set(generator.choice([*clusters, clusters[0] + clusters[1]]))
            groups = generator.sample([{node.host.index}, peers - {node.host.index}], 2)
            network.cut(*groups, one_way=kind == "cut_one_way")

    def _list_coordinators(self) -> list[int]:
        statuses = (transfer.status for transfer in load_latest_transfers(self._directory))
        return [s.coordinator for s in statuses if s is not None and s.state not in FINAL_STATES]

    def _is_fully_replicated(self, side: Side) -> bool:
        try:
            status = self._status_clients[side].get_status()
        except shardwire.DataUnavailableError:
            return False
        return not status.under_replicated_bytes and all(node.is_alive for node in status.nodes)

    def _wait_for_worker(self, node: LocalNode) -> None:
        def is_listening() -> bool:
            with socket.socket() as stream:
                stream.settimeout(_PRECONDITION_TIMEOUT)
                return stream.connect_ex((node.config.host, node.config.data_port)) == 0

        try:
            _wait_for_result(is_listening, _WORKER_RESTART_TIMEOUT)
        except _PreconditionError:
            message = f"{node} did not restart its worker within {_WORKER_RESTART_TIMEOUT} s"
            append_record(self._directory, "runner", Violation("error", message))

    def _restart_crashed_nodes(self, side: Side) -> None:
        for node in self._platform.list_nodes(side):
            if not node.is_running:
                violation = Violation("error", f"{node} exited: {node.read_log()[-600:]}")
                append_record(self._directory, "runner", violation)
                node.start()


def _interrupt_processes(kind: str, targets: Sequence, undo: ExitStack) -> None:
    for target in targets:
        if kind.startswith("kill"):
            target.kill()
            undo.callback(target.start)
        elif kind.startswith("pause"):
            target.pause()
            undo.callback(target.resume)


def _wait_for_result(get_result, timeout: float = _PRECONDITION_TIMEOUT):
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise _PreconditionError
        time.sleep(_POLL_SECONDS)
    return result
