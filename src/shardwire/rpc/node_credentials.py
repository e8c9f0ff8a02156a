"""A node's TLS contexts, and the mapping from a peer's certificate to its cluster."""

import ssl
from functools import lru_cache

from cryptography import x509
from cryptography.exceptions import InvalidSignature

from shardwire.config import ANY_NODE, NodeConfig
from shardwire.errors import InvalidRequestError, PermissionDeniedError
from shardwire.rpc.credentials import create_tls_context, get_server_name, read_credential
from shardwire.rpc.endpoint import Access, Caller


class NodeCredentials:
    token = None

    def __init__(self, config: NodeConfig) -> None:
        self.tls = config.tls
        self._config = config
        self._ca_certificates = {config.cluster: read_credential(config.credentials.ca_file)}
        for peer in config.peers:
            self._ca_certificates[peer.cluster] = read_credential(peer.ca_file)
        self._client_contexts: dict[str, ssl.SSLContext] = {}
        self.identify_node = lru_cache(maxsize=4096)(self._identify_node)

    def create_server_context(self) -> ssl.SSLContext:
        trusted = "\n".join(self._ca_certificates.values())
        context = self._create_context(ssl.PROTOCOL_TLS_SERVER, trusted)
        # Users present a token instead of a certificate.
        context.verify_mode = ssl.CERT_OPTIONAL
        # No client resumes sessions, so tickets would only add CPU time to each handshake.
        context.num_tickets = 0
        return context

    def get_client_context(self, cluster: str) -> ssl.SSLContext:
        """Return a context that trusts only the CA of `cluster`."""
        if cluster not in self._client_contexts:
            if cluster not in self._ca_certificates:
                raise PermissionDeniedError(
                    f"cluster {self._config.cluster!r} does not trust cluster {cluster!r}"
                )
            self._client_contexts[cluster] = self._create_context(
                ssl.PROTOCOL_TLS_CLIENT, self._ca_certificates[cluster]
            )
        return self._client_contexts[cluster]

    def _create_context(self, protocol: int, ca_certificates: str) -> ssl.SSLContext:
        context = create_tls_context(protocol, ca_certificates)
        files = self._config.credentials
        try:
            context.load_cert_chain(files.certificate_file, files.key_file)
        except OSError as error:
            raise InvalidRequestError(
                f"cannot load certificate_file {files.certificate_file} "
                f"with key_file {files.key_file}: {error}"
            ) from None
        return context

    def _identify_node(self, der_certificate: bytes) -> Caller:
        """Identify the owner of a certificate that a TLS handshake has verified.

        Only the signing key determines the cluster: a peer's CA can put any name in a certificate.
        """
        certificate = x509.load_der_x509_certificate(der_certificate)
        for cluster, pem in self._ca_certificates.items():
            try:
                certificate.verify_directly_issued_by(x509.load_pem_x509_certificate(pem.encode()))
                names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
            except (ValueError, TypeError, InvalidSignature, x509.ExtensionNotFound):
                continue
            if x509.DNSName(get_server_name(ANY_NODE)) in names.value:
                kind = Access.NODE if cluster == self._config.cluster else Access.PEER
                return Caller(kind, cluster)
        raise PermissionDeniedError(
            f"certificate {certificate.subject.rfc4514_string()!r} is not a trusted node's"
        )
