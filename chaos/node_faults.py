"""Faults of nodes and links, and the operator actions that must not harm a transfer."""

import random
import shutil
import signal
import socket
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

import shardwire
from chaos.history import FINAL_STATES, SIDES, Request, Side, Violation, append_record
from chaos.switches import Switches, map_switches
from chaos.workload import LatestTransfer, load_latest_transfers
from shardwire.local.node import LocalNode
from shardwire.local.signals import signal_processes

_CLOCK_OFFSETS = (-7 * 86400, -7200, -90, 90, 7200, 7 * 86400)
_PRECONDITION_TIMEOUT = 2.0
_RECOVERY_TIMEOUT = 90.0
_POLL_SECONDS = 0.05
_MIN_REMAINING_ROW_COUNT = 100_000
# The fault that each periodic kind repeats, and the seconds with and without it.
PERIODIC_KINDS = {
    "flap": ("isolate", 2.0, 1.0),
    "flap_clusters": ("cut_clusters", 2.0, 1.0),
    "crash_loop": ("kill", 0.0, 2.0),
    "wipe_loop": ("wipe", 0.0, 2.0),
    "slow_worker": ("pause_worker", 0.2, 0.05),
}
# The longest outage of the kinds that leave a node reachable at intervals.
DOWN_SECONDS = {"flap": 2.0, "flap_clusters": 2.0, "slow_worker": 0.2, "slow_link": 0.2}
_SLOW_LINK_MBIT = 4
# A full queue delays each packet by 0.13 s.
_SLOW_QUEUE_BYTES = 64 << 10
_COMMIT_KINDS = ("wipe_committed", "lose_committed", "revoke_committed")
# P6 covers the loss of one copy, so these wait until the previous loss has been repaired.
_LOSS_KINDS = ("wipe", "wipe_two", "wipe_loop", "flip_bits", *_COMMIT_KINDS)

_BULK_SIGNALS = {
    "kill_bulk": signal.SIGKILL,
    "pause_bulk": signal.SIGSTOP,
    "crash_bulk": signal.SIGTRAP,
}


class PreconditionError(Exception):
    """The planned fault has no target now, or would exceed the fault model."""


@contextmanager
def cut_from_etcd(platform: shardwire.LocalPlatform, node: LocalNode) -> Iterator[None]:
    """Drop only the packets between `node` and etcd's client ports, in the platform's switch."""
    assert node.namespace is not None
    switch = node.namespace.rpartition("-")[0] + "-switch"
    host, etcd_host = node.config.host, platform.network.caller_address
    selectors = []
    for endpoint in platform.get_catalog(node.config.cluster).endpoints:
        port = endpoint.rpartition(":")[2]
        selectors.append(f"from {host} to {etcd_host} ipproto tcp dport {port}")
        selectors.append(f"from {etcd_host} to {host} ipproto tcp sport {port}")

    def change_rules(action: str) -> None:
        commands = "".join(f"rule {action} {each} pref 300 blackhole\n" for each in selectors)
        subprocess.run(["ip", "-n", switch, "-batch", "-"], input=commands, text=True, check=True)

    change_rules("add")
    try:
        yield
    finally:
        change_rules("delete")


