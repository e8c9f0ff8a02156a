"""Draw docs/images/speedup.png from the first table of docs/performance.md."""

from itertools import dropwhile, takewhile

from matplotlib.figure import Figure

from benchmarks.processes import REPOSITORY_ROOT


def main() -> None:
    lines = (REPOSITORY_ROOT / "docs/performance.md").read_text().splitlines()
    table = takewhile(bool, dropwhile(lambda line: not line.startswith("|"), lines))
    rows = [[cell.strip(" *") for cell in line.split("|")[1:-1]] for line in table][2:]
    figure = Figure(figsize=(8, 4), layout="constrained")
    axes = figure.subplots()
    bars = axes.barh([row[0] for row in rows], [float(row[3].rstrip("x")) for row in rows])
    axes.bar_label(bars, [row[3] for row in rows], label_type="center", color="white")
    targets = {row[0]: float(row[4].rstrip("x")) for row in rows if row[4]}
    axes.scatter(targets.values(), targets.keys(), s=200, c="black", marker="|", label="Target")
    axes.axvline(1, color="gray", linewidth=0.8, zorder=0)
    axes.invert_yaxis()
    axes.set_xlabel("Speed relative to the best Arrow Flight configuration, 64 → 24 nodes")
    axes.legend(loc="lower right")
    figure.savefig(REPOSITORY_ROOT / "docs/images/speedup.png", dpi=110)


if __name__ == "__main__":
    main()
