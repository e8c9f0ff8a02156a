"""The input of the entropy coders."""

import numpy as np
import numpy.typing as npt

from shardwire.encoding.jit import subroutine

Symbols = npt.NDArray[np.int16]

MAX_SYMBOL_BITS = 12
# The coders process whole rounds of this many symbols.
ROUND_SIZE = 16


@subroutine
def allocate_symbols(count: int) -> Symbols:
    """Return count symbols, followed in memory by room for the rest of the last round."""
    return np.empty(count + ROUND_SIZE, np.int16)[:count]
