"""Named pandas ranges in files and keys. Each `control` omits the trigger."""
# ruff: noqa: F811

import subprocess
import sys

import pandas as pd

from tests.defects.test_connectors import (
    client,  # noqa: F401
    name,  # noqa: F401
    platform,  # noqa: F401
    with_control,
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


@with_control
def test_partitioned_files_store_no_wrong_labels(client, name, tmp_path, has_trigger):
    """UL1. Consecutive IDs become a RangeIndex, which each file has whole in its metadata."""
    ids = [10, 11, 12, 13 if has_trigger else 99]
    frame = pd.DataFrame({"id": ids, "site": list("abab"), "expected_id": ids}).set_index("id")
    load_partitions(name, frame, tmp_path)

    table = client.read(name).read_all()
    assert "id" not in table.column_names or table["id"] == table["expected_id"]
    result = table.to_pandas()
    assert result.index.name != "id" or list(result.index) == list(result["expected_id"])
