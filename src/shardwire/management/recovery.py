"""Operator recovery of a catalog that lost its contents."""

import asyncio
from collections.abc import Iterable, Mapping
from contextlib import suppress

from msgspec import Struct

from shardwire.arrays import records
from shardwire.arrays.version_records import get_part_keys
from shardwire.catalog import Catalog, decode_record
from shardwire.catalog.backend import KeyRange, get_prefix_stop
from shardwire.catalog.checkpoint import load_checkpoint
from shardwire.catalog.commit_log import LogContents
from shardwire.catalog.identity import IDENTITY_KEY, Identity
from shardwire.catalog.restore import Replay, replay_proposals, restore_catalog
from shardwire.cluster.messages import RecoveryReport, RecoveryRequest
from shardwire.context import ControlContext
from shardwire.errors import (
    CatalogUnavailableError,
    CorruptDataError,
    DataUnavailableError,
    InvalidRequestError,
)
from shardwire.model import NodeAddress, get_original_id
from shardwire.rpc.endpoint import Access, Caller, Empty, Endpoint

_BACKUP_TIMEOUT_SECONDS = 10.0
_RESTORE_TIMEOUT_SECONDS = 600.0
_MAX_CONCURRENT_CALLS = 64


class NodeBackup(Struct, frozen=True):
    cluster_uuid: str
    checkpoint_revision: int
    log: LogContents


GET_BACKUP = Endpoint("cluster.get_backup", Empty, NodeBackup, Access.NODE)
RESTORE_CATALOG = Endpoint("cluster.restore_catalog", RecoveryRequest, RecoveryReport, Access.NODE)


class CatalogRecovery:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._lock = asyncio.Lock()
        self._reports: dict[str, RecoveryReport] = {}

    async def get_backup(self, request: Empty, caller: Caller) -> NodeBackup:
        catalog = self._context.catalog
        checkpoint = await load_checkpoint(catalog)
        log = await catalog.commit_log.load_contents()
        return NodeBackup(catalog.cluster_uuid, checkpoint.revision, log)

    async def recover_catalog(self, request: RecoveryRequest, caller: Caller) -> RecoveryReport:
        """Delegate to the node with the newest checkpoint, which is too large to send."""
        context = self._context
        await context.authorizer.require(caller, "admin", "*")
        backups = await self._fetch_backups()
        node = max(
            backups, key=lambda node: (backups[node].checkpoint_revision, node), default=None
        )
        address = context.config.address if node is None else context.membership.get_address(node)
        report = await context.rpc.call_control(
            address, RESTORE_CATALOG, request, timeout=_RESTORE_TIMEOUT_SECONDS, is_mutation=True
        )
        if not request.dry_run:
            context.audit.record(caller, "recover_catalog", "*", force=request.force)
        return report

    async def restore_catalog(self, request: RecoveryRequest, caller: Caller) -> RecoveryReport:
        catalog = self._context.catalog
        async with self._lock:
            if request.call_id in self._reports:
                return self._reports[request.call_id]
            await _require_lost_catalog(catalog)
            lost_identity = catalog.identity
            values, report = await self._plan_recovery()
            if request.dry_run:
                return report
            if (report.missing_nodes or report.unverified_arrays) and not request.force:
                raise DataUnavailableError(
                    f"the recovered catalog could be stale: nodes {report.missing_nodes} have no "
                    f"complete commit log, and arrays {report.unverified_arrays} may have changed. "
                    "Start those nodes, or accept the last known state with force"
                )
            await restore_catalog(catalog.backend, lost_identity, values)
            self._reports[request.call_id] = report
            return report

    async def _plan_recovery(self) -> tuple[Mapping[str, bytes], RecoveryReport]:
        checkpoint = await load_checkpoint(self._context.catalog)
        logs = {node: backup.log for node, backup in (await self._fetch_backups()).items()}
        proposals = [proposal for log in logs.values() for proposal in log.proposals]
        replay = await asyncio.to_thread(
            replay_proposals, checkpoint, proposals, get_record_meaning
        )
        complete_nodes = {
            node
            for node, log in logs.items()
            if log.start_revision is not None and log.start_revision <= checkpoint.revision
        }
        nodes = {member.node for member in self._context.membership.list_members()}
        return reconcile_arrays(replay, sorted(nodes - complete_nodes))

    async def _fetch_backups(self) -> dict[int, NodeBackup]:
        context = self._context
        semaphore = asyncio.Semaphore(_MAX_CONCURRENT_CALLS)
        backups: dict[int, NodeBackup] = {}

        async def fetch_backup(address: NodeAddress) -> None:
            async with semaphore:
                try:
                    backup = await context.rpc.call_control(
                        address, GET_BACKUP, Empty(), timeout=_BACKUP_TIMEOUT_SECONDS
                    )
                except DataUnavailableError:
                    return
            if backup.cluster_uuid == context.catalog.cluster_uuid:
                backups[address.node] = backup

        members = context.membership.list_members()
        await asyncio.gather(*(fetch_backup(member.address) for member in members))
        return backups


