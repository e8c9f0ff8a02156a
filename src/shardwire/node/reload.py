"""Applies changed certificates and trusted clusters to a running node."""

import logging
from pathlib import Path

from msgspec.structs import asdict, replace

from shardwire.catalog.factory import reload_backend_credentials
from shardwire.config import load_config
from shardwire.context import ControlContext
from shardwire.errors import ShardwireError
from shardwire.node.supervisor import WorkerSupervisor
from shardwire.rpc.credential_files import read_certificate_files
from shardwire.rpc.node_credentials import NodeCredentials

logger = logging.getLogger(__name__)


async def reload_config(
    path: Path, context: ControlContext, credentials: NodeCredentials, supervisor: WorkerSupervisor
) -> None:
    """An invalid file leaves the node as it was."""
    try:
        loaded = load_config(path)
        config = replace(context.config, peers=loaded.peers, credentials=loaded.credentials)
        certificates = read_certificate_files(config)
        credentials.load_files(config, certificates)
    except ShardwireError as error:
        logger.error("the configuration was not reloaded: %s", error)
        return
    context.config = config
    context.authorizer.registry.set_initial_principals(config)
    await supervisor.update_config(config, certificates)
    try:
        reload_backend_credentials(context.catalog.backend, config.catalog)
    except ShardwireError as error:
        logger.error("the catalog's certificates were not reloaded: %s", error)
    if keys := [key for key, value in asdict(loaded).items() if value != getattr(config, key)]:
        logger.warning("changes to %s take effect after a restart", keys)
    logger.info("reloaded certificates and peers %s", [peer.cluster for peer in config.peers])
