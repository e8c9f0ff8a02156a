"""Client commands for backups. Each polls until it is done, however long that takes."""

from collections.abc import Callable
from contextlib import suppress
from typing import Annotated

from msgspec import Meta

from shardwire.arrays.messages import ArrayRequest, Identifier, MutationRequest
from shardwire.arrays.version_messages import LIST_TAGS
from shardwire.backup import messages
from shardwire.backup.messages import Backup
from shardwire.client.arguments import convert_argument
from shardwire.client.receipt_timer import ReceiptTimer
from shardwire.client.session import Session
from shardwire.errors import (
    RETRYABLE_ERRORS,
    AccessLostError,
    ArrayNotFoundError,
    DataUnavailableError,
    ErrorReason,
    InvalidRequestError,
    OutcomeUnknownError,
    PermissionDeniedError,
    ShardwireError,
)
from shardwire.limits import validate_name
from shardwire.maintenance.messages import JobResponse
from shardwire.model.metadata import generate_id
from shardwire.rpc.endpoint import Endpoint, Request


class BackupCommands:
    _session: Session

    def create_backup(self, name: str, *, verify: bool = True) -> Backup:
        """Save the array's current version in the nodes' backup directories.

        Args:
            verify: Read the files that earlier backups wrote, and replace the damaged ones.
                With False, only their headers and sizes are checked.
        """
        validate_name("array", name)
        verify = convert_argument("verify", verify, bool)
        request = messages.CreateRequest(name, generate_id(), self._session.timeout, verify)
        return self._run_change(messages.CREATE_BACKUP, request)[0]

    def list_backups(self) -> list[Backup]:
        """Return the backups of the arrays that the user may read, oldest first."""
        return self._run_operation(messages.LIST_BACKUPS, messages.ListRequest(generate_id()))

    def verify_backup(self, name: str, *, version: str | None = None) -> Backup:
        """Read and check every file of a backup, by default the newest, and return the backup.

        Raises:
            CorruptDataError: A file is damaged or missing. The message names it.
        """
        validate_name("array", name)
        version = self._resolve_backup_version(name, version)
        request = messages.VerifyRequest(name, generate_id(), self._session.timeout, version)
        return self._run_operation(messages.VERIFY_BACKUP, request)[0]

    def restore_backup(
        self,
        name: str,
        *,
        version: str | None = None,
        replace: bool = False,
        new_name: str | None = None,
    ) -> Backup:
        """Publish a backup's rows atomically as a new version of the array, and return the backup.

        Args:
            version: A `Backup.version`, or a tag of that version. The default is the newest backup.
            replace: Replace the array if it exists, instead of raising ArrayExistsError.
            new_name: Publish the rows under this name instead.
        """
        session = self._session
        replace = convert_argument("replace", replace, bool)
        validate_name("array", name)
        version = self._resolve_backup_version(name, version)
        new_name = name if new_name is None else new_name
        intent = MutationRequest(new_name, session.open_intent(new_name))
        request = messages.RestoreRequest(
            name, intent.intent_id, session.timeout, version, replace, new_name
        )
        stop_renewal, timer = session.lease.hold_record(intent), ReceiptTimer()
        try:
            return self._run_operation(messages.RESTORE_BACKUP, request, timer.record_progress)[0]
        except (ShardwireError, KeyboardInterrupt) as error:
            try:
                if session.abort_intent(intent) and isinstance(error, ShardwireError):
                    return self._run_operation(messages.RESTORE_BACKUP, request)[0]
            except ShardwireError:
                raise OutcomeUnknownError(
                    f"array {new_name!r} may or may not have been restored: {error}"
                ) from error
            timer.check_error(new_name, error)
            raise
        finally:
            stop_renewal()

    def delete_backups(
        self, name: str, *, version: str | None = None, keep: int | None = None
    ) -> list[Backup]:
        """Delete the backup of `version`, or all but the newest `keep`. Return the deleted ones."""
        validate_name("array", name)
        version = self._resolve_backup_version(name, version)
        keep = convert_argument("keep", keep, Annotated[int, Meta(ge=0)] | None)
        request = messages.DeleteRequest(name, generate_id(), self._session.timeout, version, keep)
        return self._run_change(messages.DELETE_BACKUPS, request)

    def _resolve_backup_version(self, name: str, version: str | None) -> str | None:
        """Replace a tag with its version. Backups do not store tags."""
        with suppress(InvalidRequestError):
            convert_argument("version", version, Identifier | None)
            return version
        validate_name("tag", tag_name := convert_argument("version", version, str))
        for tag in self._session.control.call(LIST_TAGS, ArrayRequest(name)).tags:
            if tag.name == tag_name:
                return tag.version
        raise ArrayNotFoundError(f"array {name!r} has no tag {tag_name!r}")

    def _run_change(
        self, endpoint: Endpoint[Request, JobResponse[list[Backup]]], request: Request
    ) -> list[Backup]:
        """Raise OutcomeUnknownError if a poll fails, because the node's job may still complete."""
        has_started = False
        while True:
            try:
                backups = self._session.control.call(endpoint, request, is_mutation=True).result
            except (DataUnavailableError, OutcomeUnknownError) as error:
                if getattr(error.__cause__ or error, "reason", None) == ErrorReason.PARTIAL_EFFECT:
                    raise OutcomeUnknownError(str(error)) from error
                # The job reports its own failure with this class, whatever earlier polls did.
                if type(cause := error.__cause__) is DataUnavailableError:
                    raise cause from None
                is_lost_poll = isinstance(error, RETRYABLE_ERRORS)
                if has_started and is_lost_poll and not isinstance(error, OutcomeUnknownError):
                    raise OutcomeUnknownError(
                        f"{endpoint.name} may or may not have taken effect: {error}"
                    ) from error
                raise
            except PermissionDeniedError as error:
                if not has_started:
                    raise
                raise AccessLostError(
                    f"{endpoint.name} may or may not have taken effect: {error}"
                ) from error
            if backups is not None:
                return backups
            has_started = True

    def _run_operation(
        self,
        endpoint: Endpoint[Request, JobResponse[list[Backup]]],
        request: Request,
        record_progress: Callable[[], None] = lambda: None,
    ) -> list[Backup]:
        while True:
            if (backups := self._session.control.call(endpoint, request).result) is not None:
                return backups
            record_progress()
