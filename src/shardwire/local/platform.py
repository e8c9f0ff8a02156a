"""Several clusters on one machine, each node with its own processes, address and memory."""

import os
import subprocess
import tempfile
import time
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

from msgspec.structs import replace

from shardwire.client.client import Client, connect
from shardwire.client.profiles import Profile, save_profile
from shardwire.config import DEFAULT_MIN_SHARD_BYTES, CatalogConfig, NodeConfig, PeerConfig
from shardwire.errors import DataUnavailableError, InvalidRequestError, ShardwireError
from shardwire.limits import suggest_name, validate_name
from shardwire.local import resources
from shardwire.local.cleanup import CleanupProcess
from shardwire.local.etcd import EtcdCluster
from shardwire.local.fork_server import ForkServer
from shardwire.local.network import DEFAULT_QUEUE_BYTES, ShapedNetwork
from shardwire.local.node import LocalNode
from shardwire.rpc.credentials import ClientCredentials
from shardwire.security.credentials import ClusterAuthority

_SEED_COUNT = 16
_MEMBERSHIP_TIMEOUT_SECONDS = 120.0


@dataclass
class _Cluster:
    name: str
    directory: Path
    authority: ClusterAuthority
    etcd: EtcdCluster | None
    # The IP address of each node.
    hosts: list[str]
    initial_node_count: int
    nodes: list[LocalNode] = field(default_factory=list)

    def build_catalog_config(self) -> CatalogConfig:
        if self.etcd is None:
            return CatalogConfig(sqlite_path=str(self.directory / "catalog.sqlite"))
        return self.etcd.config


