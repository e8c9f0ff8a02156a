"""A linearizability search for one object (just-in-time linearization).

It tracks every configuration (state, pending steps already applied) that explains the history so
far. A step that never completes may take effect at any time after its start, or never.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass

from chaos.history import Operation

_MAX_CONFIGURATION_COUNT = 2_000_000


class SearchLimitError(Exception):
    """The history has too many concurrent mutations to be decided."""


@dataclass(frozen=True, eq=False)
class Step:
    operation: Operation
    start: float
    end: float
    # Whether the recorded response is possible in a state.
    accepts: Callable[[Hashable], bool]
    # None for a step that only observes.
    mutate: Callable[[Hashable], Hashable] | None = None


Configuration = tuple[Hashable, frozenset[Step]]


def find_counterexample(steps: list[Step]) -> tuple[Step, set[Hashable]] | None:
    """Return the first step that no order explains, and the states that were possible before it.

    The initial state is None.
    """
    events = [(step.start, False, step) for step in steps]
    events += [(step.end, True, step) for step in steps if step.end < math.inf]
    configurations: set[Configuration] = {(None, frozenset())}
    pending: set[Step] = set()
    for _, is_completion, step in sorted(events, key=lambda event: event[:2]):
        if not is_completion:
            pending.add(step)
            configurations = {_apply_observations(*item, [step]) for item in configurations}
            continue
        successors = _linearize_step(configurations, pending, step)
        if not successors:
            return step, {state for state, _ in configurations}
        pending.remove(step)
        configurations = _remove_dominated(successors)
    return None


def _apply_observations(
    state: Hashable, applied: frozenset[Step], steps: Iterable[Step]
) -> Configuration:
    """An observation changes nothing, so applying it at the first opportunity loses no order."""
    return state, applied.union(s for s in steps if s.mutate is None and s.accepts(state))


def _linearize_step(
    configurations: set[Configuration], pending: set[Step], target: Step
) -> set[Configuration]:
    successors = set()
    visited, stack = set(configurations), list(configurations)
    while stack:
        state, applied = stack.pop()
        if target in applied:
            successors.add((state, applied - {target}))
            continue
        remaining = pending - applied
        for step in remaining:
            if step.mutate is not None and step.accepts(state):
                successor = _apply_observations(step.mutate(state), applied | {step}, remaining)
                if successor not in visited:
                    visited.add(successor)
                    stack.append(successor)
        if len(visited) > _MAX_CONFIGURATION_COUNT:
            raise SearchLimitError(f"{len(pending)} steps are pending at {target.operation.id}")
    return successors


def _remove_dominated(configurations: set[Configuration]) -> set[Configuration]:
    """Of otherwise equal configurations, keep those that leave the most optional steps unused."""
    groups = defaultdict(list)
    for state, applied in configurations:
        groups[state, frozenset(step for step in applied if step.end < math.inf)].append(applied)
    return {
        (state, applied)
        for (state, _), alternatives in groups.items()
        for applied in alternatives
        if not any(other < applied for other in alternatives)
    }
