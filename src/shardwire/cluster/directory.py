"""The worker's view of the cluster, which its control process maintains in shared memory."""

import os
import struct
from collections.abc import Mapping

from shardwire.catalog import decode_record, encode_record
from shardwire.cluster.members import Member, MemberView
from shardwire.concurrency.locks import create_short_lock
from shardwire.config import NodeConfig
from shardwire.errors import NodeUnreachableError
from shardwire.system.checksum import compute_checksum
from shardwire.system.processes import create_memory_file

# The first byte says whether the node has passed the release check.
_HEADER_OFFSET = 1
# The size and the checksum of the record that follows.
_HEADER = struct.Struct("<QQ")


def create_view_file() -> int:
    """Return an inheritable descriptor."""
    os.set_inheritable(descriptor := create_memory_file("members"), True)
    return descriptor


def publish_view(descriptor: int, members: Mapping[int, Member]) -> None:
    """Takes no lock, which a hung worker could hold. Readers ignore a partial write."""
    record = encode_record(members)
    os.pwrite(
        descriptor, _HEADER.pack(len(record), compute_checksum(record)) + record, _HEADER_OFFSET
    )


def publish_admission(descriptor: int, is_admitted: bool) -> None:
    os.pwrite(descriptor, bytes([is_admitted]), 0)


def check_admission(descriptor: int) -> None:
    """Make the caller use another node, unless this one has its cluster's release."""
    if os.pread(descriptor, 1, 0) != bytes([True]):
        raise NodeUnreachableError(
            "the node has not confirmed that it has its cluster's tzdata and secret"
        )


class Directory(MemberView):
    def __init__(self, config: NodeConfig, descriptor: int) -> None:
        self._descriptor = descriptor
        self._members = {config.node: Member(config.address, config.failure_domain)}
        self._header = b""
        self._lock = create_short_lock()

    def _get_members(self) -> Mapping[int, Member]:
        header = os.pread(self._descriptor, _HEADER.size, _HEADER_OFFSET)
        with self._lock:
            if header != self._header:
                size, checksum = _HEADER.unpack(header)
                record = os.pread(self._descriptor, size, _HEADER_OFFSET + _HEADER.size)
                if compute_checksum(record) == checksum:
                    self._members, self._header = decode_record(record, dict[int, Member]), header
            return self._members
