"""Tests on string blocks. Each runs once per dictionary entry, then on undecided suffixes."""

from shardwire.encoding.bitmaps import count_bitmap_bits
from shardwire.encoding.bits import (
    allocate_padded,
    allocate_words,
    copy_span,
    count_trailing_zeros,
    fill_elements,
    signed,
    subtract_wrapping,
    unsigned,
    view_unaligned,
)
from shardwire.encoding.filtering.bitmaps import (
    get_tile_bitmap,
    keep_bounded_values,
    keep_table_members,
)
from shardwire.encoding.filtering.patterns import (
    ACCEPTED,
    INITIAL_STATE,
    REJECTED,
    advance_state,
    is_accepting,
)
from shardwire.encoding.filtering.string_sets import find_strings
from shardwire.encoding.jit import Words, cached_subroutine, subroutine
from shardwire.encoding.layout import (
    PREFIX_OFFSETS,
    PREFIX_TEXT,
    SUFFIX_OFFSETS,
    SUFFIX_TEXT,
    VALUES,
    get_stream,
)
from shardwire.encoding.packing import TILE_SIZE
from shardwire.encoding.streams import COUNT, get_data, read_stream, read_tiles


@subroutine
def _keep_codes(block: Words, is_kept: Words, bitmap: Words, tile: Words) -> None:
    """Keep the values whose dictionary entry has a 1 in is_kept."""
    table = allocate_words((len(is_kept) >> 6) + 1)
    fill_elements(table, 0)
    bounds = allocate_words(2)
    bounds[0], bounds[1] = len(is_kept), 0
    for code in range(len(is_kept)):
        table[code >> 6] |= is_kept[code] << (code & 63)
        if is_kept[code]:
            bounds[0], bounds[1] = min(bounds[0], code), code
    kept_count = count_bitmap_bits(table)
    if kept_count == 0:
        fill_elements(bitmap, 0)
    elif kept_count <= bounds[1] - bounds[0]:
        keep_table_members(block, 0, table, bitmap, tile)
    elif kept_count < len(is_kept):
        # In a sorted dictionary, an equality, a range or a prefix keeps consecutive codes.
        stream = get_stream(block, VALUES)
        for start in range(0, stream[COUNT], TILE_SIZE):
            words = get_tile_bitmap(bitmap, start)
            if count_bitmap_bits(words):
                read_tiles(stream, start, tile)
                keep_bounded_values(tile, bounds, words)


@subroutine
def _read_candidates(
    block: Words, bitmap: Words, start: int, positions: Words, codes: Words, offsets: Words
) -> Words:
    """Return the candidates' positions in a tile. If it has any, read its codes and offsets."""
    words, count = get_tile_bitmap(bitmap, start), 0
    for index in range(len(words)):
        word = words[index]
        while word:
            positions[unsigned(count)] = 64 * index + count_trailing_zeros(word)
            word &= subtract_wrapping(word, 1)
            count += 1
    if count:
        read_tiles(get_stream(block, VALUES), start, codes)
        # The tile's last suffix ends at the first offset of the next tile.
        read_tiles(get_stream(block, SUFFIX_OFFSETS), start, offsets)
    return positions[:count]


@cached_subroutine
def keep_accepted_strings(block: Words, automaton: Words, bitmap: Words, codes: Words) -> None:
    prefix_offsets = read_stream(get_stream(block, PREFIX_OFFSETS))
    prefixes, suffix_stream = (
        get_data(get_stream(block, PREFIX_TEXT)),
        get_stream(block, SUFFIX_TEXT),
    )
    entry_count, has_undecided_entry = len(prefix_offsets) - 1, False
    states, is_kept = allocate_words(entry_count), allocate_words(entry_count)
    for code in range(entry_count):
        start, stop = prefix_offsets[code], prefix_offsets[code + 1]
        state = advance_state(automaton, automaton[INITIAL_STATE], prefixes, start, stop)
        if suffix_stream[COUNT] == 0:
            state = ACCEPTED if is_accepting(automaton, state) else REJECTED
        states[code], is_kept[code] = state, state != REJECTED
        has_undecided_entry |= state > 0
    _keep_codes(block, is_kept, bitmap, codes)

    buffer, offsets = allocate_words(TILE_SIZE), allocate_words(2 * TILE_SIZE)
    suffixes = get_data(suffix_stream)
    for first in range(0, 64 * len(bitmap) if has_undecided_entry else 0, TILE_SIZE):
        positions = _read_candidates(block, bitmap, first, buffer, codes, offsets)
        for index in range(len(positions)):
            position = positions[index]
            state = states[unsigned(codes[unsigned(position)])]
            if state != ACCEPTED:
                start, stop = offsets[unsigned(position)], offsets[unsigned(position + 1)]
                state = advance_state(automaton, state, suffixes, start, stop)
                is_rejected = signed(not is_accepting(automaton, state))
                bitmap[unsigned((first + position) >> 6)] ^= is_rejected << (position & 63)


@cached_subroutine
def keep_member_strings(
    block: Words, members: Words, bitmap: Words, codes: Words, member_indices: Words
) -> None:
    """Also write the member index of each value that is kept, unless member_indices is empty."""
    prefix_offsets = read_stream(get_stream(block, PREFIX_OFFSETS))
    prefixes, suffix_stream = (
        get_data(get_stream(block, PREFIX_TEXT)),
        get_stream(block, SUFFIX_TEXT),
    )
    if suffix_stream[COUNT] == 0:
        found = allocate_words(len(prefix_offsets) - 1)
        find_strings(members, prefixes, prefix_offsets, found)
        for first in range(0, len(member_indices), TILE_SIZE):
            for index in range(len(read_tiles(get_stream(block, VALUES), first, codes))):
                member_indices[unsigned(first + index)] = found[unsigned(codes[index])]
        for code in range(len(found)):
            found[code] = found[code] >= 0
        _keep_codes(block, found, bitmap, codes)
        return

    buffer, offsets = allocate_words(TILE_SIZE), allocate_words(2 * TILE_SIZE)
    bounds, found = allocate_words(TILE_SIZE + 1), allocate_words(TILE_SIZE)
    prefix_source, suffix_source = view_unaligned(prefixes), view_unaligned(get_data(suffix_stream))
    for first in range(0, 64 * len(bitmap), TILE_SIZE):
        positions = _read_candidates(block, bitmap, first, buffer, codes, offsets)
        bounds[0] = size = 0
        for index in range(len(positions)):
            position, code = positions[index], codes[positions[index]]
            size += prefix_offsets[code + 1] - prefix_offsets[code]
            bounds[index + 1] = size = size + offsets[position + 1] - offsets[position]
        text = allocate_padded(size)
        target = view_unaligned(text)
        for index in range(len(positions)):
            position, code = positions[index], codes[positions[index]]
            middle = bounds[index] + prefix_offsets[code + 1] - prefix_offsets[code]
            copy_span(
                prefix_source, prefix_offsets[code], target, bounds[index], middle - bounds[index]
            )
            copy_span(suffix_source, offsets[position], target, middle, bounds[index + 1] - middle)
        find_strings(members, text, bounds[: len(positions) + 1], found)
        for index in range(len(positions)):
            position = first + positions[index]
            bitmap[position >> 6] ^= signed(found[index] < 0) << (position & 63)
            if len(member_indices):
                member_indices[position] = found[index]
