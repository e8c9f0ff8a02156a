"""The trusted clusters in the node configurations of a cluster directory."""

import hashlib
from pathlib import Path
from typing import Literal

from msgspec.structs import replace

from shardwire.config import NodeConfig, PeerConfig, save_config
from shardwire.errors import InvalidRequestError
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
    updates = [
        (path, _build_config(path, index, peer, change), peer)
        for directory, peer in peers.items()
        for index, path in enumerate(list_node_configs(directory))
    ]
    for path, config, peer in updates:
        save_config(config, path)
        write_private_file(path.parent / config.get_peer(peer.cluster).ca_file, peer.ca_certificate)


def _build_config(
    path: Path, index: int, peer: ClusterDescription, change: AuthorityChange | None
) -> NodeConfig:
    # load_config would make the relative paths absolute.
    config = load_toml(path, NodeConfig)
    certificates = set(parse_certificates(peer.ca_certificate))
    peer_id = hashlib.sha256(peer.ca_certificate.encode()).hexdigest()[:32]
    others = {other.cluster: other for other in config.peers}
    if previous := others.pop(peer.cluster, None):
        trusted = parse_certificates(read_credential(path.parent / previous.ca_file))
        if change == "rotated" or certificates.issubset(trusted):
            peer_id = previous.id
        elif change is None:
            raise InvalidRequestError(
                f"{config.cluster!r} already trusts a cluster named {peer.cluster!r} with a "
                "different CA. Pass --rotated if it is the same cluster, which keeps its grants, "
                "or --replace to trust this one instead, without grants"
            )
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
