"""Repair must leave no node more than 10 points fuller than the mean."""

from collections.abc import Iterator
from statistics import fmean

from chaos.history import RECOVERY_SECONDS, SIDES, Fault, History, Sample, Side, Violation

MAX_EXCESS_FRACTION = 0.10
# A node that has lost its copies counts again once it is this close to the mean of the others.
_REFILLED_MARGIN = 0.03
# It counts in any case this long after its last fault.
_REFILL_SECONDS = 90.0
_REPAIR_DELAY_SECONDS = 10.0
_SAMPLE_SECONDS = 1.0


def check_balance(history: History) -> Iterator[Violation]:
    for side in SIDES:
        excesses = list(measure_excesses(history, side))
        if violating := [item for item in excesses if item[0] > MAX_EXCESS_FRACTION]:
            excess, sample = max(violating, key=lambda item: item[0])
            message = f"in {len(violating)} statuses a node is up to {excess:.0%} above the mean"
            yield Violation("P6", f"{message}: {sample}")


def measure_excesses(history: History, side: Side) -> Iterator[tuple[float, Sample]]:
    """The mean omits the nodes that a fault has emptied, because they are no fault of repair."""
    refilling_nodes = set[int]()
    for sample in (sample for sample in history.samples if sample.side == side):
        faults = history.list_cluster_faults(sample.time - _REFILL_SECONDS, sample.time, side)
        faults = [fault for fault in faults if fault.target.isdecimal()]
        targets = {int(fault.target) for fault in faults if _is_settling(fault, sample.time)}
        refilling_nodes &= {int(fault.target) for fault in faults}
        refilling_nodes |= targets
        fractions = sample.node_fractions
        if others := [value for node, value in fractions.items() if node not in refilling_nodes]:
            limit = fmean(others) - _REFILLED_MARGIN
            refilling_nodes -= {n for n, value in fractions.items() if value >= limit} - targets
        if counted := [value for node, value in fractions.items() if node not in refilling_nodes]:
            yield max(fractions.values()) - fmean(counted), sample


def _is_settling(fault: Fault, time: float) -> bool:
    """A node that returns after repair has replaced it keeps its old copies for a few seconds."""
    was_replaced = fault.outage_seconds >= _REPAIR_DELAY_SECONDS
    return time <= fault.end + (RECOVERY_SECONDS if was_replaced else _SAMPLE_SECONDS)
