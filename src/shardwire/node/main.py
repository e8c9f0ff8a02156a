"""The control process: starts the worker, then serves the control port."""

import asyncio
import gc
import logging
import os
import resource
import signal
from collections.abc import Callable
from contextlib import AsyncExitStack, suppress
from pathlib import Path

import uvloop

from shardwire.catalog.factory import open_catalog
from shardwire.cluster.calls import get_control_monitor
from shardwire.cluster.directory import check_admission
from shardwire.cluster.membership import Membership
from shardwire.concurrency.thread_pool import ThreadPool
from shardwire.concurrency.thread_starts import reserve_threads
from shardwire.config import NodeConfig
from shardwire.context import ControlContext
from shardwire.errors import CatalogUnavailableError, NodeUnreachableError
from shardwire.expressions.time_zones import rule_checks
from shardwire.management.continuity import get_continuity_check
from shardwire.management.releases import check_release
from shardwire.node.logs import configure_logging
from shardwire.node.reload import reload_config
from shardwire.node.services import CONTROL_SERVICES
from shardwire.node.supervisor import WorkerSupervisor
from shardwire.rpc.async_client import AsyncClient
from shardwire.rpc.control_server import ControlServer
from shardwire.rpc.node_credentials import NodeCredentials
from shardwire.security.audit import AuditLog
from shardwire.security.authorizer import Authorizer
from shardwire.security.registry import PrincipalRegistry
from shardwire.security.replication import PrincipalReplicator
from shardwire.security.signer import Signer
from shardwire.system.private_files import ensure_private_directory

logger = logging.getLogger(__name__)

_BLOCKING_THREAD_COUNT = 32


def run_node(
    config: NodeConfig, config_path: Path, on_ready: Callable[[], object] | None = None
) -> None:
    """Run a node until SIGTERM or SIGINT. The calling process must have no other threads.

    SIGHUP reloads the certificates and peers from `config_path`.
    """
    # A reload that is requested during start-up stays pending until the node can apply it.
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP])
    configure_logging(config, "control")
    os.umask(0o077)
    _, max_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptors, max_descriptors))
    ensure_private_directory(Path(config.state_directory))
    # A full collection of the imported modules would pause the process for 150 ms.
    gc.freeze()
    supervisor = WorkerSupervisor(config)
    rule_checks.append(lambda: check_admission(supervisor.view_descriptor))
    try:
        with suppress(asyncio.CancelledError):
            uvloop.run(_serve(config, config_path, supervisor, on_ready))
    finally:
        supervisor.stop()
    logger.info("node stopped")


async def _serve(
    config: NodeConfig,
    config_path: Path,
    supervisor: WorkerSupervisor,
    on_ready: Callable[[], object] | None,
) -> None:
    main_task = asyncio.current_task()
    assert main_task is not None
    reserve_threads(asyncio.get_running_loop())
    asyncio.get_running_loop().set_default_executor(ThreadPool(_BLOCKING_THREAD_COUNT, "blocking"))
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, main_task.cancel)

    async with AsyncExitStack() as resources:
        credentials = NodeCredentials(config, supervisor.settings.certificates)
        context = await _create_context(config, credentials, supervisor, resources)
        context.catalog.guard = get_continuity_check(context)
        # A node must start without a catalog, so that an operator can recover the catalog from it.
        try:
            await context.membership.refresh()
            await context.authorizer.registry.replicator.poll_catalog()
        except CatalogUnavailableError as error:
            logger.warning("starting without a catalog: %s", error)
        await supervisor.wait_until_ready()
        for register_control in CONTROL_SERVICES:
            register_control(context)
        asyncio.get_running_loop().add_signal_handler(
            signal.SIGHUP,
            lambda: context.start_task(
                reload_config(config_path, context, credentials, supervisor)
            ),
        )
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
        listener = context.server.listen(config.bind_host or config.host, config.control_port)
        serving = context.start_task(listener.serve_forever())
        supervising = context.start_task(supervisor.restart_on_failure(context.rpc))
        await context.membership.start(await check_release(context))
        logger.info("node is ready at %s:%d", config.host, config.control_port)
        if on_ready is not None:
            on_ready()
        await asyncio.gather(serving, supervising, context.membership.raise_on_eviction())


async def _create_context(
    config: NodeConfig,
    credentials: NodeCredentials,
    supervisor: WorkerSupervisor,
    resources: AsyncExitStack,
) -> ControlContext:
    signer = Signer(supervisor.settings.secret)
    audit = AuditLog(config.state_directory, config.node)
    resources.push_async_callback(audit.close)
    catalog = await open_catalog(config)
    resources.push_async_callback(catalog.close)
    rpc = AsyncClient(credentials)
    membership = Membership(config, catalog, supervisor.view_descriptor, rpc)
    replicator = PrincipalReplicator(
        config, catalog, membership, rpc, lambda: get_control_monitor(context)
    )

    def check_secret() -> None:
        if context.server.refusal is not None:
            raise NodeUnreachableError(context.server.refusal)

    registry = PrincipalRegistry(config, catalog, replicator)
    authorizer = Authorizer(registry, audit, Signer(signer.secret, check_secret))
    context = ControlContext(
        config=config,
        catalog=catalog,
        membership=membership,
        rpc=rpc,
        authorizer=authorizer,
        audit=audit,
        signer=signer,
        worker=supervisor.health,
        server=ControlServer(
            credentials,
            authorizer.authenticate_token,
            catalog.backend.check_responsive,
            authorizer.predict_caller,
            lambda: catalog.latest_revision,
        ),
    )
    context.server.record_denial = lambda caller, name: audit.record(
        caller, "denied", None, endpoint=name
    )
    resources.push_async_callback(context.rpc.close)
    resources.push_async_callback(context.cancel_tasks)
    return context
