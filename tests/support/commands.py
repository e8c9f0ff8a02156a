"""Runs `shardwire` commands and scripts in subprocesses."""

import subprocess
import sys
import textwrap

COMMAND = [sys.executable, "-m", "shardwire"]


def run_command(*arguments):
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def check_command(*arguments):
    result = run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result


def write_script(directory, source):
    path = directory / "script.py"
    path.write_text(textwrap.dedent(source))
    return path


def load_partitions(name, frame, directory):
    frame.to_parquet(directory, partition_cols=["site"])
    check_command("load", name, *sorted(directory.glob("*/*.parquet")))


def write_text(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path
