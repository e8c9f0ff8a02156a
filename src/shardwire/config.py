"""The configuration of one node."""

from pathlib import Path
from typing import Annotated, Literal, TypeVar

from msgspec import Meta, Struct, field
from msgspec.structs import asdict, replace

from shardwire.errors import InvalidRequestError
from shardwire.limits import suggest_name, validate_name
from shardwire.model.metadata import NodeAddress
from shardwire.system.host_limits import count_cores
from shardwire.system.toml_files import load_toml, save_toml

# The node ID in a seed address, where any node of the cluster may answer.
ANY_NODE = -1
# A core_count that load_config replaces with the number of cores on the node's host.
ALL_CORES = 0
DEFAULT_MIN_SHARD_BYTES = 512 << 10

Section = TypeVar("Section", bound=Struct)
Port = Annotated[int, Meta(ge=1, le=65535)]
PositiveInt = Annotated[int, Meta(ge=1)]


class CatalogConfig(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """Either a SQLite file or etcd URLs, with the TLS files that etcd requires."""

    sqlite_path: str | None = None
    etcd_endpoints: tuple[str, ...] = ()
    ca_file: str | None = None
    certificate_file: str | None = None
    key_file: str | None = None
    # False on a node that joins an existing cluster, for which an empty catalog is a lost one.
    may_initialize: bool = True

    def __post_init__(self) -> None:
        if bool(self.sqlite_path) == bool(self.etcd_endpoints):
            raise InvalidRequestError("catalog needs exactly one of sqlite_path and etcd_endpoints")
        has_files = self.ca_file and self.certificate_file and self.key_file
        for url in self.etcd_endpoints:
            if not (has_files and url.startswith("https://")):
                raise InvalidRequestError(
                    f"etcd endpoint {url!r} needs https, ca_file, certificate_file and key_file"
                )


class CredentialsConfig(Struct, frozen=True, kw_only=True):
    ca_file: str
    certificate_file: str
    key_file: str
    secret_file: str
    # Authenticates the user "admin" until the catalog has a record for that user.
    admin_token_hash: str


class PeerConfig(Struct, frozen=True, kw_only=True):
    """A trusted cluster. `addresses` are "host:control_port" seeds."""

    cluster: str
    ca_file: str
    addresses: Annotated[tuple[str, ...], Meta(min_length=1)]
    # Patterns that the peer may read until the catalog has a record of its grants.
    initial_read_grants: tuple[str, ...] = ()
    # Grants belong to this ID, so another cluster with the same name does not inherit them.
    id: str = ""
    # In a job cluster, the token that replaces this node's certificate in calls to the peer.
    token_file: str | None = None

    def __post_init__(self) -> None:
        validate_name("cluster", self.cluster)
        for address in self.addresses:
            parse_address(self.cluster, address)


class NodeConfig(Struct, frozen=True, kw_only=True):
    cluster: str
    node: Annotated[int, Meta(ge=0)]
    # The name or address at which clients and other nodes reach this node.
    host: str
    # The local address to listen on, if it differs from `host`.
    bind_host: str | None = None
    control_port: Port
    data_port: Port
    failure_domain: str
    memory_bytes: PositiveInt
    # Keeps all of memory_bytes resident, so that a receiver never waits for new pages. It is off
    # because an idle node then holds its whole budget. Turn it on for a dedicated host, above all
    # a virtual machine. See journal/memory-preallocation.md.
    preallocate: bool = False
    core_count: Annotated[int, Meta(ge=0)] = field(default_factory=count_cores)
    # An array gets at most one shard for each this many logical bytes. 0 uses every node.
    min_shard_bytes: Annotated[int, Meta(ge=0)] = DEFAULT_MIN_SHARD_BYTES
    store_directory: str
    state_directory: str
    # None disables backups. Nodes may share the directory.
    backup_directory: str | None = None
    # False leaves bulk data unencrypted. Every connection still authenticates with TLS.
    tls: bool = True
    log_level: Literal["debug", "info", "warning", "error"] = "info"
    # Multiplies the heartbeat and catalog polling intervals, for machines with many nodes per core.
    poll_interval_scale: Annotated[float, Meta(ge=1)] = 1.0
    catalog: CatalogConfig
    credentials: CredentialsConfig
    peers: tuple[PeerConfig, ...] = ()

    def __post_init__(self) -> None:
        validate_name("cluster", self.cluster)
        clusters = [self.cluster, *(peer.cluster for peer in self.peers)]
        if len(set(clusters)) < len(clusters):
            raise InvalidRequestError(f"cluster and peers must have distinct names: {clusters}")

    @property
    def address(self) -> NodeAddress:
        return NodeAddress(self.cluster, self.node, self.host, self.control_port, self.data_port)

    def get_peer(self, cluster: str) -> PeerConfig:
        peers = {peer.cluster: peer for peer in self.peers}
        if cluster not in peers:
            raise InvalidRequestError(
                f"unknown cluster {cluster!r}: {self.cluster!r} trusts {sorted(peers)}"
                f"{suggest_name(cluster, peers)}"
            )
        return peers[cluster]

    def get_peer_addresses(self, cluster: str) -> list[NodeAddress]:
        """Return control-port seeds. This node is the seed of its own cluster."""
        if cluster == self.cluster:
            return [self.address]
        return [parse_address(cluster, address) for address in self.get_peer(cluster).addresses]


def format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_address(cluster: str, address: str) -> NodeAddress:
    """Convert "host:control_port" to a seed address, which has no node ID or data port."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or not 0 < int(port) < 65536:
        raise InvalidRequestError(f"invalid address {address!r}: expected 'host:port'")
    return NodeAddress(cluster, ANY_NODE, host.strip("[]"), int(port), 0)


def load_config(path: str | Path) -> NodeConfig:
    """Load a node's TOML file. Relative paths in it are relative to its directory."""
    config = _resolve_paths(load_toml(path, NodeConfig), Path(path).absolute().parent)
    return replace(config, core_count=count_cores()) if config.core_count == ALL_CORES else config


def save_config(config: NodeConfig, path: str | Path) -> None:
    save_toml(path, config)


def _resolve_paths(section: Section, directory: Path) -> Section:
    changes: dict[str, object] = {}
    for name, value in asdict(section).items():
        if isinstance(value, str) and name.endswith(("_file", "_path", "_directory")):
            changes[name] = str(directory / value)
        elif isinstance(value, Struct):
            changes[name] = _resolve_paths(value, directory)
        elif name == "peers":
            changes[name] = tuple(_resolve_paths(peer, directory) for peer in value)
    return replace(section, **changes)
