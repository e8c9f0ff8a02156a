"""Prints one line for each case in the JSON files of `benchmarks.transfer --quick`."""

import json
import sys
from statistics import median


def format_result(result: dict) -> str:
    case = result["case"]
    runs = {
        name: [run for run in each if run["stage"] == "alternating"]
        for name, each in result["runs"].items()
    }
    seconds = {name: median(run["seconds"] for run in each) for name, each in runs.items()}
    own = runs["shardwire"]
    times = [1000 * run["seconds"] for run in own]
    phases = [run["details"]["status"]["phase_seconds"] for run in own]
    line = (
        f"{case['source']['table'][:8]} {case['slice'][10:]} c{case['deployment']['core_count']} "
        f"L{case['link_mbit'] or 0}: {median(times):.0f} ({min(times):.0f}-{max(times):.0f}) "
        f"first {1000 * result['runs']['shardwire'][0]['seconds']:.0f} cpu "
        + "/".join(
            f"{median(run[f'{side}_cpu_seconds'] for run in own):.2f}"
            for side in ("source", "destination")
        )
        + "".join(
            f" {name[0]}{1000 * median(each[name] for each in phases):.0f}"
            for name in ("accept", "count", "stream")
        )
        + f" w{median(run['wire_bytes'] for run in own) / 1e6:.0f}"
    )
    if peer := min(set(runs) - {"shardwire"}, key=seconds.get, default=None):
        cpu_seconds = median(run["source_cpu_seconds"] for run in runs[peer])
        line += f" F {1000 * seconds[peer]:.0f} cpu {cpu_seconds:.2f}"
        line += f" {seconds[peer] / seconds['shardwire']:.2f}x"
    return line


for path in sys.argv[1:]:
    with open(path) as file:
        print(*map(format_result, json.load(file)["results"]), sep="\n")
