"""The worker's view of the cluster, read from the file that its control process maintains."""

import os
import threading
from collections.abc import Mapping

from shardwire.catalog.state_files import load_state_file
from shardwire.cluster.members import Member, MemberView, get_view_path
from shardwire.config import NodeConfig


class Directory(MemberView):
    def __init__(self, config: NodeConfig) -> None:
        self._path = get_view_path(config.state_directory)
        self._members = {config.node: Member(config.address, config.failure_domain)}
        self._file_signature = (0, 0, 0)
        self._lock = threading.Lock()

    def _get_members(self) -> Mapping[int, Member]:
        try:
            status = os.stat(self._path)
        except FileNotFoundError:
            return self._members
        signature = (status.st_ino, status.st_mtime_ns, status.st_size)
        with self._lock:
            if signature != self._file_signature:
                self._members = load_state_file(self._path, dict[int, Member]) or self._members
                self._file_signature = signature
            return self._members
