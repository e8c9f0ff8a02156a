"""The fault schedule, a pure function of the seed."""

import random
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import cycle

from chaos.profiles import Profile

_NODE_WEIGHTS = {
    "kill": 3,
    "kill_worker": 1,
    "wipe": 3,
    "pause": 3,
    "isolate": 2,
    "cut": 1,
    "cut_one_way": 2,
    "cut_pair": 3,
    "cut_catalog": 1,
    "reset": 2,
    "corrupt": 3,
    "skew_clock": 2,
    "fill_memory": 2,
    "wipe_two": 3,
    "flip_bits": 8,
    "drain": 2,
    "flap": 1,
    "crash_loop": 1,
    "wipe_loop": 1,
    "pause_worker": 3,
    "slow_worker": 3,
    "slow_link": 3,
    "overload": 1,
    "kill_bulk": 3,
    "pause_bulk": 3,
    "crash_bulk": 2,
}
_WEIGHTS_BY_ROLE = {
    "sender": _NODE_WEIGHTS
    | {"kill_all": 1, "cut_clusters": 1, "pause_all": 1, "flap_clusters": 4}
    | {"revoke": 2, "cancel_pin": 3},
    "receiver": _NODE_WEIGHTS
    | {"kill_all": 1, "wipe_committed": 8, "lose_committed": 3, "revoke_committed": 4},
    "coordinator": _NODE_WEIGHTS,
    "etcd": dict.fromkeys(
        ["kill", "pause", "kill_leader", "pause_leader", "kill_quorum", "pause_quorum"], 1
    ),
    "client": {"kill": 2, "pause": 2, "corrupt": 1},
}
FAULT_KINDS = sorted({kind for weights in _WEIGHTS_BY_ROLE.values() for kind in weights})
NETWORK_KINDS = (
    *("isolate", "cut", "cut_one_way", "cut_pair", "cut_clusters", "cut_catalog"),
    *("reset", "flap", "flap_clusters", "slow_link"),
)

# Each sequence has one active fault at a time, and all sequences run concurrently.
# The values are the mean delays between faults, in seconds.
_SEQUENCES = {("sender",): 1.5, ("receiver", "coordinator"): 1.5, ("etcd",): 7.0, ("client",): 4.0}
_SINGLE_SEQUENCE = ("sender", "receiver", "coordinator")
# Lets new transfers start between the faults of a sequential profile.
_SINGLE_SEQUENCE_DELAY_RANGE = (3.0, 6.0)


@dataclass(frozen=True)
class PlannedFault:
    kind: str
    role: str
    delay: float
    duration: float
    # Determines the target and the fault's parameters.
    seed: int


def generate_sequences(seed: int, profile: Profile) -> list[Iterator[PlannedFault]]:
    if profile.is_sequential:
        return [_generate_faults(seed, _SINGLE_SEQUENCE, _SINGLE_SEQUENCE_DELAY_RANGE, profile)]
    return [
        _generate_faults(seed, roles, (0, 2 * delay), profile)
        for roles, delay in _SEQUENCES.items()
    ]


def _generate_faults(
    seed: int, roles: tuple[str, ...], delay_range: tuple[float, float], profile: Profile
) -> Iterator[PlannedFault]:
    """Draw without replacement, so that a run covers every kind as early as possible."""
    generator = random.Random(f"{seed}/{roles}")
    population = [
        (kind, role)
        for role in roles
        for kind, weight in _WEIGHTS_BY_ROLE[role].items()
        for _ in range(weight * (kind in profile.kinds))
    ]
    duration_ranges = cycle(profile.duration_ranges)
    while population:
        for kind, role in generator.sample(population, len(population)):
            duration = generator.uniform(*next(duration_ranges))
            delay = generator.uniform(*delay_range)
            yield PlannedFault(kind, role, delay, duration, generator.getrandbits(32))
