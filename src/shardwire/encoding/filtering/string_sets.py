"""Sets of byte strings, which map each member to its index."""

import numpy as np

from shardwire.encoding.bits import (
    make_mask,
    measure_common_prefix,
    unsigned,
    view_bytes,
    view_unaligned,
)
from shardwire.encoding.filtering.hashing import allocate_slots, generate_seed, mix_word
from shardwire.encoding.filtering.sections import get_section, pack_sections, pack_text
from shardwire.encoding.jit import Bytes, Words, inline_subroutine, kernel, subroutine

_SEED, _SLOTS, _OFFSETS, _TEXT = range(4)


def build_string_set(offsets: Words, text: bytes | memoryview) -> tuple[Words, Words]:
    """Return the set of the strings that offsets delimit in text, and each one's member index.

    That is the index of the string's first occurrence.
    """
    slots = allocate_slots(len(offsets) - 1).view(np.int64)
    members = pack_sections([[generate_seed()], slots, offsets, pack_text(text)])
    indices = np.empty(len(offsets) - 1, np.int64)
    _insert_strings(members, indices)
    return members, indices


@inline_subroutine
def _hash_string(source: Words, start: int, stop: int, seed: int) -> int:
    digest = seed + stop - start
    for position in range(start, stop, 8):
        digest = mix_word(digest) ^ (source[unsigned(position)] & make_mask(8 * (stop - position)))
    return mix_word(digest)


@inline_subroutine
def _is_member(
    member_text: Words, bounds: Words, member: int, source: Words, start: int, length: int
) -> bool:
    position = bounds[unsigned(member)]
    return bool(
        bounds[unsigned(member + 1)] - position == length
        and measure_common_prefix(source, start, member_text, position, length) == length
    )


@kernel
def _insert_strings(members: Words, indices: Words) -> None:
    slots, offsets = get_section(members, _SLOTS).view(np.int32), get_section(members, _OFFSETS)
    source, seed = view_unaligned(view_bytes(get_section(members, _TEXT))), members[members[_SEED]]
    for index in range(len(offsets) - 1):
        indices[index] = _hash_string(source, offsets[index], offsets[index + 1], seed)
    for index in range(len(offsets) - 1):
        start, length = offsets[index], offsets[index + 1] - offsets[index]
        slot = indices[index] & (len(slots) - 1)
        while slots[slot] >= 0 and not _is_member(
            source, offsets, slots[slot], source, start, length
        ):
            slot = (slot + 1) & (len(slots) - 1)
        if slots[slot] < 0:
            slots[slot] = index
        indices[index] = slots[slot]


@subroutine
def find_strings(members: Words, text: Bytes, offsets: Words, indices: Words) -> None:
    """Write the member index, or -1, of each string that offsets delimit in the padded text."""
    slots, bounds = get_section(members, _SLOTS).view(np.int32), get_section(members, _OFFSETS)
    member_text = view_unaligned(view_bytes(get_section(members, _TEXT)))
    source, seed, slot_mask = view_unaligned(text), members[members[_SEED]], len(slots) - 1
    # Hashing has its own loop, so that the cache misses of the probes overlap.
    for index in range(len(offsets) - 1):
        indices[index] = _hash_string(source, offsets[index], offsets[index + 1], seed) & slot_mask
    for index in range(len(offsets) - 1):
        slot, start, length = indices[index], offsets[index], offsets[index + 1] - offsets[index]
        member = slots[unsigned(slot)]
        while member >= 0 and not _is_member(member_text, bounds, member, source, start, length):
            slot = (slot + 1) & slot_mask
            member = slots[unsigned(slot)]
        indices[index] = member
