"""The requests that keep old versions: pins and backups."""

import time

from msgspec.structs import replace

from chaos.history import SIDES, Operation, Request, Side
from chaos.model import Contents
from chaos.workload import Workload

_MAX_DELAY = 1.0
_PIN_COUNT = 4
_BACKUP_COUNT = 3
# Longer than any outage of the profiles with this workload, and the repair after it.
_READ_TIMEOUT = 60.0


class RetentionWorkload(Workload):
    def run_pins(self) -> None:
        """Retire pinned versions and keep reading them. The first pins last for the whole run."""
        pins: list[Request] = []
        while not self._stop.wait(self._random.uniform(0, _MAX_DELAY)):
            if len(pins) == _PIN_COUNT and self._random.random() < 0.3:
                self._release_pin(pins.pop(self._random.randrange(_PIN_COUNT // 2, _PIN_COUNT)))
            if len(pins) < _PIN_COUNT:
                pins += self._pin_and_retire_version()
            else:
                self._execute(self._random.choice(pins))
        for read in pins:
            self._release_pin(read)

    def run_backups(self) -> None:
        while not self._stop.wait(self._random.uniform(0, _MAX_DELAY)):
            if array := self._create_own_array():
                self._use_backups(array.side, array.array)

    def _create_own_array(self) -> Request | None:
        """Return the write or the pull that created it. A pull may still be replicating."""
        if self._random.random() < 0.6:
            write = self._write_array("create", self._random.choice(SIDES), self._generate_name())
            return write.request if write.is_successful else None
        pull = replace(self._generate_pull(), columns=None, replace=False)
        return pull if self._complete_transfer(pull, drop_probability=0) else None

    def _pin_version(self, side: Side, name: str) -> Request | None:
        """Return the request that reads the pinned version."""
        pin = Request("pin", side, name, pin_id=self._generate_name())
        version = self._execute(pin).response.version
        return version and replace(pin, kind="read_pinned", version=version)

    def _pin_and_retire_version(self) -> list[Request]:
        array = self._create_own_array()
        if not (read := array and self._pin_version(array.side, array.array)):
            return []
        if array.kind == "pull" and self._random.random() < 0.4:
            refresh = replace(array, refresh_id=f"{array.array}_refresh", replace=True)
            self._complete_transfer(refresh)
        elif self._random.random() < 0.4:
            self._execute(Request("drop", array.side, array.array))
        else:
            self._mutate_array(array.side, array.array)
        return [read]

    def _release_pin(self, read: Request) -> Operation:
        deadline = time.monotonic() + _READ_TIMEOUT
        while (operation := self._execute(read)).has_error("DataUnavailableError"):
            if time.monotonic() > deadline:
                break
            time.sleep(_MAX_DELAY)
        self._execute(replace(read, kind="unpin"))
        return operation

    def _use_backups(self, side: Side, name: str) -> None:
        """After an error, only a listing says which backups exist."""
        known: dict[str, Contents] = {}
        versions: list[str] = []
        for _ in range(_BACKUP_COUNT):
            if not (read := self._pin_version(side, name)):
                return
            if (contents := self._release_pin(read).response.contents) is None:
                return
            known[read.version] = contents
            version = self._execute(Request("backup", side, name)).response.version
            if version not in known:
                return
            versions = [*(other for other in versions if other != version), version]
            if not self._mutate_array(side, name).is_successful or self._random.random() < 0.3:
                break
        action = self._choose_weighted({"keep": 2, "version": 2, "verify": 3})
        if action == "verify":
            self._execute(Request("verify_backup", side, name, version=version, is_newest=True))
        else:
            target = self._random.choice(versions) if action == "version" else ""
            deletion = Request("delete_backups", side, name, version=target, operand=1)
            if not self._execute(deletion).is_successful:
                return
            versions = [other for other in versions if other != target] if target else [version]
        self._execute(Request("list_backups", side, name))
        for version in self._random.sample(list(known), min(2, len(known))):
            is_newest = versions[-1:] == [version] and self._random.random() < 0.5
            target = self._random.choice([name, self._generate_name()])
            restore = Request("restore", side, target, contents=known[version], source_array=name)
            restore = replace(restore, version=version, is_newest=is_newest)
            self._execute(replace(restore, replace=self._random.random() < 0.8))
            self._execute(Request("read", side, target))
        # The final phase restores the remaining backups.
        if self._random.random() < 0.8:
            self._execute(Request("delete_backups", side, name))
