"""Times a job from `shardwire run` to its first verified pull, and to its exit. Needs no root."""

import argparse
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import shardwire
from shardwire.local.resources import choose_loopback_subnet
from shardwire.sample_data import generate_events

_SHARDWIRE = [sys.executable, "-m", "shardwire"]
_FILTER = "value > 500"
_SCRIPT = f"""
import shardwire, time
client = shardwire.connect()
print(client.pull("mother", "events", where={_FILTER!r}).wait().row_count, time.time())
"""


def time_job(launcher: str, directory: Path, host_prefix: str, expected_row_count: int) -> None:
    """Each rank has its own loopback address, so that the job starts etcd."""
    options = f"--credential {directory}/jobs.toml --rendezvous {directory} --memory 256MiB"
    host = f"{host_prefix}.$((${{OMPI_COMM_WORLD_RANK:-$SLURM_PROCID}} + 10))"
    command = shlex.join([sys.executable, "-c", _SCRIPT])
    line = f"exec {shlex.join(_SHARDWIRE)} run {options} --host {host} -- {command}"
    start_time = time.time()
    output = subprocess.check_output([*shlex.split(launcher), "sh", "-c", line], text=True)
    row_count, pull_time = output.split()
    assert int(row_count) == expected_row_count
    seconds = float(pull_time) - start_time, time.time() - start_time
    print("first pull {:.1f} s, exit {:.1f} s".format(*seconds), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default="mpirun --oversubscribe --bind-to none -n 24")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    host_prefix = str(choose_loopback_subnet().network_address).rpartition(".")[0]
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        directory = Path(name)
        for command in (
            f"init mother --hosts {host_prefix}.1 --memory 1GiB --store-root {name}",
            f"init lab --hosts {host_prefix}.2 --memory 1GiB",
            "trust mother lab",
            "create-credential lab -o jobs.toml",
        ):
            subprocess.check_output([*_SHARDWIRE, *command.split()], cwd=directory)
        node_command = [*_SHARDWIRE, "node", directory / "mother/node-0/node.toml"]
        with subprocess.Popen(node_command, stderr=subprocess.DEVNULL) as node:
            try:
                with shardwire.connect(directory / "mother/admin.toml", timeout=600) as mother:
                    mother.write("events", generate_events(0, 0, 2_000_000))
                    mother.grant_access("read", "events", cluster="lab")
                    counts = mother.query(f"SELECT count(*) FROM events WHERE {_FILTER}")
                for _ in range(arguments.runs):
                    time_job(arguments.launcher, directory, host_prefix, counts[0][0].as_py())
            finally:
                node.terminate()


if __name__ == "__main__":
    main()
