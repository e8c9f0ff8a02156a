"""Coordinates a backup: pin a version, save its shards, and then write the record."""

import time
from contextlib import ExitStack, suppress

from msgspec.structs import replace

from shardwire.arrays.layout import MAX_SHARDS_PER_NODE
from shardwire.arrays.leases import get_lease
from shardwire.arrays.messages import LEASE_TTL_SECONDS
from shardwire.arrays.pins import PIN_PREFIX, acquire_pin, release_pin
from shardwire.backup import messages
from shardwire.backup.copies import count_required_copies
from shardwire.backup.deficits import record_copy_count
from shardwire.backup.directory import describe_backup
from shardwire.backup.health import check_files
from shardwire.backup.inventory import (
    build_node_error,
    build_set_newest_id,
    load_inventory,
    load_newest_id,
    run_on_nodes,
)
from shardwire.backup.messages import Backup, BackupRecord, Check, CreateRequest, KeyObject
from shardwire.backup.operations import build_effect_marker, commit_with_lock, retry_step
from shardwire.cluster.tasks import map_concurrently
from shardwire.context import ControlContext
from shardwire.errors import (
    ConflictError,
    DataUnavailableError,
    NodeUnreachableError,
    ShardwireError,
)
from shardwire.maintenance.jobs import run_job
from shardwire.model.metadata import Shard, Version, generate_id, get_original_id
from shardwire.rpc.endpoint import Caller
from shardwire.scan.keys import get_key_object_id
from shardwire.security.principals import build_authorization


async def create_backup(
    context: ControlContext, request: CreateRequest, caller: Caller
) -> list[Backup]:
    return [await _Creation(context, request, caller).run()]


class _Creation:
    def __init__(self, context: ControlContext, request: CreateRequest, caller: Caller) -> None:
        self._caller = caller
        self._context = context
        self._request = request
        self._pin_id = f"backup:{generate_id()}"
        self._saved_shards: set[Shard] = set()
        self._written_bytes = 0

    async def run(self) -> Backup:
        context, request = self._context, self._request
        version = await self._pin_version()
        lease = ExitStack()
        lease.enter_context(get_lease(context).hold_record(PIN_PREFIX + self._pin_id))
        try:
            earlier_ids = (await load_inventory(context, request.array)).backup_ids
            if newest_id := await load_newest_id(context, request.array):
                earlier_ids.add(newest_id)
            # The newest backup must sort last even if this node's clock is behind.
            times = [time.time_ns() // 1000, *(int(key.split("-")[0]) + 1 for key in earlier_ids)]
            backup_id = f"{max(times):017}-{get_original_id(version.id)}"
            return await retry_step(lambda: self._write_backup(backup_id), request.timeout_seconds)
        finally:
            lease.close()
            with suppress(ShardwireError):
                await release_pin(context.catalog, self._pin_id)

    async def _pin_version(self) -> Version:
        """Take or renew the pin, and return its version with the current holders."""
        context, array = self._context, self._request.array
        return await acquire_pin(
            context.catalog,
            self._pin_id,
            array,
            ttl=LEASE_TTL_SECONDS,
            holder=context.config.cluster,
        )

    async def _write_backup(self, backup_id: str) -> Backup:
        context, array = self._context, self._request.array
        begin = messages.BeginRequest(array, backup_id, context.catalog.cluster_uuid)
        nodes = frozenset(await run_on_nodes(context, messages.BEGIN_BACKUP, begin))

        async def save_shard(shard: Shard) -> None:
            job = messages.ShardBackupRequest(array, backup_id, shard, nodes, self._request.verify)
            try:
                byte_count = await run_job(
                    context, shard.manifest_holders, messages.SAVE_SHARD, job
                )
            except DataUnavailableError:
                if shard in (await self._pin_version()).shards:
                    raise
            else:
                self._written_bytes += byte_count
                self._saved_shards.add(shard)

        # Repair may move the version's copies meanwhile, which replaces their shards.
        while True:
            version = await self._pin_version()
            shards = {shard for shard in version.shards if shard.manifest_id} - self._saved_shards
            if not shards:
                break
            await map_concurrently(save_shard, shards, MAX_SHARDS_PER_NODE * len(nodes))

        members = tuple(m.node for m in context.membership.list_members() if not m.is_draining)
        keys = await self._save_keys(backup_id, version.key_digest, nodes)
        absent = tuple(m.node for m in context.membership.list_members() if m.node not in nodes)
        record = BackupRecord(version, members, 0, keys, absent)
        await self._add_copies(backup_id, record, nodes)
        record = replace(record, written_bytes=self._written_bytes)
        # Another node may have finished this operation during a pause of this one.
        authorization = build_authorization(self._caller, ("admin", array))
        await commit_with_lock(context, build_effect_marker(self._request), authorization)
        commit = messages.WriteRecordRequest(array, backup_id, record)
        confirmed = await run_on_nodes(context, messages.WRITE_RECORD, commit, nodes)
        if silent_nodes := sorted(nodes - confirmed.keys()):
            raise ConflictError(f"nodes {silent_nodes} did not store the backup's record")
        versions = [get_original_id(version.id)]
        event = context.audit.build_event(self._caller, "create_backup", array, versions=versions)
        await commit_with_lock(
            context, event | await build_set_newest_id(context, array, backup_id)
        )
        return describe_backup(array, backup_id, record)

    async def _add_copies(
        self, backup_id: str, record: BackupRecord, nodes: frozenset[int]
    ) -> None:
        """Add the copies of holders that are down, lack their blocks or are not yet chosen."""
        context = self._context
        members = [member for member in context.membership.list_members() if member.node in nodes]
        required = count_required_copies(members, record.version.replicas)
        await record_copy_count(context, self._request.array, required, record.version.replicas)
        health = await check_files(
            context, backup_id, record, nodes, Check.HEADER, required, adds_copies=True
        )
        self._written_bytes += health.written_bytes
        has_target = any(not member.is_draining for member in members)
        if problem := health.missing_file or (has_target and health.missing_copy):
            # A node that has failed since an earlier attempt may have had the only file.
            self._saved_shards.clear()
            absent = dict.fromkeys(record.absent_nodes, NodeUnreachableError("it is unreachable"))
            raise build_node_error(health.node_errors | absent, problem)

    async def _save_keys(
        self, backup_id: str, digest: str | None, nodes: frozenset[int]
    ) -> KeyObject | None:
        """Only a refresh needs the keys, so their loss does not prevent a backup of the rows."""
        if digest is None:
            return None
        request, object_id, holders = self._request, get_key_object_id(digest), []
        job = messages.SaveObjectsRequest(request.array, backup_id, (object_id,), request.verify)
        for node in sorted(nodes):
            results = await run_job(self._context, [node], messages.SAVE_OBJECTS, job)
            self._written_bytes += results.written_bytes
            holders += [node] * (not results.failures)
        return KeyObject(object_id, tuple(holders)) if holders else None
