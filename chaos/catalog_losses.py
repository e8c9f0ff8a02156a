"""Gives etcd old or no data, between joins, replacements and outages, while clients write.

Each episode starts from a healthy cluster, and ends with every node back. Only a forced recovery
may then have moved an acknowledged change to a fork.
"""

import math
import random
import re
import shutil
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from ipaddress import IPv4Address
from pathlib import Path

from msgspec.structs import replace

import shardwire
from chaos.catalog_workload import Exemptions, Writer
from chaos.runner import ERROR_MARKERS
from shardwire.local.node import LocalNode

_CLUSTER = "lab"
_NODE_COUNTS = range(2, 7)
# One writer for each. An array with one copy can change while only one node runs.
_REPLICA_COUNTS = (1, 2, 2)
_CALL_TIMEOUT_SECONDS = 3
_HEALING_SECONDS = 90
# Longer than a node takes to free the blocks that its catalog does not list.
_COLLECTION_SECONDS = 8
# Longer than the nodes take to report a failure.
_REPORT_SECONDS = 5
# A replacement's address follows that of the host by this much.
_ADDRESS_STRIDE = 8
# A replacement exits with this if the old host has booted before it could register.
_REFUSED_START = re.compile(r"^shardwire.errors.* stop that host first$", re.MULTILINE)


def run_catalog_losses(
    seed: int, episode_count: int, directory: Path
) -> tuple[list[str], Counter[str]]:
    """Return the violations, and the counts of steps and outcomes."""
    generator = random.Random(seed)
    with shardwire.LocalPlatform(
        {_CLUSTER: generator.choice(_NODE_COUNTS[:3])},
        catalog="etcd",
        node_memory_bytes=256 << 20,
        core_count=2,
        poll_interval_scale=1,
        min_shard_bytes=0,
    ) as platform:
        violations, totals = [], Counter()
        for index in range(episode_count):
            episode = _Episode(platform, generator, f"episode{index}", totals)
            if violations := episode.run_steps():
                break
        for node in platform.list_nodes(_CLUSTER):
            (path := directory / f"node-{node.config.node}.log").write_text(node.read_log())
            log = node.read_log()
            if sum(map(log.count, ERROR_MARKERS)) > len(_REFUSED_START.findall(log)):
                violations.append(f"{path} has a traceback")
    return violations, totals


