"""A node's local log of the transactions that it sends to the catalog.

The logs of all nodes, replayed onto a checkpoint, rebuild a lost catalog. A proposal is logged
before it is sent, so recovery also knows of the transactions whose outcome the node never learned.
The log is not synchronized to disk: like the node's blocks, it is complete until the next reboot.
"""

import asyncio
import logging
import struct
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

from msgspec import Struct

from shardwire.catalog.backend import Transaction
from shardwire.catalog.serialization import decode_record, encode_record
from shardwire.catalog.state_files import load_state_file, save_state_file
from shardwire.errors import CorruptDataError
from shardwire.model import generate_id

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

REJECTED = 0
_LENGTH = struct.Struct("<I")
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


class Proposal(Struct, array_like=True, tag=0):
    id: str
    # The latest revision that the node had seen. A commit has a higher one.
    base_revision: int
    puts: dict[str, bytes]
    deletes: list[str]
    # The commit revision, REJECTED, or None if the outcome is unknown.
    revision: int | None = None


class _Outcome(Struct, array_like=True, tag=1):
    id: str
    revision: int


class _Origin(Struct, frozen=True):
    boot_id: str
    revision: int


class LogContents(Struct, frozen=True):
    # The log has all of the node's commits after this revision that no checkpoint has.
    # None if commits of any revision may be missing.
    start_revision: int | None
    proposals: list[Proposal]


class CommitLog:
    def __init__(self, directory: Path) -> None:
        with suppress(OSError):
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self.directory = directory
        self._origin_path = directory / "origin"
        self._boot_id = _BOOT_ID_PATH.read_text()
        # One thread does all file access, in submission order.
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="commit-log")
        self._segment = self._generate_segment_path()
        # An upper bound on the commit revisions in each closed segment, once it is known.
        self._segment_bounds: dict[Path, int | None] = {}

    async def start(self, revision: int) -> None:
        """Declare the log complete after `revision`, unless it already is from an earlier one."""

        def save_origin() -> None:
            if self._load_start_revision() is None:
                with suppress(OSError):
                    save_state_file(self._origin_path, _Origin(self._boot_id, revision))

        await self._run(save_origin)

    async def append_proposal(self, transaction: Transaction, base_revision: int) -> str:
        puts, deletes = dict(transaction.puts), list(transaction.deletes)
        proposal = Proposal(generate_id(), base_revision, puts, deletes)
        await self._run(lambda: self._append_record(proposal))
        return proposal.id

    def append_outcome(self, proposal_id: str, revision: int) -> None:
        self._executor.submit(self._append_record, _Outcome(proposal_id, revision))

    async def load_contents(self) -> LogContents:
        return await self._run(self._load_contents)

    async def list_segments(self) -> list[Path]:
        return await self._run(self._list_segments)

    async def truncate(self, current_revision: int, checkpoint_revision: int) -> None:
        """Close the open segment, and delete the segments that the checkpoint covers.

        A segment gets its bound one call after it is closed, when its proposals have settled.
        """

        def truncate_segments() -> None:
            self._segment = self._generate_segment_path()
            for path in self._list_segments():
                if path not in self._segment_bounds:
                    self._segment_bounds[path] = None
                    continue
                bound = self._segment_bounds.pop(path) or current_revision
                if bound <= checkpoint_revision:
                    path.unlink()
                else:
                    self._segment_bounds[path] = bound

        await self._run(truncate_segments)
        await self.start(current_revision)

    async def close(self) -> None:
        await asyncio.to_thread(self._executor.shutdown)

    async def _run(self, operation: Callable[[], Result]) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, operation)

    def _generate_segment_path(self) -> Path:
        return self.directory / f"{generate_id()}.log"

    def _list_segments(self) -> list[Path]:
        return list(self.directory.glob("*.log"))

    def _load_start_revision(self) -> int | None:
        origin = load_state_file(self._origin_path, _Origin)
        return origin.revision if origin and origin.boot_id == self._boot_id else None

    def _append_record(self, record: Proposal | _Outcome) -> None:
        content = encode_record((record,))
        try:
            with self._segment.open("ab") as file:
                file.write(_LENGTH.pack(len(content)) + content)
        except OSError as error:
            # A full disk must not stop commits. Recovery sees the log as incomplete instead.
            logger.warning("cannot append to the commit log: %s", error)
            with suppress(OSError):
                self._origin_path.unlink()

    def _load_contents(self) -> LogContents:
        records = [record for path in self._list_segments() for record in _read_segment(path)]
        proposals = {record.id: record for record in records if isinstance(record, Proposal)}
        for record in records:
            if isinstance(record, _Outcome) and record.id in proposals:
                proposals[record.id].revision = record.revision
        return LogContents(
            self._load_start_revision(),
            [proposal for proposal in proposals.values() if proposal.revision != REJECTED],
        )


def _read_segment(path: Path) -> Iterator[Proposal | _Outcome]:
    """Yield the records before the first one that a crash left incomplete."""
    with path.open("rb") as file, suppress(struct.error, CorruptDataError):
        while True:
            (length,) = _LENGTH.unpack(file.read(_LENGTH.size))
            yield from decode_record(file.read(length), tuple[Proposal | _Outcome])
