"""CPU, sockets and memory of the given node processes on this machine, with their workers."""

import argparse
import json
from pathlib import Path
from types import SimpleNamespace

from benchmarks.control_plane import measure_idle_cost


def list_node_pids(pid: int) -> list[int]:
    def get_parent_pid(path: Path) -> int | None:
        try:
            return int(path.read_text().rpartition(")")[2].split()[1])
        except OSError:
            return None

    paths = Path("/proc").glob("[0-9]*/stat")
    return [pid, *(int(path.parent.name) for path in paths if get_parent_pid(path) == pid)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pids", type=int, nargs="+", help="the control processes")
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    nodes = [SimpleNamespace(pids=list_node_pids(pid)) for pid in arguments.pids]
    results = measure_idle_cost(nodes, [], arguments.seconds)
    del results["etcd_cpu_percent"]
    print(json.dumps(results))


if __name__ == "__main__":
    main()