class NodeFaults:
    """The platform's clusters must be named "source" and "destination".

    Each method starts a fault, and registers the calls that end it with `undo`.
    """

    def __init__(self, platform: shardwire.LocalPlatform, directory: Path) -> None:
        self._platform = platform
        self._directory = directory
        self._clients = {s: platform.connect(s, timeout=_PRECONDITION_TIMEOUT) for s in SIDES}
        # ShapedNetwork.heal ends every cut, so only one is active at a time.
        self._network_lock = threading.Lock()
        self._grant_lock = threading.Lock()

    def choose_node(self, kind: str, role: str, generator: random.Random) -> LocalNode:
        side = "source" if role == "sender" else "destination"
        self.restart_crashed_nodes(side)
        if kind in _LOSS_KINDS:
            _wait_for_result(lambda: self._is_fully_replicated(side))
        nodes = self._platform.list_nodes(side)
        if role == "coordinator":
            return nodes[generator.choice(_wait_for_result(self._list_running)).status.coordinator]
        return generator.choice(nodes)

    def apply_fault(
        self, kind: str, node: LocalNode, generator: random.Random, undo: ExitStack
    ) -> str:
        """Return the target: a node's index, or the ID of a transfer."""
        nodes = self._platform.list_nodes(node.config.cluster)
        match kind:
            case "kill" | "pause":
                interrupt_processes(kind, [node], undo)
            case "kill_all" | "pause_all":
                interrupt_processes(kind, nodes, undo)
                # Callbacks run in reverse order, so all nodes start before the first is awaited.
                for member in nodes:
                    undo.callback(member.start, wait=False)
            case "wipe":
                _wipe_node(node, undo)
            case "wipe_two":
                _wipe_node(node, undo)
                _wipe_node(generator.choice([n for n in nodes if n is not node]), undo)
            case _ if kind in _COMMIT_KINDS:
                node = self._wipe_committed_receiver(kind, generator, undo)
            case "kill_worker":
                signal_processes(_wait_for_result(lambda: node.pids[1:])[:1], signal.SIGKILL)
                undo.callback(self._wait_for_worker, node)
            case "pause_worker":
                self._pause_worker(node, undo)
            case _ if kind in _BULK_SIGNALS:
                self._signal_bulk_process(node, _BULK_SIGNALS[kind], generator, undo)
            case "slow_link":
                network, hosts = self._platform.network, [node.host.index]
                undo.callback(network.set_link_rate, network.link_mbit, hosts=hosts)
                network.set_link_rate(_SLOW_LINK_MBIT, hosts=hosts, queue_bytes=_SLOW_QUEUE_BYTES)
            case "skew_clock":
                # The offset persists, so that later faults occur while clocks disagree.
                get_switches(node).clock_offset = generator.choice(_CLOCK_OFFSETS)
            case "flip_bits":
                self._flip_bits(node, undo)
            case "drain":
                self._drain_node(node, undo)
            case "revoke":
                self._revoke_grant(undo)
            case "cancel_pin":
                transfer_id = generator.choice(_wait_for_result(self._list_running)).request.id
                self._cancel_pins(transfer_id)
                return transfer_id
            case "cut_catalog":
                undo.enter_context(cut_from_etcd(self._platform, node))
            case "reset":
                node.reset_connections()
            case "isolate" | "cut" | "cut_one_way" | "cut_pair" | "cut_clusters":
                self._cut_network(kind, node, generator, undo)
            case _ if kind in PERIODIC_KINDS:
                self._repeat_fault(kind, node, generator, undo)
        return str(node.config.node)

    def wait_for_stream(self, stall_timeout: float) -> None:
        """Return once a transfer with this timeout has most of its rows left to receive."""

        def is_streaming() -> bool:
            requests = (transfer.request for transfer in self._list_running())
            for request in (each for each in requests if each.stall_timeout == stall_timeout):
                with suppress(shardwire.DataUnavailableError):
                    status = self._clients["destination"].get_transfer(request.id).last_status
                    remaining_count = (1 - status.progress) * status.row_count
                    if status.state == "streaming" and remaining_count > _MIN_REMAINING_ROW_COUNT:
                        return True
            return False

        _wait_for_result(is_streaming, _RECOVERY_TIMEOUT)

    def restart_crashed_nodes(self, side: Side) -> None:
        for node in self._platform.list_nodes(side):
            if not node.is_running:
                self._record_violation("error", f"{node} exited: {node.read_log()[-600:]}")
                node.start()

    def _pause_worker(self, node: LocalNode, undo: ExitStack) -> None:
        """The control process may replace the worker meanwhile."""
        pid = _wait_for_result(lambda: node.pids[1:])[0]
        _signal_process(node, pid, signal.SIGSTOP)
        undo.callback(self._wait_for_worker, node)
        undo.callback(_signal_process, node, pid, signal.SIGCONT)

    def _signal_bulk_process(
        self, node: LocalNode, signal_number: int, generator: random.Random, undo: ExitStack
    ) -> None:
        pid = generator.choice(_wait_for_result(lambda: node.bulk_pids))
        _signal_process(node, pid, signal_number)
        undo.callback(_signal_process, node, pid, signal.SIGCONT)

    def _repeat_fault(
        self, kind: str, node: LocalNode, generator: random.Random, undo: ExitStack
    ) -> None:
        repeated_kind, down_seconds, up_seconds = PERIODIC_KINDS[kind]
        stop = threading.Event()

        def run_cycles() -> None:
            while not stop.is_set():
                with ExitStack() as cycle:
                    self.apply_fault(repeated_kind, node, generator, cycle)
                    stop.wait(down_seconds)
                stop.wait(up_seconds)

        undo.callback(undo.enter_context(ThreadPoolExecutor(1)).submit(run_cycles).result)
        undo.callback(stop.set)

    def _wipe_committed_receiver(
        self, kind: str, generator: random.Random, undo: ExitStack
    ) -> LocalNode:
        """Delay the destination's copies until a pull has committed and lost a receiver."""
        nodes = self._platform.list_nodes("destination")
        with ExitStack() as delay:
            for node in nodes:
                set_switch(get_switches(node), "delays_copies", delay)
            transfers = _wait_for_result(self._list_running)
            request, receivers = _wait_for_result(partial(self._find_unreplicated, transfers))
            if kind == "revoke_committed":
                self._revoke_grant(undo)
                self._cancel_pins(request.id)
            elif generator.random() < 0.5:
                # Some of the copies then exist.
                delay.close()
                time.sleep(generator.uniform(0, 0.02))
            node = nodes[generator.choice(receivers)]
            _wipe_node(node, undo)
        if kind == "lose_committed":
            cause = f"array {request.array!r} was not readable without {node}"
            is_readable = partial(self._is_readable, request.array)
            undo.callback(self._wait_for_recovery, is_readable, "P6", cause)
        return node

    def _is_readable(self, name: str) -> bool:
        try:
            with suppress(shardwire.ArrayNotFoundError):
                self._clients["destination"].read(name).read_all()
        except shardwire.DataUnavailableError:
            return False
        return True

    def _find_unreplicated(
        self, transfers: list[LatestTransfer]
    ) -> tuple[Request, list[int]] | None:
        client = self._clients["destination"]
        transfers += self._list_running()
        for request in {transfer.request for transfer in transfers}:
            with suppress(shardwire.DataUnavailableError, shardwire.ArrayNotFoundError):
                status = client.get_transfer(request.id).last_status
                if status.state == "committed" and status.row_count and not status.is_replicated:
                    shards = client.describe(request.array).shards
                    if receivers := [shard.node for shard in shards if shard.start < shard.stop]:
                        return request, receivers
        return None

    def _flip_bits(self, node: LocalNode, undo: ExitStack) -> None:
        switches = get_switches(node)
        switches.is_triggered = False
        set_switch(switches, "has_flipped_bits", undo)
        cause = f"{node} did not replace its corrupt copies"
        undo.callback(self._wait_for_recovery, lambda: not switches.has_flipped_bits, "P6", cause)

    def _drain_node(self, node: LocalNode, undo: ExitStack) -> None:
        """Erase the node's memory and own backups as soon as `drain_node` has returned."""
        client, index = self._clients[node.config.cluster], node.config.node
        undo.callback(_call_with_retry, client.cancel_drain, index)
        try:
            _call_with_retry(client.drain_node, index, timeout=_RECOVERY_TIMEOUT)
        except TimeoutError as error:
            self._record_violation("error", f"the drain of {node} did not end: {error}")
        else:
            _wipe_node(node, undo)
            if Path(node.config.backup_directory).name == str(index):
                shutil.rmtree(node.config.backup_directory, ignore_errors=True)

    def _revoke_grant(self, undo: ExitStack) -> None:
        _acquire_lock(self._grant_lock, undo)
        client = self._clients["source"]
        undo.callback(_call_with_retry, client.grant_access, "read", "*", cluster="destination")
        _call_with_retry(client.revoke_access, "read", "*", cluster="destination")

    def _cancel_pins(self, transfer_id: str) -> None:
        """The source refuses to release a pin that is a second copy."""
        client = self._clients["source"]
        with suppress(shardwire.ShardwireError):
            for pin in client.list_outbound():
                if pin.transfer_id == transfer_id:
                    client.cancel_outbound(pin.pin_id)

    def _cut_network(
        self, kind: str, node: LocalNode, generator: random.Random, undo: ExitStack
    ) -> None:
        _acquire_lock(self._network_lock, undo)
        network = self._platform.network
        undo.callback(network.heal)
        clusters = [[n.host.index for n in self._platform.list_nodes(side)] for side in SIDES]
        if kind == "isolate":
            node.isolate()
        elif kind == "cut_clusters":
            network.cut(*clusters)
        else:
            # Unlike an isolated node, this one still reaches its catalog and the clients.
            peers = set(generator.choice([*clusters, clusters[0] + clusters[1]]))
            if kind == "cut_pair":
                peers = {generator.choice(sorted(peers - {node.host.index}))}
            groups = generator.sample([{node.host.index}, peers - {node.host.index}], 2)
            network.cut(*groups, one_way=kind == "cut_one_way")

    def _list_running(self) -> list[LatestTransfer]:
        transfers = load_latest_transfers(self._directory)
        return [t for t in transfers if t.status is not None and t.status.state not in FINAL_STATES]

    def _is_fully_replicated(self, side: Side) -> bool:
        try:
            status = self._clients[side].get_status()
        except shardwire.DataUnavailableError:
            return False
        return not status.under_replicated_bytes and all(node.is_alive for node in status.nodes)

    def _wait_for_worker(self, node: LocalNode) -> None:
        def is_listening() -> bool:
            with socket.socket() as stream:
                stream.settimeout(_PRECONDITION_TIMEOUT)
                return stream.connect_ex((node.config.host, node.config.data_port)) == 0

        self._wait_for_recovery(is_listening, "error", f"{node} did not restart its worker")

    def _wait_for_recovery(self, is_done: Callable[[], bool], promise: str, cause: str) -> None:
        try:
            _wait_for_result(is_done, _RECOVERY_TIMEOUT)
        except PreconditionError:
            self._record_violation(promise, f"{cause} within {_RECOVERY_TIMEOUT} s")

    def _record_violation(self, promise: str, message: str) -> None:
        append_record(self._directory, "runner", Violation(promise, message))


