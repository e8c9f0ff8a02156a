"""The fault schedule, a pure function of the seed."""

import random
from collections.abc import Collection, Iterator
from dataclasses import dataclass

_NODE_WEIGHTS = {
    "kill": 3,
    "kill_worker": 1,
    "wipe": 3,
    "pause": 3,
    "isolate": 2,
    "cut": 1,
    "cut_one_way": 2,
    "reset": 2,
    "corrupt": 3,
    "skew_clock": 2,
    "fill_memory": 2,
}
_WEIGHTS_BY_ROLE = {
    "sender": _NODE_WEIGHTS | {"kill_all": 1, "cut_clusters": 1},
    "receiver": _NODE_WEIGHTS | {"kill_all": 1},
    "coordinator": _NODE_WEIGHTS,
    "etcd": dict.fromkeys(
        ["kill", "pause", "kill_leader", "pause_leader", "kill_quorum", "pause_quorum"], 1
    ),
    "client": {"kill": 2, "pause": 2, "corrupt": 1},
}
FAULT_KINDS = sorted({kind for weights in _WEIGHTS_BY_ROLE.values() for kind in weights})
NETWORK_KINDS = ("isolate", "cut", "cut_one_way", "cut_clusters", "reset")

# Each sequence has one active fault at a time, and all sequences run concurrently.
# The values are the mean delays between faults, in seconds.
SEQUENCES = {("sender",): 1.5, ("receiver", "coordinator"): 1.5, ("etcd",): 7.0, ("client",): 4.0}
_DURATION_RANGE = (0.1, 2.5)
# Longer than the delays after which repair starts, receivers are replaced and leases expire.
_LONG_DURATION_RANGE = (11.0, 23.0)
_LONG_FAULT_PERIOD = 30


@dataclass(frozen=True)
class PlannedFault:
    kind: str
    role: str
    delay: float
    duration: float
    # Determines the target and the fault's parameters.
    seed: int


def generate_faults(
    seed: int, roles: tuple[str, ...], kinds: Collection[str]
) -> Iterator[PlannedFault]:
    """Draw without replacement, so that a run covers every kind as early as possible."""
    generator = random.Random(f"{seed}/{roles}")
    population = [
        (kind, role)
        for role in roles
        for kind, weight in _WEIGHTS_BY_ROLE[role].items()
        for _ in range(weight * (kind in kinds))
    ]
    fault_count = 0
    while population:
        for kind, role in generator.sample(population, len(population)):
            fault_count += 1
            is_long = fault_count % _LONG_FAULT_PERIOD == 0
            duration = generator.uniform(*(_LONG_DURATION_RANGE if is_long else _DURATION_RANGE))
            delay = generator.uniform(0, 2 * SEQUENCES[roles])
            yield PlannedFault(kind, role, delay, duration, generator.getrandbits(32))
