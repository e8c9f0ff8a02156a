"""The contents of a node's credential files, which outlast changes to those files."""

import ssl

from msgspec import Struct

from shardwire.config import NodeConfig
from shardwire.errors import InvalidRequestError
from shardwire.rpc.credentials import read_credential
from shardwire.system.processes import create_memory_file


class CertificateFiles(Struct, frozen=True):
    # PEM text by cluster. It has two CA certificates while the cluster rotates them.
    bundles: dict[str, str]
    certificate: str
    key: str
    job_tokens: dict[str, str]

    def __repr__(self) -> str:
        return f"CertificateFiles(clusters={list(self.bundles)})"

    def load_key_pair(self, context: ssl.SSLContext, config: NodeConfig) -> None:
        """The ssl module reads keys only from paths."""
        try:
            descriptor = create_memory_file("key-pair")
            with open(descriptor, "w", encoding="latin-1") as file:
                file.write(f"{self.certificate}\n{self.key}\n")
                file.flush()
                context.load_cert_chain(f"/proc/self/fd/{descriptor}")
        except OSError as error:
            raise _build_key_pair_error(config, error) from None


def _build_key_pair_error(config: NodeConfig, cause: Exception) -> InvalidRequestError:
    return InvalidRequestError(
        f"cannot load certificate_file {config.credentials.certificate_file} "
        f"with key_file {config.credentials.key_file}: {cause}"
    )


def read_certificate_files(config: NodeConfig) -> CertificateFiles:
    paths = config.credentials
    bundles = {config.cluster: read_credential(paths.ca_file)}
    bundles |= {peer.cluster: read_credential(peer.ca_file) for peer in config.peers}
    try:
        certificate = read_credential(paths.certificate_file)
        # OpenSSL ignores any text outside the PEM block.
        key = read_credential(paths.key_file, "latin-1")
    except InvalidRequestError as error:
        raise _build_key_pair_error(config, error) from None
    tokens = {p.cluster: read_credential(p.token_file) for p in config.peers if p.token_file}
    return CertificateFiles(bundles, certificate, key, tokens)
