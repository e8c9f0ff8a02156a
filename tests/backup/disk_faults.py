"""Preloaded into nodes. A file in an array's backup directory fails or blocks a node's writes."""

import errno
import os
import time

from shardwire.backup import directory, file_format, objects


def write_file(path, parts):
    root = path.parents[2 if path.parent.parent.name == "objects" else 1]
    node = os.environ["SHARDWIRE_NODE"]

    def generate_parts():
        yield parts[0]
        if (root / f"full-{node}").exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        while (root / f"blocked-{node}").exists():
            (root / f"waiting-{node}").touch()
            time.sleep(0.02)
        yield from parts[1:]

    file_format.write_file(path, generate_parts())


directory.write_file = objects.write_file = write_file
