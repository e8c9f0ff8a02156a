"""Opens the catalog that a node's configuration names."""

import logging
import ssl
from pathlib import Path

from shardwire.catalog.backend import Backend
from shardwire.catalog.catalog import Catalog
from shardwire.catalog.etcd import EtcdBackend
from shardwire.catalog.sqlite import SqliteBackend
from shardwire.config import CatalogConfig, NodeConfig
from shardwire.errors import CatalogUnavailableError, OutcomeUnknownError
from shardwire.rpc.credentials import select_key_exchange

logger = logging.getLogger(__name__)

# For an etcd cluster that starts together with the nodes. Each attempt waits at least 0.5 s.
_OPEN_RETRY_COUNT = 100


def create_backend(config: CatalogConfig, writer_name: str) -> Backend:
    if config.sqlite_path:
        return SqliteBackend(Path(config.sqlite_path))
    ssl_context = ssl.create_default_context(cafile=config.ca_file)
    select_key_exchange(ssl_context)
    if config.certificate_file:
        ssl_context.load_cert_chain(config.certificate_file, config.key_file)
    return EtcdBackend(config.etcd_endpoints, ssl_context, writer_name)


async def open_catalog(config: NodeConfig) -> Catalog:
    backend = create_backend(config.catalog, writer_name=str(config.node))
    state_directory = Path(config.state_directory)
    for attempt_index in range(_OPEN_RETRY_COUNT):
        try:
            return await Catalog.open(backend, state_directory)
        except (CatalogUnavailableError, OutcomeUnknownError) as error:
            if attempt_index == 0:
                logger.warning("the first start is waiting for the catalog: %s", error)
    return await Catalog.open(backend, state_directory)