class _Episode:
    def __init__(
        self,
        platform: shardwire.LocalPlatform,
        generator: random.Random,
        name: str,
        totals: Counter,
    ) -> None:
        self._platform = platform
        self._etcd = platform.get_catalog(_CLUSTER)
        self._random = generator
        self._name = name
        self._totals = totals
        self._exemptions = Exemptions()
        self._paused_nodes: list[LocalNode] = []
        # A host whose node ID another host has taken. It still has its state and memory.
        self._old_host: LocalNode | None = None
        self._stale_nodes: list[LocalNode] = []
        self._status: object = None
        self._violations: list[str] = []
        self._joins = ThreadPoolExecutor(1)
        self._writers = [
            Writer(
                f"{name}_{index}",
                replicas,
                self._connect,
                self._exemptions,
                random.Random(generator.random()),
            )
            for index, replicas in enumerate(_REPLICA_COUNTS)
        ]

    def run_steps(self) -> list[str]:
        writers, stop_event = self._writers, threading.Event()
        with self._connect(_HEALING_SECONDS) as client:
            for writer in writers:
                client.write(writer.name, {"number": [-1]}, replicas=writer.replicas)
        with ThreadPoolExecutor(len(writers)) as pool:
            futures = [pool.submit(writer.run_calls, stop_event) for writer in writers]
            try:
                for step in self._random.choice([self._draw_steps, self._draw_override_steps])():
                    time.sleep(self._random.choice([0.1, 1, 4]))
                    self._run_step(step)
                is_healthy = self._heal_cluster()
                time.sleep(_COLLECTION_SECONDS)
            finally:
                stop_event.set()
                self._joins.shutdown(wait=False)
        for future in futures:
            future.result()
        if not is_healthy:
            return [f"unhealthy {_HEALING_SECONDS} s after every node started: {self._status}"]
        with self._connect(_HEALING_SECONDS) as client:
            self._check_old_host(client)
            for writer in writers:
                writer.check_results(client)
                self._totals += writer.outcomes
                self._violations += writer.violations
            if not self._violations:
                self._check_collection(client)
        return self._violations

    def _check_old_host(self, client: shardwire.Client) -> None:
        if (old_host := self._old_host) is None:
            return
        if any(node.address.host == old_host.config.host for node in client.get_status().nodes):
            self._violations.append(f"the replaced host of {old_host} has its node ID back")
        old_host.kill(wipe=True)
        shutil.rmtree(old_host.config.state_directory)

    def _check_collection(self, client: shardwire.Client) -> None:
        """Drop every array. Nodes must then free all blocks, whatever the recoveries missed."""
        for name in client.list_arrays():
            self._totals["forks"] += "@fork-" in name
            for tag in client.list_tags(name):
                client.delete_tag(name, tag.name)
            client.drop(name)
        deadline = time.monotonic() + _HEALING_SECONDS
        while any(used_bytes := [node.used_bytes for node in client.get_status().nodes]):
            if time.monotonic() > deadline:
                self._violations.append(f"without arrays, the nodes still have {used_bytes=}")
                return
            time.sleep(0.5)

    def _draw_changes(self, min_count: int, max_count: int) -> list[Callable[[], object]]:
        changes = [self._stop_node] * 3 + [self._start_node, self._join_node, self._replace_host]
        changes += [self._restart_etcd, self._swap_running_nodes, self._pause_node]
        changes += [self._start_old_host]
        return self._random.choices(changes, k=self._random.randint(min_count, max_count))

    def _draw_steps(self) -> list[Callable[[], object]]:
        steps = self._draw_changes(1, 5)
        steps.insert(self._random.randrange(len(steps) + 1), self._copy_etcd)
        steps.append(self._random.choice([self._erase_etcd, self._restore_etcd]))
        steps += [*self._draw_changes(0, 3), self._start_old_host]
        steps += self._random.choice([[], [self._recover], [self._recover, self._force_recovery]])
        return steps + self._draw_changes(0, 2)

    def _draw_override_steps(self) -> list[Callable[[], object]]:
        """Some nodes miss the last commits, and are then the only ones that a recovery can ask."""
        steps = [self._stop_some_nodes]
        steps += self._random.choices(
            [self._join_node, self._replace_host, self._restart_etcd], k=self._random.randint(0, 1)
        )
        steps.insert(self._random.randrange(len(steps) + 1), self._copy_etcd)
        steps += [self._wait_for_commits, self._suspend_running_nodes]
        steps.append(self._random.choice([self._erase_etcd, self._restore_etcd]))
        steps += [self._start_stale_nodes, self._force_recovery, *self._draw_changes(0, 2)]
        second_loss = [self._swap_running_nodes, self._erase_etcd, self._force_recovery]
        return steps + self._random.choice([[], [], [self._erase_etcd], second_loss])

    def _run_step(self, step: Callable[[], object]) -> None:
        name = step.__name__.strip("_")
        try:
            result = step()
        except shardwire.ShardwireError as error:
            name, result = f"{name} (refused)", error
        self._totals[name] += result is not None
        print(f"{time.strftime('%T')} {self._name} {name}: {str(result)[:300]}", flush=True)

    def _heal_cluster(self) -> bool:
        """Start every node, and override nodes only after a lost disk or an earlier override."""
        self._resume_nodes()
        start_time = time.monotonic()
        while (seconds := time.monotonic() - start_time) < _HEALING_SECONDS:
            if self._old_host is not None and seconds > _HEALING_SECONDS / 16:
                # It keeps its ID for as long as the replacement has not registered.
                self._old_host.kill()
            for node in self._list_nodes(is_running=False):
                node.start(wait=False)
            time.sleep(3)
            if self._is_healthy():
                return True
            may_force = seconds > _HEALING_SECONDS / 8
            has_cause = self._exemptions.has_replaced_host or self._exemptions.is_forced
            force = self._force_recovery if has_cause else self._discard_unknown_outcomes
            self._run_step(force if may_force else self._recover)
        return False

    def _is_healthy(self) -> bool:
        with suppress(shardwire.ShardwireError), self._connect() as client:
            status = self._status = client.get_status()
            hosts = {node.address.host for node in status.nodes if node.is_alive}
            # The copies of lost rows are never restored. The writers judge those rows.
            may_lose_rows = self._exemptions.is_forced or status.lost_row_count > 0
            is_repaired = may_lose_rows or not status.under_replicated_bytes
            nodes = self._platform.list_nodes(_CLUSTER)
            return hosts == {node.config.host for node in nodes} and is_repaired
        return False

    def _connect(self, timeout: float = _CALL_TIMEOUT_SECONDS) -> shardwire.Client:
        """A new client starts with a random node, so that every node gets calls."""
        nodes = self._list_nodes(is_running=True) or self._platform.list_nodes(_CLUSTER)
        if self._old_host is not None and self._old_host.is_running:
            nodes.append(self._old_host)
        config = random.choice(nodes).config
        return shardwire.connect(
            self._platform.get_profile_path(_CLUSTER),
            addresses=[f"{config.host}:{config.control_port}"],
            timeout=timeout,
        )

    def _list_nodes(self, is_running: bool) -> list[LocalNode]:
        """A paused node is in neither list."""
        nodes = self._platform.list_nodes(_CLUSTER)
        return [n for n in nodes if n.is_running == is_running and n not in self._paused_nodes]

    def _pause_node(self) -> object:
        if nodes := self._list_nodes(is_running=True):
            (node := self._random.choice(nodes)).pause()
            self._paused_nodes.append(node)
            return node

    def _resume_nodes(self) -> None:
        while self._paused_nodes:
            self._paused_nodes.pop().resume()

    def _stop_some_nodes(self) -> object:
        nodes = self._list_nodes(is_running=True)
        self._stale_nodes = self._random.sample(nodes, self._random.randint(1, len(nodes) // 2))
        for node in self._stale_nodes:
            node.kill()
        return self._stale_nodes

    def _wait_for_commits(self) -> None:
        """The cluster can also be waiting for a node, so the wait has a limit."""
        time.sleep(_REPORT_SECONDS)
        writer, deadline = self._writers[0], time.monotonic() + _HEALING_SECONDS / 8
        append_count = len(writer.appended)
        while len(writer.appended) <= append_count + 1 and time.monotonic() < deadline:
            time.sleep(0.1)

    def _suspend_running_nodes(self) -> object:
        """Kill each running node, or pause it, so that it returns without a restart."""
        for node in (nodes := self._list_nodes(is_running=True)):
            node.pause()
        for node in nodes:
            if self._random.random() < 1 / 3:
                self._paused_nodes.append(node)
            else:
                node.kill()
        return nodes

    def _start_stale_nodes(self) -> object:
        for node in self._stale_nodes:
            node.start(wait=False)
        time.sleep(_REPORT_SECONDS)
        return self._stale_nodes

    def _stop_node(self) -> object:
        if nodes := self._list_nodes(is_running=True):
            (node := self._random.choice(nodes)).kill()
            return node

    def _start_node(self) -> object:
        if nodes := self._list_nodes(is_running=False):
            (node := self._random.choice(nodes)).start(wait=False)
            return node

    def _swap_running_nodes(self) -> object:
        """The nodes that start then know the least about what the others have done."""
        if not (stopped := self._list_nodes(is_running=False)):
            return None
        for node in self._list_nodes(is_running=True):
            node.kill()
        for node in stopped:
            node.start(wait=False)
        return stopped

    def _join_node(self) -> object:
        """The join continues in the background, because it may have to wait for other nodes."""
        if (index := len(self._platform.list_nodes(_CLUSTER))) + 1 in _NODE_COUNTS:
            self._joins.submit(self._platform.add_node, _CLUSTER)
            return index

    def _replace_host(self) -> object:
        """Give one node another host. A second loss could take both copies of a row."""
        nodes = [n for n in self._platform.list_nodes(_CLUSTER) if n not in self._paused_nodes]
        if self._exemptions.has_replaced_host or not nodes:
            return None
        self._exemptions.has_replaced_host = True
        (node := self._random.choice(nodes)).kill()
        config = node.config
        old_directories = {
            name: f"{getattr(config, name)}-old" for name in ("state_directory", "store_directory")
        }
        for name, path in old_directories.items():
            Path(getattr(config, name)).mkdir(exist_ok=True)
            Path(getattr(config, name)).rename(path)
        old_config = replace(config, **old_directories)
        self._old_host = LocalNode(old_config, self._platform._fork_server, None)
        node.config = replace(
            config,
            host=str(IPv4Address(config.host) + _ADDRESS_STRIDE),
            catalog=replace(config.catalog, may_initialize=False),
        )
        node.start(wait=False)
        return node

    def _start_old_host(self) -> object:
        if self._old_host is not None:
            self._old_host.start(wait=False)
        return self._old_host

    def _copy_etcd(self) -> object:
        for member in self._etcd.members:
            member.pause()
        for member in self._etcd.members:
            shutil.rmtree(copy := member.data_directory.with_suffix(".copy"), ignore_errors=True)
            shutil.copytree(member.data_directory, copy)
        for member in self._etcd.members:
            member.resume()
        return "copied"

    def _restart_etcd(self, erases_data: bool = False, restores_copy: bool = False) -> object:
        for member in self._etcd.members:
            member.kill(wipe=erases_data)
        for member in self._etcd.members if restores_copy else ():
            member.data_directory.with_suffix(".copy").rename(member.data_directory)
        self._etcd.start()
        self._etcd.wait_until_ready()
        return "running"

    def _erase_etcd(self) -> object:
        return self._restart_etcd(erases_data=True)

    def _restore_etcd(self) -> object:
        return self._restart_etcd(erases_data=True, restores_copy=True)

    def _recover(self) -> object:
        if not self._list_nodes(is_running=True):
            return None
        with self._connect() as client:
            return client.recover_catalog(timeout=60)

    def _discard_unknown_outcomes(self) -> object:
        """With every node's log, `force` undoes only commits that no client saw acknowledged."""
        with self._connect() as client:
            report = client.recover_catalog(dry_run=True, timeout=60)
            return client.recover_catalog(force=not report.missing_nodes, timeout=60)

    def _force_recovery(self) -> object:
        if not self._list_nodes(is_running=True):
            return None
        with self._connect() as client:
            try:
                return client.recover_catalog(timeout=60)
            except shardwire.DataUnavailableError:
                self._exemptions.override_time = math.inf
            try:
                self._totals["overrides"] += 1
                return client.recover_catalog(force=True, timeout=60)
            finally:
                self._exemptions.override_time = time.monotonic()
