"""Opens the catalog that a node's configuration names."""

import logging
import ssl
from functools import partial
from pathlib import Path

from shardwire.catalog.backend import Backend
from shardwire.catalog.catalog import Catalog
from shardwire.catalog.etcd import EtcdBackend
from shardwire.catalog.sqlite import SqliteBackend
from shardwire.config import CatalogConfig, NodeConfig
from shardwire.errors import CatalogUnavailableError, OutcomeUnknownError, VersionMismatchError
from shardwire.rpc.credentials import create_tls_context, load_key_pair, read_credential
from shardwire.store.index import has_records
from shardwire.system.private_files import ensure_private_directory

logger = logging.getLogger(__name__)

# For an etcd cluster that starts together with the nodes. Each attempt waits at least 0.5 s.
_OPEN_RETRY_COUNT = 100


def create_backend(config: CatalogConfig, writer_name: str) -> Backend:
    if config.sqlite_path:
        return SqliteBackend(Path(config.sqlite_path))
    return EtcdBackend(config.etcd_endpoints, _create_etcd_context(config), writer_name)


def reload_backend_credentials(backend: Backend, config: CatalogConfig) -> None:
    if isinstance(backend, EtcdBackend):
        backend.set_ssl_context(_create_etcd_context(config))


def _create_etcd_context(config: CatalogConfig) -> ssl.SSLContext:
    assert config.ca_file and config.certificate_file and config.key_file
    context = create_tls_context(ssl.PROTOCOL_TLS_CLIENT, read_credential(config.ca_file))
    # Some etcd releases do not offer TLS 1.3.
    context.minimum_version = ssl.TLSVersion.TLSv1_2
    load_key_pair(context, config.certificate_file, config.key_file)
    return context


async def open_catalog(config: NodeConfig) -> Catalog:
    backend = create_backend(config.catalog, writer_name=str(config.node))
    catalog = await _open_with_retries(config, backend)
    # A first start has waited for etcd by now.
    if isinstance(backend, EtcdBackend):
        try:
            await backend.check_versions()
        except VersionMismatchError:
            await catalog.close()
            raise
    return catalog


async def _open_with_retries(config: NodeConfig, backend: Backend) -> Catalog:
    state_directory = Path(config.state_directory)
    store_directory = Path(config.store_directory)
    ensure_private_directory(store_directory)
    has_blocks = has_records(store_directory / "index")
    open_once = partial(
        Catalog.open,
        backend,
        state_directory,
        config.cluster,
        store_directory,
        has_blocks,
        config.catalog.may_initialize,
        config.node,
    )
    for attempt_index in range(_OPEN_RETRY_COUNT):
        try:
            return await open_once()
        except (CatalogUnavailableError, OutcomeUnknownError) as error:
            if attempt_index == 0:
                logger.warning("the first start is waiting for the catalog: %s", error)
    return await open_once()
