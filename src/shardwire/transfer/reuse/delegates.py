"""Pure planning: spreads the reception of a few owners' new rows over the other nodes."""

from collections import Counter
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from shardwire.arrays.placement import SCATTER_WIDTH
from shardwire.transfer.receiver.messages import Delegation, Part, PartReuse
from shardwire.transfer.reuse.layout import TOLERANCE, RowCosts

# A delegate needs its own connections and requests, which fewer stored bytes do not repay.
_MIN_DELEGATED_BYTES = 128 << 10


def list_gaps(part: Part) -> list[tuple[int, int]]:
    """Return the part's row ranges that have no links."""
    ranges = part.reuse.ranges if part.reuse else ()
    bounds = [part.start, *(row for each in ranges for row in each), part.stop]
    return [(a, b) for a, b in zip(bounds[::2], bounds[1::2], strict=True) if a < b]


def delegate_rows(
    parts: Sequence[Part],
    sizes: RowCosts,
    domains: Mapping[int, str],
    linked_bytes: Counter[int],
    replicas: int,
) -> tuple[Part, ...]:
    """`domains` has the failure domain of each usable node. A delegate keeps its rows as a copy."""
    received = dict.fromkeys(domains, 0.0)
    for part in parts:
        for gap in list_gaps(part):
            received[part.node] += sizes.get_cost(*gap)
    held = {node: linked_bytes[node] + size for node, size in received.items()}
    share = max(sum(received.values()) / len(domains), max(received.values()) / SCATTER_WIDTH)
    share = max(share, _MIN_DELEGATED_BYTES)

    def choose_delegate(owner: int) -> int | None:
        nodes = sorted((n for n in domains if domains[n] != domains[owner]), key=held.__getitem__)
        balanced = (node for node in nodes if held[node] <= (1 + TOLERANCE) * held[nodes[0]])
        return next((node for node in balanced if received[node] < share / 2), None)

    def delegate_part(part: Part) -> Part:
        delegations = []
        for start, stop in list_gaps(part):
            while (
                excess := min(received[part.node] - share, sizes.get_cost(start, stop))
            ) > share / 2:
                if (node := choose_delegate(part.node)) is None:
                    break
                cut = max(start + 1, sizes.find_stop(start, min(excess, share - received[node])))
                size = sizes.get_cost(start, cut := min(cut, stop))
                delegations.append(Delegation(node, start, cut, int(size)))
                received[part.node] -= size
                received[node] += size
                held[node] += size
                start = cut
        if not delegations:
            return part
        reuse = part.reuse or PartReuse((), (), replicas, part.stored_bytes, part.stored_bytes)
        size = sum(each.stored_bytes for each in delegations)
        reuse = replace(
            reuse,
            row_bytes=max(0, reuse.row_bytes - size),
            copy_bytes=max(0, reuse.copy_bytes - size),
            delegations=tuple(delegations),
        )
        return replace(part, reuse=reuse)

    return tuple(map(delegate_part, parts))
