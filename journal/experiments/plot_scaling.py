"""Draws docs/images/throughput-scaling.png from the runs in journal/separate-machines.md."""

from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

# Maps a series to {node count: (slice gigabytes, seconds of the three timed runs)}.
SERIES = {
    "One node per machine": {
        11: (2.326, [1.148, 1.390, 1.275]),
        22: (4.652, [1.817, 2.053, 1.771]),
        44: (9.304, [1.603, 1.567, 1.473]),
        88: (18.609, [1.855, 1.801, 1.646]),
    },
    "Nodes share the 88 machines": {
        250: (18.609, [1.382, 1.499, 1.586]),
        1000: (18.607, [2.754, 1.599, 1.473]),
    },
    "Arrow Flight, zstd and dictionaries": {88: (18.609, [2.374, 2.409, 4.203])},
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