def get_switches(node: LocalNode) -> Switches:
    return map_switches(node.config.state_directory)


def set_switch(switches: Switches, name: str, undo: ExitStack) -> None:
    setattr(switches, name, True)
    undo.callback(setattr, switches, name, False)


def interrupt_processes(kind: str, targets: Sequence, undo: ExitStack) -> None:
    for target in targets:
        if kind.startswith("kill"):
            target.kill()
            undo.callback(target.start)
        elif kind.startswith("pause"):
            target.pause()
            undo.callback(target.resume)


def _wipe_node(node: LocalNode, undo: ExitStack) -> None:
    node.kill(wipe=True)
    undo.callback(node.start)


def _acquire_lock(lock: threading.Lock, undo: ExitStack) -> None:
    if not lock.acquire(blocking=False):
        raise PreconditionError
    undo.callback(lock.release)


def _call_with_retry(function: Callable, *arguments, **options) -> None:
    deadline = time.monotonic() + _RECOVERY_TIMEOUT
    is_unknown = False
    while True:
        try:
            return function(*arguments, **options)
        except (shardwire.DataUnavailableError, shardwire.OutcomeUnknownError) as error:
            is_unknown |= isinstance(error, shardwire.OutcomeUnknownError)
            if time.monotonic() > deadline:
                raise
        except shardwire.InvalidRequestError:
            if is_unknown:
                return None  # The earlier call has removed the grant.
            raise
        time.sleep(_POLL_SECONDS)


def _wait_for_result(get_result, timeout: float = _PRECONDITION_TIMEOUT):
    deadline = time.monotonic() + timeout
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise PreconditionError
        time.sleep(_POLL_SECONDS)
    return result


def _signal_process(node: LocalNode, pid: int, signal_number: int) -> None:
    if pid in node.all_pids:
        signal_processes([pid], signal_number)
