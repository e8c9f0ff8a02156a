"""The trusted clusters in the node configurations of a cluster directory."""

from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from shardwire.config import NodeConfig, PeerConfig, save_config
from shardwire.errors import InvalidRequestError
from shardwire.model.metadata import generate_id
from shardwire.rpc.credentials import read_credential
from shardwire.security.credentials import parse_certificates
from shardwire.security.provisioning import ClusterDescription, list_node_configs
from shardwire.system.private_files import write_private_file
from shardwire.system.toml_files import load_toml

# Why a trusted name has a new CA: the same cluster rotated it, or another cluster took the name.
AuthorityChange = Literal["rotated", "replaced"]

_MAX_SEED_COUNT = 16


def add_peers(peers: dict[Path, ClusterDescription], change: AuthorityChange | None) -> None:
    """Make each cluster directory trust its peer, without grants. An error changes nothing."""
    updates = []
    for directory, peer in peers.items():
        paths = list_node_configs(directory)
        kept_ids = [_find_kept_id(path, peer, change) for path in paths]
        # If some nodes lack the entry, the others may have been removed before the trust ended.
        # Their ID would revive its grants, as would one that derived from the CA.
        is_trusted = change == "rotated" or None not in kept_ids
        peer_id = next(
            (each for each in kept_ids if is_trusted and each is not None), generate_id()
        )
        updates += [
            (path, _build_config(path, index, peer, peer_id, change), peer)
            for index, path in enumerate(paths)
        ]
    for path, config, peer in updates:
        ca_path = path.parent / config.get_peer(peer.cluster).ca_file
        # After a crash, no entry may lack its file, and no new CA may have a replaced entry's ID.
        if not ca_path.exists():
            write_private_file(ca_path, peer.ca_certificate)
        save_config(config, path)
        write_private_file(ca_path, peer.ca_certificate)


def _find_kept_id(
    path: Path, peer: ClusterDescription, change: AuthorityChange | None
) -> str | None:
    """Return the ID under which the node trusts `peer` already, if it does."""
    config = load_toml(path, NodeConfig)
    if (previous := next((p for p in config.peers if p.cluster == peer.cluster), None)) is None:
        return None
    trusted = parse_certificates(read_credential(path.parent / previous.ca_file))
    if change == "rotated" or set(parse_certificates(peer.ca_certificate)).issubset(trusted):
        return previous.id
    if change is None:
        raise InvalidRequestError(
            f"{config.cluster!r} already trusts a cluster named {peer.cluster!r} with a "
            "different CA. Pass --rotated if it is the same cluster, which keeps its grants, "
            "or --replace to trust this one instead, without grants"
        )
    return None


def _build_config(
    path: Path, index: int, peer: ClusterDescription, peer_id: str, change: AuthorityChange | None
) -> NodeConfig:
    # load_config would make the relative paths absolute.
    config = load_toml(path, NodeConfig)
    certificates = set(parse_certificates(peer.ca_certificate))
    others = {other.cluster: other for other in config.peers}
    previous = others.pop(peer.cluster, None)
    for other in others.values():
        if certificates & set(parse_certificates(read_credential(path.parent / other.ca_file))):
            raise InvalidRequestError(
                f"{config.cluster!r} already trusts a CA of {peer.cluster!r} as {other.cluster!r}"
            )
    # Rotating the seeds spreads the requests over the peer's nodes.
    offset = index % len(peer.addresses)
    addresses = (peer.addresses[offset:] + peer.addresses[:offset])[:_MAX_SEED_COUNT]
    # The operator may have updated the entry since the peer's description was written.
    if previous and change == "rotated":
        addresses = previous.addresses
    elif previous and peer_id == previous.id:
        addresses = tuple(dict.fromkeys(previous.addresses + addresses))
    entry = PeerConfig(
        cluster=peer.cluster,
        ca_file=f"peer-{peer.cluster}.crt",
        addresses=addresses,
        id=peer_id,
    )
    return replace(config, peers=(*others.values(), entry))
