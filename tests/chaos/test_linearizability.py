"""The search agrees with an enumeration of every order."""

import math
from itertools import combinations, permutations

from hypothesis import given, settings
from hypothesis import strategies as st

from chaos.linearizability import Step, find_counterexample

STATES = st.sampled_from([None, 0, 1])


@st.composite
def generate_step(draw):
    start = draw(st.integers(0, 6))
    end = start + draw(st.sampled_from([0, 1, 3, math.inf]))
    accepted_states, next_state = draw(st.sets(STATES, min_size=1)), draw(STATES)
    mutate = (lambda state: next_state) if draw(st.booleans()) else None
    return Step(None, start, end, accepted_states.__contains__, mutate)


def is_valid_order(order, steps):
    state = None
    for step in order:
        if not step.accepts(state):
            return False
        state = step.mutate(state) if step.mutate else state
    is_complete = all(step in order or step.end == math.inf for step in steps)
    return is_complete and all(
        first.start <= second.end for first, second in combinations(order, 2)
    )


@settings(max_examples=300, deadline=None)
@given(st.lists(generate_step(), max_size=6))
def test_search_matches_enumeration(steps):
    orders = (order for count in range(len(steps) + 1) for order in permutations(steps, count))
    expected = any(is_valid_order(order, steps) for order in orders)
    assert (find_counterexample(steps) is None) == expected
