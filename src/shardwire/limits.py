"""Input limits and name validation. docs/limits.md lists the same values."""

import difflib
import heapq
import re
from collections.abc import Iterable

from shardwire.errors import InvalidRequestError

MAX_NAME_LENGTH = 255
MAX_NESTING_DEPTH = 16
MAX_COLUMN_NAME_BYTES = 1024
MAX_COLUMN_COUNT = 10_000
MAX_VALUE_BYTES = 1 << 30
# In either direction. Exact arithmetic builds 10 ** scale, and holds the GIL meanwhile.
MAX_DECIMAL_SCALE = 127
MAX_FILTER_LENGTH = 256 << 10
MAX_FILTER_DEPTH = 64
# The logical size of the columns that a pull or a read computes from one extent.
MAX_COMPUTED_BYTES = 1 << 30
MAX_PULL_REQUEST_BYTES = 700_000
# The commit's catalog transaction holds the request twice, once compressed, beside the schema and
# the plan.
MAX_PULL_COMMIT_BYTES = 1 << 20
MAX_QUERY_LENGTH = 256 << 10
MAX_KEY_COUNT = 10_000_000
MAX_KEY_COLUMN_COUNT = 64
MAX_KEY_BYTES = 1 << 30

MAX_REQUEST_BYTES = 16 << 20
MAX_BUFFERED_REQUEST_BYTES_PER_USER = 256 << 20
MAX_MESSAGE_BYTES = 64 << 20
MAX_USER_MESSAGE_BYTES = 16 << 20
MAX_BUFFERED_MESSAGE_BYTES_PER_USER = 128 << 20
MAX_PAYLOAD_BYTES = 2 << 30
MAX_BUFFERED_PAYLOAD_BYTES = 4 << 30
# Received payloads beyond the unused part of the store's budget.
MAX_EXCESS_PAYLOAD_BYTES = 512 << 20
MAX_EXCESS_PAYLOAD_BYTES_PER_USER = 256 << 20

# Each connection limit applies to one port of one node.
MAX_CONNECTIONS = 8192
MAX_UNAUTHENTICATED_CONNECTIONS = 1024
MAX_CONNECTIONS_PER_USER = 4096
MAX_REQUESTS_PER_SECOND = 2000
# Of one user and class, at one node.
MAX_QUEUED_COMMANDS = 2048
# A client process sheds load once this many of its commands to one cluster are late.
MAX_LATE_COMMANDS_PER_PROCESS = 512
MAX_LEASED_RECORDS_PER_USER = 16_384

MAX_SHARDS_PER_NODE = 4
MAX_PARTITION_COUNT = 1024

# Of one array.
MAX_TAG_COUNT = 1024
# A rename is one catalog transaction, in which each tag takes four writes.
MAX_RENAMED_BYTES = 1_390_000
MAX_TAG_TTL_SECONDS = 10**10

MAX_TOKENS_PER_USER = 64
MAX_GRANTS_PER_PRINCIPAL = 1024

_MAX_COMPARED_NAME_COUNT = _MAX_NAME_PIECE_COUNT = 32
_NAME_PATTERN = re.compile(r"\w[\w.:@+=-]*")


def validate_name(kind: str, name: str) -> None:
    """Reject a name that is unsafe in a catalog key. `kind` is, for example, "array"."""
    if not isinstance(name, str):
        raise InvalidRequestError(f"{kind} name must be a string, not {type(name).__name__}")
    check_limit(f"{kind} name length", len(name), MAX_NAME_LENGTH)
    if not _NAME_PATTERN.fullmatch(name):
        raise InvalidRequestError(
            f"invalid {kind} name {name!r}: a name starts with a letter, a digit or '_' "
            "and continues with those or any of '.:@+=-'"
        )


def check_limit(quantity: str, value: int, limit: int) -> None:
    if value > limit:
        raise InvalidRequestError(f"{quantity} is {value:,}, above the limit of {limit:,}")


def suggest_name(name: str, candidates: Iterable[str]) -> str:
    """Return an error message suffix with the nearest candidate, or "" if none is near."""
    name = name[:MAX_NAME_LENGTH].casefold()
    by_folded_name = {each[:MAX_NAME_LENGTH].casefold(): each for each in candidates}
    # difflib takes up to cubic time, so it gets only the names that share the most substrings.
    step = 1 + len(name) // _MAX_NAME_PIECE_COUNT
    pieces = [name[start : start + step + 1] for start in range(0, len(name), step)]
    nearest = heapq.nlargest(
        max(_MAX_COMPARED_NAME_COUNT // step, 1),
        by_folded_name,
        key=lambda each: (sum(map(each.__contains__, pieces)), -abs(len(each) - len(name))),
    )
    matches = difflib.get_close_matches(name, nearest, n=1)
    return f"; did you mean {by_folded_name[matches[0]]!r}?" if matches else ""
