"""Checks that a node's configuration suits its host."""

import shutil
from pathlib import Path

from shardwire.config import NodeConfig
from shardwire.errors import InvalidRequestError
from shardwire.system.host_limits import get_memory_limit


def check_memory_budget(config: NodeConfig) -> None:
    """Refuse a budget that the store could reserve but never fill."""
    path = Path(config.store_directory)
    existing_path = next(item for item in (path, *path.parents) if item.exists())
    limits = {
        # A tmpfs without a size limit reports 0.
        f"the size of the file system of {path}": shutil.disk_usage(existing_path).total,
        "the memory limit of this host or cgroup": get_memory_limit(),
    }
    for description, byte_count in limits.items():
        if 0 < byte_count < config.memory_bytes:
            raise InvalidRequestError(
                f"memory_bytes={config.memory_bytes} exceeds {description}, {byte_count} bytes: "
                "lower memory_bytes or raise that limit"
            )
