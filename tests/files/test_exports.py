"""Exported files: their content, their mode, and interrupted exports."""

import os
import signal
import stat
import subprocess
import time

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from tests.support.cases import list_cases, with_control
from tests.support.commands import COMMAND, check_command, run_command

pytestmark = pytest.mark.clusters(lab=3)


@with_control
def test_export_of_minimum_timestamp_can_be_appended(client, array_name, tmp_path, has_trigger):
    """C7: pd.Timestamp.min is a common sentinel."""
    client.write(array_name, {"time": [pd.Timestamp.min if has_trigger else pd.Timestamp.max]})
    if run_command("export", array_name, path := tmp_path / "rows.csv").returncode != 2:
        check_command("load", array_name, path, "--mode", "append")


@list_cases("signal_number", control=signal.SIGINT, sigterm=signal.SIGTERM, sighup=signal.SIGHUP)
def test_stopped_export_leaves_no_file(client, array_name, tmp_path, signal_number):
    """C6 (no explicit promise): `timeout`, Slurm and a closed terminal send these signals."""
    client.write(array_name, {"x": np.arange(20_000_000)})
    process = subprocess.Popen(
        [*COMMAND, "export", array_name, tmp_path / "rows.csv.gz"],
        preexec_fn=lambda: signal.signal(signal_number, signal.SIG_DFL),
    )
    while not os.listdir(tmp_path) and process.poll() is None:
        time.sleep(0.01)
    time.sleep(0.2)
    process.send_signal(signal_number)
    assert process.wait(60) != 0
    client.drop(array_name)
    assert os.listdir(tmp_path) == []


@pytest.mark.parametrize("mode", [0o600, 0o644], ids=["trigger", "control"])
def test_export_keeps_mode_of_replaced_file(client, array_name, tmp_path, mode):
    """C6: replacing a private file must not make the rows readable by other users."""
    client.write(array_name, {"x": [1]})
    path = tmp_path / "rows.csv"
    path.touch()
    path.chmod(mode)
    subprocess.run([*COMMAND, "export", array_name, path], umask=0o022, timeout=60, check=True)
    assert oct(stat.S_IMODE(path.stat().st_mode)) == oct(mode)


@pytest.mark.parametrize("output_path", ["/dev/stdout", "-"], ids=["trigger", "control"])
def test_export_to_standard_output_has_only_rows(client, array_name, output_path):
    client.write(array_name, {"x": ["a"]})
    assert (
        check_command("export", array_name, output_path, "--format", "csv").stdout == '"x"\n"a"\n'
    )


@pytest.mark.parametrize(
    ("suffix", "column_name"),
    [
        ("parquet.gz", "city"),
        ("arrow.zst", "city"),
        ("tsv", "city, state"),
        pytest.param("tsv.gz", "city", id="control"),
    ],
)
def test_export_can_be_appended(client, array_name, tmp_path, suffix, column_name):
    """C7: an array's export can always be appended to it. Refusing the export is also right."""
    client.write(array_name, {column_name: ["Austin, TX", "Reno, NV"], "count": [1, 2]})
    path = tmp_path / f"rows.{suffix}"
    if run_command("export", array_name, path).returncode != 2:
        check_command("load", array_name, path, "--mode", "append")


@pytest.mark.parametrize(
    ("suffix", "values"),
    [
        ("csv", pa.array([0, -1], pa.date64())),
        ("parquet", pa.array([0, -1], pa.date64())),
        ("parquet", pa.array([2**32 * 86_400_000], pa.date64())),
        ("parquet", pa.array([2**30], pa.time32("s"))),
        ("parquet", pa.array([[2**31 * 86_400_000]], pa.list_(pa.date64()))),
        ("parquet", pa.array([([2**31 * 86_400_000],)], pa.struct({"a": pa.list_(pa.date64())}))),
    ],
    ids=["csv", "parquet", "wrapped", "time", "list", "struct"],
)
def test_export_refuses_time_that_it_would_change(client, array_name, tmp_path, suffix, values):
    client.write(array_name, pa.table({"day": values}))
    result = run_command("export", array_name, tmp_path / f"days.{suffix}")
    assert result.returncode == 2
    assert "column 'day' has" in result.stderr
    assert os.listdir(tmp_path) == []
