"""Draws docs/images/throughput-scaling.png from the runs in journal/separate-machines.md."""

from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

# Maps a series to {node count: (slice gigabytes, seconds of the three timed runs)}.
SERIES = {
    "One node per machine, 0.29 GB per sender": {
        11: (2.326, [1.249, 1.519, 1.631]),
        22: (4.652, [1.506, 1.742, 1.390]),
        44: (9.304, [1.197, 1.488, 1.804]),
        88: (18.609, [1.482, 1.599, 1.321]),
    },
    "Nodes share the 88 machines, 18.6 GB": {1000: (18.607, [1.533, 1.510, 1.756])},
    "One node per machine, 58 GB": {88: (58.154, [4.422, 3.884, 4.013])},
    "Arrow Flight, 58 GB": {88: (58.154, [12.135, 9.174, 6.457])},
}

figure, axes = plt.subplots(figsize=(7, 4), layout="constrained")
for label, points in SERIES.items():
    rates = [gigabytes / np.array(seconds) for gigabytes, seconds in points.values()]
    low, median, high = np.sort(rates).T
    axes.errorbar(list(points), median, [median - low, high - median], fmt="o-", label=label)
node_counts = sorted(set().union(*SERIES.values()))
axes.set(xscale="log", xlabel="Nodes in both clusters", ylabel="Logical GB/s", ylim=(0, None))
axes.set_xticks(node_counts, map(str, node_counts))
axes.set_title("One pull of a scattered 30% slice: median and range of three runs")
axes.minorticks_off()
axes.grid(alpha=0.3)
axes.legend(loc="lower right")
figure.savefig(Path(__file__).parents[2] / "docs/images/throughput-scaling.png", dpi=110)
