"""A team's credential for its jobs, and the calls that its holder makes to the sources."""

import time
from contextlib import closing
from pathlib import Path

from msgspec import Struct

from shardwire.config import load_config, parse_address
from shardwire.errors import InvalidRequestError, ShardwireError
from shardwire.model.metadata import generate_id
from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.credentials import ClientCredentials, generate_credential_id, read_credential
from shardwire.rpc.endpoint import Empty, Endpoint, Request
from shardwire.rpc.job_tokens import generate_job_token, sign_claims
from shardwire.security.credentials import ClusterAuthority
from shardwire.security.messages import REVOKE_CREDENTIAL, RevokeCredentialRequest
from shardwire.security.provisioning import list_node_configs
from shardwire.system.toml_files import save_toml

MAX_VALID_DAYS = 3650
_REVOCATION_TIMEOUT_SECONDS = 30.0


class Source(Struct, frozen=True):
    cluster: str
    addresses: tuple[str, ...]
    ca_certificate: str
    signed_claims: str


class JobCredential(Struct, frozen=True):
    id: str
    team: str
    tls: bool
    sources: tuple[Source, ...]


def create_credential(directory: Path, valid_days: float, path: Path) -> JobCredential:
    """Write a credential for every cluster that the cluster directory trusts."""
    if not 0 < valid_days <= MAX_VALID_DAYS:
        raise InvalidRequestError(f"the day count must be above 0 and at most {MAX_VALID_DAYS}")
    config = load_config(list_node_configs(directory)[0])
    if not config.peers:
        raise InvalidRequestError(f"{directory} trusts no source: run `shardwire trust` first")
    authority = ClusterAuthority(config.cluster, directory / "authority")
    credential_id = generate_credential_id(time.time() + valid_days * 86400)
    sources = (
        Source(
            peer.cluster,
            peer.addresses,
            read_credential(peer.ca_file),
            sign_claims(authority.sign_message, credential_id, peer.cluster),
        )
        for peer in config.peers
    )
    credential = JobCredential(credential_id, config.cluster, config.tls, tuple(sources))
    # The team can then revoke a credential whose file it has lost.
    save_toml(authority.directory / "credentials" / f"{credential_id}.toml", credential)
    save_toml(path, credential)
    return credential


def revoke_credential(credential: JobCredential) -> None:
    """Ask every source, even if one fails."""
    request, failures = RevokeCredentialRequest(generate_id(), credential.team, credential.id), []
    for source in credential.sources:
        token = generate_job_token(source.signed_claims)
        try:
            call_source(source, token, REVOKE_CREDENTIAL, request, _REVOCATION_TIMEOUT_SECONDS)
        except ShardwireError as error:
            failures.append(f"cluster {source.cluster!r}: {error}")
    if failures:
        raise ShardwireError(f"not every source confirmed the revocation: {'; '.join(failures)}")


def call_source(
    source: Source, token: str, endpoint: Endpoint[Request, Empty], request: Request, timeout: float
) -> None:
    addresses = [parse_address(source.cluster, address) for address in source.addresses]
    credentials = ClientCredentials(source.cluster, source.ca_certificate, token)
    with closing(ControlClient(addresses, credentials, timeout)) as client:
        client.call(endpoint, request, is_mutation=True)
