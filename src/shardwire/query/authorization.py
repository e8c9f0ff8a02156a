"""Finds and authorizes a query's array, at a bounded cost to other users."""

import asyncio
import re
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from weakref import WeakValueDictionary

from shardwire.arrays.access import authorize_array
from shardwire.context import ControlContext
from shardwire.query.dispatch import run_parser
from shardwire.query.statement import get_array_name, parse_select
from shardwire.rpc.endpoint import Caller

_MAX_SHORT_QUERY_LENGTH = 4096
_MAX_CANDIDATE_COUNT = 8
# The group is empty unless a plain name certainly follows the word.
_FROM_PATTERN = re.compile(
    r'(?i)from\b(?:\s+([a-z_]\w*(?:\.\w+)*|"[\w.:@+=-]+")(?=\s*(?:;|\Z)|\s+(?:\w|--)))?'
)

# By user. A thread exists while that user has a long query to parse.
_executors = WeakValueDictionary[str, ThreadPoolExecutor]()


async def authorize_query(context: ControlContext, caller: Caller, sql: str) -> str:
    """Return the name of the array that `sql` reads."""
    if len(sql) <= _MAX_SHORT_QUERY_LENGTH:
        array = await run_parser(partial(_parse_array_name, sql), len(sql))
    else:
        await _authorize_candidates(context, caller, sql)
        # The parser holds the GIL for seconds and cannot be cancelled, unlike a queued call.
        executor = _executors.setdefault(caller.name, ThreadPoolExecutor(1, "parser"))
        array = await asyncio.get_running_loop().run_in_executor(executor, _parse_array_name, sql)
    await authorize_array(context, caller, "read", array)
    return array


async def _authorize_candidates(context: ControlContext, caller: Caller, sql: str) -> None:
    """Deny the query without parsing it, if no name after a FROM is readable."""
    names = [name.strip('"') for name in dict.fromkeys(_FROM_PATTERN.findall(sql))]
    if 0 < len(names) <= _MAX_CANDIDATE_COUNT and all(names):
        for name in names:
            if await context.authorizer.is_allowed(caller, "read", name):
                return
        await authorize_array(context, caller, "read", names[-1])


def _parse_array_name(sql: str) -> str:
    return get_array_name(parse_select(sql))
