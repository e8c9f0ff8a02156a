"""Named pandas ranges in files and keys. Each `control` omits the trigger."""
# ruff: noqa: F811

import subprocess
import sys

from tests.files.test_connectors import (
    client,  # noqa: F401
    name,  # noqa: F401
    platform,  # noqa: F401
)

COMMAND = [sys.executable, "-m", "shardwire"]


def run_command(*arguments):
    command = [*COMMAND, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 0, result.stderr
    return result.stdout


def load_partitions(name, frame, directory):
    frame.to_parquet(directory, partition_cols=["site"])
    run_command("load", name, *sorted(directory.glob("*/*.parquet")))
