"""Registers the backup jobs of the worker process."""

from collections.abc import Callable, Iterator
from functools import partial

from shardwire.backup import messages
from shardwire.backup.copies import check_group
from shardwire.backup.directory import (
    get_array_directory,
    get_backup_root,
    list_array_directories,
    require_ownership,
)
from shardwire.backup.directory_probe import DirectoryProbe
from shardwire.backup.file_format import convert_os_errors
from shardwire.backup.messages import BackupRequest, DirectoryEntry
from shardwire.backup.objects import ObjectFiles, read_object
from shardwire.backup.shards import load_saved_holders, load_shard, measure_shard, save_shard
from shardwire.context import WorkerContext
from shardwire.encoding.tables import list_blocks
from shardwire.maintenance.jobs import Lease, Request, Result, register_job
from shardwire.maintenance.messages import JobResponse
from shardwire.rpc.data_server import DataCall
from shardwire.rpc.endpoint import Empty, Endpoint
from shardwire.system.checksum import compute_checksum


def register_worker(context: WorkerContext) -> None:
    get_directory = partial(get_array_directory, context.config)
    probe = DirectoryProbe(context.config)

    def register(
        endpoint: Endpoint[Request, JobResponse[Result]],
        run_job: Callable[[Request, Lease], Result],
        *,
        uses_directory: bool = True,
    ) -> None:
        def run_file_job(request: Request, lease: Lease) -> Result:
            with convert_os_errors(get_backup_root(context.config)):
                return run_job(request, lease)

        check = probe.check_responsive if uses_directory else lambda: None
        register_job(context, endpoint, run_file_job, check_available=check)

    def list_directory(request: messages.DirectoryRequest, _: Lease) -> list[DirectoryEntry]:
        # Every operation starts with this call.
        require_ownership(context.config)
        if request.array is not None:
            return get_directory(request.array).list_entries()
        directories = list_array_directories(context.config)
        return [entry for directory in directories for entry in directory.list_entries()]

    def begin_backup(request: messages.BeginRequest, _: Lease) -> Empty:
        require_ownership(context.config, claims=True)
        get_directory(request.array).begin_backup(request.backup_id, request.owner)
        return Empty()

    def write_record(request: messages.WriteRecordRequest, _: Lease) -> Empty:
        get_directory(request.array).write_record(request.backup_id, request.record)
        return Empty()

    def read_record(request: BackupRequest, _: Lease) -> messages.BackupRecord:
        return get_directory(request.array).read_record(request.backup_id)

    def remove_records(request: messages.RemoveRequest, _: Lease) -> Empty:
        directory = get_directory(request.array)
        directory.remove_records(directory.list_removable_ids(request.backup_ids, request.owner))
        return Empty()

    def remove_backups(request: messages.RemoveRequest, lease: Lease) -> Empty:
        def iterate_kept_ids() -> Iterator[str]:
            yield from request.kept_object_ids
            for shard in request.kept_shards:
                lease.require_valid()
                yield from load_saved_holders(context, request.array, shard)

        directory = get_directory(request.array)
        backup_ids = directory.list_removable_ids(request.backup_ids, request.owner)
        if backup_ids or request.lacks_backups:
            directory.remove_backups(backup_ids, iterate_kept_ids())
        return Empty()

    def send_object(request: messages.ObjectRequest, call: DataCall) -> messages.BlockSizes:
        probe.check_responsive()
        path = get_directory(request.array).get_object_path(request.object_id)
        blocks = list_blocks(read_object(path, request.object_id), 0)
        call.reply_payload = list(blocks)
        return messages.BlockSizes(list(map(len, blocks)), list(map(compute_checksum, blocks)))

    files = ObjectFiles(context)
    register(messages.LIST_DIRECTORY, list_directory)
    register(messages.BEGIN_BACKUP, begin_backup)
    register(messages.SAVE_SHARD, partial(save_shard, context), uses_directory=False)
    register(messages.SAVE_OBJECTS, files.save_objects)
    register(messages.WRITE_RECORD, write_record)
    register(messages.READ_RECORD, read_record)
    register(messages.CHECK_GROUP, partial(check_group, context), uses_directory=False)
    register(messages.CHECK_OBJECTS, files.check_objects)
    register(messages.MEASURE_SHARD, partial(measure_shard, context), uses_directory=False)
    register(messages.LOAD_SHARD, partial(load_shard, context), uses_directory=False)
    register(messages.FIND_BASES, files.find_bases, uses_directory=False)
    register(messages.LOAD_OBJECTS, files.load_objects)
    register(messages.REMOVE_RECORDS, remove_records)
    register(messages.REMOVE_BACKUPS, remove_backups)
    context.server.register(messages.READ_OBJECT, send_object)
