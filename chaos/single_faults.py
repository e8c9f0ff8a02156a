"""Faults that must neither stop a cluster nor need `recover --force`, one at a time, under load.

A *machine* is a node together with an etcd member.
"""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

import shardwire
from chaos.catalog_workload import Exemptions, Writer
from shardwire.local.etcd import EtcdMember
from shardwire.local.node import LocalNode

_CLUSTER = "lab"
_TIMEOUT_SECONDS = 60
_CALL_TIMEOUT_SECONDS = 3
# Long enough for the connections to a silent machine to time out.
_OUTAGE_SECONDS = 15


def run_single_faults(seed: int, node_count: int) -> list[str]:
    """Return the violations. Needs root."""
    with shardwire.LocalPlatform(
        {_CLUSTER: node_count},
        catalog="etcd",
        link_mbit=1000,
        node_memory_bytes=256 << 20,
        core_count=2,
        poll_interval_scale=1,
        min_shard_bytes=0,
    ) as platform:
        return _Run(platform, random.Random(seed)).run_faults()


class _Run:
    def __init__(self, platform: shardwire.LocalPlatform, generator: random.Random) -> None:
        self._platform = platform
        self._etcd = platform.get_catalog(_CLUSTER)
        self._nodes = platform.list_nodes(_CLUSTER)
        self._random = generator

    def run_faults(self) -> list[str]:
        writers = [
            Writer(f"writer_{i}", 2, self._connect, Exemptions(), random.Random(i)) for i in (0, 1)
        ]
        client, stop_event = self._platform.connect(_CLUSTER), threading.Event()
        for writer in writers:
            client.write(writer.name, {"number": [-1]})
        faults = [self._restart_members, self._restart_nodes, self._erase_etcd, self._erase_etcd]
        faults += [self._kill_machine, self._pause_machine, self._isolate_machine]
        faults += [self._reboot_machine]
        self._random.shuffle(faults)
        with ThreadPoolExecutor(len(writers)) as pool:
            futures = [pool.submit(writer.run_calls, stop_event) for writer in writers]
            try:
                for fault in faults:
                    time.sleep(self._random.uniform(2, 7))
                    print(f"{time.strftime('%T')} {fault.__name__.strip('_')}", flush=True)
                    fault()
                    self._wait_for_repair()
            except shardwire.ShardwireError as error:
                return [f"{fault.__name__.strip('_')} stopped the cluster: {error}"]
            finally:
                stop_event.set()
        for future, writer in zip(futures, writers, strict=True):
            future.result()
            writer.check_results(client)
            print(writer.name, dict(writer.outcomes))
        return [violation for writer in writers for violation in writer.violations]

    def _connect(self, node: LocalNode | None = None) -> shardwire.Client:
        config = (node or random.choice(self._nodes)).config
        return shardwire.connect(
            self._platform.get_profile_path(_CLUSTER),
            addresses=[f"{config.host}:{config.control_port}"],
            timeout=_CALL_TIMEOUT_SECONDS,
        )

    def _retry_call(
        self, call: Callable[[shardwire.Client], object], node: LocalNode | None = None
    ) -> None:
        deadline = time.monotonic() + _TIMEOUT_SECONDS
        while True:
            try:
                with self._connect(node) as client:
                    call(client)
                return
            except (shardwire.DataUnavailableError, shardwire.OutcomeUnknownError):
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.2)

    def _wait_for_writes(self, absent_node: LocalNode | None = None) -> None:
        write = partial(
            shardwire.Client.write, name="probe", data={"x": [1]}, mode="replace", replicas=1
        )
        start_time = time.monotonic()
        for node in self._nodes:
            if node is not absent_node:
                self._retry_call(write, node)
        print(f"  writes succeed after {time.monotonic() - start_time:.1f} s", flush=True)

    def _wait_for_repair(self) -> None:
        def check_status(client: shardwire.Client) -> None:
            status = client.get_status()
            if status.under_replicated_bytes or not all(node.is_alive for node in status.nodes):
                raise shardwire.DataUnavailableError(str(status))

        self._etcd.wait_until_ready()
        self._wait_for_writes()
        self._retry_call(check_status)

    @contextmanager
    def _choose_machine(self) -> Iterator[tuple[LocalNode, EtcdMember]]:
        """Node 0 leads the other nodes. The block injects the fault."""
        node = self._random.choice([self._nodes[0], self._random.choice(self._nodes)])
        yield node, self._etcd.find_leader()
        self._wait_for_writes(node)
        time.sleep(_OUTAGE_SECONDS)
        self._wait_for_writes(node)

    def _kill_machine(self) -> None:
        with self._choose_machine() as (node, member):
            member.kill()
            node.kill()
        member.start()
        node.start()

    def _pause_machine(self) -> None:
        with self._choose_machine() as (node, member):
            member.pause()
            node.pause()
        member.resume()
        node.resume()

    def _isolate_machine(self) -> None:
        """The members share one address, so a pause stands for the loss of their own packets."""
        network = self._platform.network
        with self._choose_machine() as (node, member):
            port = member.endpoint.rpartition(":")[2]
            network._update_drop_rules(f"ipproto tcp {side} {port}" for side in ("sport", "dport"))
            member.pause()
            node.isolate()
        network.heal()
        member.resume()

    def _reboot_machine(self) -> None:
        """The node loses its memory, and returns before it is reported."""
        node, member = self._random.choice(self._nodes), self._etcd.find_leader()
        member.kill()
        node.kill(wipe=True)
        member.start()
        node.start()

    def _restart_members(self) -> None:
        for member in self._etcd.members:
            member.kill()
            member.start()
            self._etcd.wait_until_ready()

    def _restart_nodes(self) -> None:
        for node in self._nodes:
            node.kill()
            node.start()

    def _erase_etcd(self) -> None:
        for member in self._etcd.members:
            member.kill(wipe=True)
        self._etcd.start()
        self._etcd.wait_until_ready()
        self._retry_call(shardwire.Client.recover_catalog)