class LocalPlatform:
    """Start `clusters`, a map from name to node count. Each may read all arrays of the others.

    Everything is removed by `close`, or when the calling process exits for any reason.

    Args:
        catalog: "sqlite", or "etcd" for three members per cluster.
        link_mbit: Put each node in a network namespace with this link rate. Requires root.
        node_memory_bytes: The memory budget of each node.
        tls: False leaves bulk data unencrypted.
        core_count: The size of each node's thread pools.
        queue_bytes: The size of the switch queue in front of each node, with `link_mbit`.
        preload: Modules to import before nodes are forked, for example to inject faults.
        poll_interval_scale: Multiplies the intervals of background polls, which saves CPU time.
        backup_directory: Keep the backups after exit, in one subdirectory of this per cluster.
        min_shard_bytes: The logical size from which an array gets another shard. 0 uses every node.
    """

    def __init__(
        self,
        clusters: Mapping[str, int],
        *,
        catalog: str = "sqlite",
        link_mbit: float | None = None,
        node_memory_bytes: int | None = None,
        tls: bool = True,
        core_count: int | None = None,
        queue_bytes: int = DEFAULT_QUEUE_BYTES,
        preload: Sequence[str] = (),
        poll_interval_scale: float | None = None,
        backup_directory: str | Path | None = None,
        min_shard_bytes: int = DEFAULT_MIN_SHARD_BYTES,
    ) -> None:
        _validate_clusters(clusters)
        if not isinstance(min_shard_bytes, int) or min_shard_bytes < 0:
            raise InvalidRequestError(f"{min_shard_bytes=} must be a non-negative integer")
        if catalog not in ("sqlite", "etcd"):
            raise InvalidRequestError(f"catalog must be 'sqlite' or 'etcd', got {catalog!r}")
        if node_memory_bytes is None:
            node_memory_bytes = resources.choose_node_memory(sum(clusters.values()))
        if core_count is None:
            core_count = resources.choose_core_count(sum(clusters.values()))
        self.node_memory_bytes = _require_positive("node_memory_bytes", int(node_memory_bytes))
        self.core_count = _require_positive("core_count", core_count)
        self.network: ShapedNetwork | None = None
        self._tls = tls
        self._min_shard_bytes = min_shard_bytes
        self._poll_interval_scale = poll_interval_scale or resources.choose_poll_interval_scale(
            sum(clusters.values())
        )
        self._clusters: dict[str, _Cluster] = {}
        self._loopback_hosts = iter(resources.choose_loopback_subnet().hosts())
        self._pid = os.getpid()
        self._resources = ExitStack()
        try:
            self._start_infrastructure(preload)
            self._backup_root = Path(backup_directory or self.directory / ".backups").absolute()
            if link_mbit is not None:
                network = ShapedNetwork(0, link_mbit, queue_bytes)
                self.network = self._network_resources.enter_context(network)
            for name, node_count in clusters.items():
                self._create_cluster(name, node_count, uses_etcd=catalog == "etcd")
            self._start_nodes(list(self._clusters.values()))
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the clients, then remove all processes, shared memory, files and namespaces."""
        # A forked child also leaves its parent's `with` block when it exits.
        if os.getpid() == self._pid:
            self._resources.close()

    def connect(self, cluster: str, **options: Any) -> Client:
        """Return a client of the user "admin". `options` are those of `shardwire.connect`."""
        client = connect(self.get_profile_path(cluster), **options)
        self._resources.callback(client.close)
        return client

    def get_profile_path(self, cluster: str) -> Path:
        """Return a profile file that other processes can pass to `shardwire.connect`."""
        return self._get_cluster(cluster).directory / "profile.toml"

    def get_addresses(self, cluster: str) -> list[str]:
        """Return "host:control_port" for each node."""
        return [f"{host}:{self._control_port}" for host in self._get_cluster(cluster).hosts]

    def get_credentials(self, cluster: str) -> ClientCredentials:
        return self._get_cluster(cluster).authority.get_admin_credentials(tls=self._tls)

    def get_catalog(self, cluster: str) -> EtcdCluster:
        etcd = self._get_cluster(cluster).etcd
        if etcd is None:
            raise InvalidRequestError("get_catalog requires LocalPlatform(catalog='etcd')")
        return etcd

    def list_nodes(self, cluster: str) -> list[LocalNode]:
        return list(self._get_cluster(cluster).nodes)

    def get_node(self, cluster: str, index: int) -> LocalNode:
        nodes = self._get_cluster(cluster).nodes
        if not 0 <= index < len(nodes):
            raise InvalidRequestError(
                f"cluster {cluster!r} has nodes 0 to {len(nodes) - 1}, got index={index}"
            )
        return nodes[index]

    def add_node(self, cluster: str) -> LocalNode:
        """Start a node with the next index, and return once it accepts requests."""
        state = self._get_cluster(cluster)
        state.hosts += self._allocate_hosts(1)
        self._start_nodes([state])
        return state.nodes[-1]

    def remove_on_exit(self, path: Path) -> None:
        self._cleanup.register_path(path)

    def _start_infrastructure(self, preload: Sequence[str]) -> None:
        # Entered first, so that the network outlives the processes that use it.
        self._network_resources = self._resources.enter_context(ExitStack())
        self._cleanup = CleanupProcess()
        self._resources.callback(self._cleanup.close)
        name = f"shardwire-{os.urandom(6).hex()}"
        self.directory = Path(tempfile.gettempdir(), name)
        self.store_directory = resources.SHARED_MEMORY_DIRECTORY / f"{name}-store"
        for directory in (self.directory, self.store_directory):
            self.remove_on_exit(directory)
            directory.mkdir(mode=0o700)
        self._fork_server = ForkServer(preload, self.directory / "fork-server.log")
        self._resources.callback(self._fork_server.close)
        self._cleanup.register_session(self._fork_server.session_id)
        # Each node has its own IP address, so all nodes use the same two ports.
        self._control_port, self._data_port = (
            self._resources.enter_context(resources.reserve_port()).getsockname()[1]
            for _ in range(2)
        )

    def _create_cluster(self, name: str, node_count: int, uses_etcd: bool) -> None:
        directory = self.directory / name
        authority = ClusterAuthority.create(name, directory / "credentials")
        etcd = None
        if uses_etcd:
            [host] = [self.network.caller_address] if self.network else self._allocate_hosts(1)
            etcd = EtcdCluster(
                directory / "etcd", host=host, spawn=self._spawn_process, node_count=node_count
            )
            self._resources.callback(etcd.stop)
            etcd.start()
        hosts = self._allocate_hosts(node_count)
        self._clusters[name] = _Cluster(name, directory, authority, etcd, hosts, node_count)

    def _spawn_process(self, arguments: Sequence[str], **options: Any) -> "subprocess.Popen[bytes]":
        process = subprocess.Popen(arguments, start_new_session=True, **options)
        self._cleanup.register_process(process.pid)
        return process

    def _allocate_hosts(self, host_count: int) -> list[str]:
        if self.network is None:
            return [str(next(self._loopback_hosts)) for _ in range(host_count)]
        return [host.address for host in self.network.add_hosts(host_count)]

    def _start_nodes(self, clusters: Sequence[_Cluster]) -> None:
        """Start a node on each host that has none."""
        new_nodes: dict[str, list[LocalNode]] = {}
        for cluster in clusters:
            if cluster.etcd is not None and not cluster.nodes:
                cluster.etcd.wait_until_ready()
            for index in range(len(cluster.nodes), len(cluster.hosts)):
                config = self._build_node_config(cluster, index)
                node = LocalNode(config, self._fork_server, self.network)
                self._resources.callback(node.detach)
                cluster.nodes.append(node)
                new_nodes.setdefault(cluster.name, []).append(node)
                node.start(wait=False)
            self._save_profile(cluster.name)
        for name, nodes in new_nodes.items():
            for node in nodes:
                node.wait_until_ready()
            self._wait_for_members(name, {node.config.node for node in nodes})

    def _build_node_config(self, cluster: _Cluster, index: int) -> NodeConfig:
        peers, catalog = [], cluster.build_catalog_config()
        for peer in self._clusters.values():
            if peer is not cluster:
                addresses = self.get_addresses(peer.name)
                offset = index % len(addresses)
                peers.append(
                    PeerConfig(
                        cluster=peer.name,
                        ca_file=peer.authority.ca_file,
                        addresses=tuple(addresses[offset:] + addresses[:offset])[:_SEED_COUNT],
                        initial_read_grants=("*",),
                    )
                )
        return NodeConfig(
            cluster=cluster.name,
            node=index,
            host=cluster.hosts[index],
            control_port=self._control_port,
            data_port=self._data_port,
            failure_domain=f"{cluster.name}-{index}",
            memory_bytes=self.node_memory_bytes,
            core_count=self.core_count,
            min_shard_bytes=self._min_shard_bytes,
            poll_interval_scale=self._poll_interval_scale,
            store_directory=str(self.store_directory / f"{cluster.name}-{index}"),
            state_directory=str(cluster.directory / f"node-{index}"),
            backup_directory=str(self._backup_root / cluster.name),
            tls=self._tls,
            # Like `shardwire add-node`: an added node never creates a catalog.
            catalog=replace(catalog, may_initialize=index < cluster.initial_node_count),
            credentials=cluster.authority.issue_node_credentials(index),
            peers=tuple(peers),
        )

    def _save_profile(self, cluster: str) -> None:
        profile = Profile(tuple(self.get_addresses(cluster)), self.get_credentials(cluster))
        save_profile(self.get_profile_path(cluster), profile)

    def _wait_for_members(self, cluster: str, indices: set[int]) -> None:
        deadline = time.monotonic() + _MEMBERSHIP_TIMEOUT_SECONDS
        with connect(self.get_profile_path(cluster)) as client:
            while True:
                try:
                    # This call also makes every node refresh its view of the membership.
                    nodes = client.get_status().nodes
                    missing = indices - {node.node for node in nodes if node.is_alive}
                    if not missing:
                        return
                    cause = f"nodes {sorted(missing)} are not alive"
                except DataUnavailableError as error:
                    cause = str(error)
                if time.monotonic() > deadline:
                    raise ShardwireError(f"cluster {cluster!r} did not start: {cause}")
                time.sleep(0.1)

    def _get_cluster(self, name: str) -> _Cluster:
        if name not in self._clusters:
            raise InvalidRequestError(
                f"unknown cluster {name!r}: the platform has {list(self._clusters)}"
                f"{suggest_name(name, self._clusters)}"
            )
        return self._clusters[name]


def _validate_clusters(clusters: Mapping[str, int]) -> None:
    if not clusters:
        raise InvalidRequestError("clusters must contain at least one cluster")
    for name, node_count in clusters.items():
        validate_name("cluster", name)
        _require_positive(f"the node count of {name!r}", node_count)


def _require_positive(quantity: str, value: int) -> int:
    if not isinstance(value, int) or value < 1:
        raise InvalidRequestError(f"{quantity} must be a positive integer, got {value!r}")
    return value
