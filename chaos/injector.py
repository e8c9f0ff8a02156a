"""Applies a fault schedule to the processes and namespaces of one local platform."""

import random
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import shardwire
from chaos.client_process import ClientProcess
from chaos.history import RECOVERY_SECONDS, SIDES, Fault, Side, Violation, append_record
from chaos.latency_checks import RECOVERED_SECONDS
from chaos.node_faults import (
    DOWN_SECONDS,
    NodeFaults,
    PreconditionError,
    get_switches,
    interrupt_processes,
    set_switch,
)
from chaos.overload import Overload
from chaos.profiles import Profile
from chaos.schedule import PlannedFault, generate_sequences

_SWITCH_FIELDS = {"corrupt": "corrupts_payloads", "fill_memory": "is_memory_full"}
_INSTANT_KINDS = ("reset", "skew_clock", "cancel_pin", "flip_bits")
_MAX_SKIPPED_COUNT = 10


class Injector:
    def __init__(
        self, platform: shardwire.LocalPlatform, clients: Sequence[ClientProcess], directory: Path
    ) -> None:
        self._platform = platform
        self._clients = clients
        self._directory = directory
        self._node_faults = NodeFaults(platform, directory)
        self._triggered: list[Fault] = []
        self._skipped: list[PlannedFault] = []
        self._stop = threading.Event()

    def inject_faults(self, seed: int, profile: Profile) -> None:
        """Return once at least `profile.fault_count` faults were triggered and all have ended."""
        sequences = generate_sequences(seed, profile)
        with ThreadPoolExecutor(len(sequences)) as pool:
            futures = [pool.submit(self._run_sequence, s, profile) for s in sequences]
            try:
                for future in futures:
                    future.result()
            finally:
                self._stop.set()
        for side in SIDES:
            self._node_faults.restart_crashed_nodes(side)

    def _run_sequence(self, plans: Iterator[PlannedFault], profile: Profile) -> None:
        try:
            for plan in plans:
                if plan.role == "client" and not self._clients:
                    return
                if self._stop.wait(plan.delay):
                    return
                try:
                    if profile.is_sequential:
                        self._node_faults.wait_for_stream(profile.workload.stall_timeout)
                    is_overload = plan.kind == "overload"
                    fault = self._inject_overload(plan) if is_overload else self._inject_fault(plan)
                    append_record(self._directory, "faults", fault)
                    self._triggered += [fault] * fault.is_triggered
                    self._skipped.clear()
                except PreconditionError:
                    self._skipped.append(plan)
                if len(self._skipped) >= _MAX_SKIPPED_COUNT:
                    message = f"{len(self._skipped)} consecutive faults had no permitted target"
                    append_record(self._directory, "runner", Violation("error", message))
                    self._stop.set()
                if len(self._triggered) >= profile.fault_count:
                    self._stop.set()
        except BaseException:
            self._stop.set()
            raise

    def _inject_overload(self, plan: PlannedFault) -> Fault:
        """Return only after the period in which P3 must hold again."""
        side = "source" if plan.role == "sender" else "destination"
        with ExitStack() as resources:
            overload = Overload(self._platform, side, self._directory, resources)
            start = time.monotonic()
            with ExitStack() as undo:
                overload.start_callers(undo)
                time.sleep(plan.duration)
            end = time.monotonic()
            time.sleep(RECOVERY_SECONDS + RECOVERED_SECONDS)
            if not overload.check_results():
                raise PreconditionError
        return Fault(plan.kind, plan.role, side, "all nodes", start, end, True, (start, end))

    def _inject_fault(self, plan: PlannedFault) -> Fault:
        generator = random.Random(plan.seed)
        side, switches = generator.choice(SIDES), None
        with ExitStack() as undo:
            if plan.role == "etcd":
                members = self._choose_members(plan.kind, side, generator)
                target = ",".join(member.data_directory.name for member in members)
                start = time.monotonic()
                undo.callback(self._platform.get_catalog(side).wait_until_ready)
                interrupt_processes(plan.kind, members, undo)
            elif plan.role == "client":
                client = generator.choice(self._clients)
                target, switches, start = client.name, client.switches, time.monotonic()
                if plan.kind == "kill":
                    undo.callback(client.wait_until_ready)
                interrupt_processes(plan.kind, [client], undo)
            else:
                node = self._node_faults.choose_node(plan.kind, plan.role, generator)
                side, switches, start = node.config.cluster, get_switches(node), time.monotonic()
                target = self._node_faults.apply_fault(plan.kind, node, generator, undo)
            if plan.kind in _SWITCH_FIELDS:
                switches.is_triggered = False
                set_switch(switches, _SWITCH_FIELDS[plan.kind], undo)
            applied_time = time.monotonic()
            time.sleep(0 if plan.kind in _INSTANT_KINDS else plan.duration)
            effective_range = (applied_time, time.monotonic())
        return Fault(
            *(plan.kind, plan.role, side, target, start, time.monotonic()),
            is_triggered=plan.kind not in (*_SWITCH_FIELDS, "flip_bits") or switches.is_triggered,
            effective_range=effective_range,
            down_seconds=DOWN_SECONDS.get(plan.kind),
        )

    def _choose_members(self, kind: str, side: Side, generator: random.Random) -> list:
        etcd = self._platform.get_catalog(side)
        if kind.endswith("_quorum"):
            return generator.sample(etcd.members, generator.choice([2, 3]))
        leader = etcd.find_leader()
        followers = [member for member in etcd.members if member is not leader]
        return [leader if kind.endswith("_leader") else generator.choice(followers)]