async def _require_lost_catalog(catalog: Catalog) -> None:
    try:
        await catalog.get_revision()
    except CatalogUnavailableError:
        if not catalog.is_lost:
            raise
    else:
        raise InvalidRequestError("the catalog is intact: there is nothing to recover")
    first_array = KeyRange(records.ARRAY_PREFIX, get_prefix_stop(records.ARRAY_PREFIX), limit=1)
    identities, arrays = (await catalog.backend.read([KeyRange(IDENTITY_KEY), first_array])).ranges
    if identities and arrays:
        cluster_uuid = decode_record(identities[0].value, Identity).cluster_uuid
        if cluster_uuid != catalog.cluster_uuid:
            raise InvalidRequestError(
                f"the catalog holds arrays of another cluster ({cluster_uuid=}): "
                "check the catalog endpoints, or empty that catalog first"
            )


def get_record_meaning(key: str, value: bytes | None) -> object:
    """Compaction changes an array's pointer, but not its rows."""
    if value is None or not key.startswith(records.ARRAY_PREFIX):
        return value
    return get_original_id(decode_record(value, records.ArrayPointer).version_id)


def reconcile_arrays(
    replay: Replay, missing_nodes: list[int]
) -> tuple[dict[str, bytes], RecoveryReport]:
    """Repair the array records that a gap in the commit logs left inconsistent."""
    values = {
        key: value
        for key, value in replay.values.items()
        if not key.startswith(records.VERSION_PREFIX) or _has_parts(value, replay.values)
    }
    suspects = _list_array_names(values if missing_nodes else ())
    current_ids: dict[str, str] = {}
    for name in _list_array_names(values):
        if pointer := values.get(records.get_array_key(name)):
            version_id = decode_record(pointer, records.ArrayPointer).version_id
            is_retired = records.get_retired_key(name, version_id) in values
            if records.get_version_key(name, version_id) in values and not is_retired:
                current_ids[name] = version_id
            else:
                # A transaction that no log has replaced or dropped this version.
                del values[records.get_array_key(name)]
                suspects.add(name)
    for key in replay.values:
        if key.startswith(records.VERSION_PREFIX):
            _, name, version_id = key.split("/", 2)
            if current_ids.get(name) != version_id:
                values.update(records.build_mark_retired(name, version_id).puts)
    # Another version's record matters only together with a change of the array's pointer.
    current_keys = {records.get_version_key(*item) for item in current_ids.items()}
    suspects |= _list_array_names(
        key
        for key in replay.uncertain_keys
        if key.startswith(records.ARRAY_PREFIX) or key in current_keys
    )
    report = RecoveryReport(
        arrays=sorted(current_ids), unverified_arrays=sorted(suspects), missing_nodes=missing_nodes
    )
    return values, report


def _has_parts(version_record: bytes, values: Mapping[str, bytes]) -> bool:
    with suppress(CorruptDataError):
        return all(key in values for key in get_part_keys(version_record) or ())
    # Without the record, the nodes would free the rows.
    return True


def _list_array_names(keys: Iterable[str]) -> set[str]:
    prefixes = (records.ARRAY_PREFIX, records.VERSION_PREFIX)
    return {key.split("/")[1] for key in keys if key.startswith(prefixes)}
