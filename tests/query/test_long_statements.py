"""Long statements are compiled one at a time, whoever sends them."""

import asyncio
import threading
import time
from unittest.mock import AsyncMock

import pyarrow as pa

from shardwire.limits import MAX_QUERY_LENGTH
from shardwire.model.schema import serialize_schema
from shardwire.query import authorization
from shardwire.query.messages import Mutation
from shardwire.query.rewrite import compile_mutation
from shardwire.rpc.endpoint import Access, Caller


def test_long_queries_of_all_users_take_turns_on_one_thread(monkeypatch):
    """GM1"""
    threads, names, parse = set(), [], authorization._parse_array_name

    def record_parse(sql):
        threads.add(threading.current_thread())
        names.append(parse(sql))
        time.sleep(0.01)
        return parse(sql)

    async def authorize_queries(users):
        return await asyncio.gather(
            *(
                authorization.authorize_query(
                    AsyncMock(), Caller(Access.USER, user), f"SELECT {i} FROM {user}".ljust(5000)
                )
                for i, user in enumerate(users)
            )
        )

    monkeypatch.setattr(authorization, "_parse_array_name", record_parse)
    monkeypatch.setattr(authorization, "authorize_array", AsyncMock())
    assert asyncio.run(authorize_queries("aaabc")) == list("aaabc")
    assert (len(threads), names) == (1, list("abcaa"))


def test_cache_of_updates_is_bounded_by_text_length():
    """GM2"""
    schema = serialize_schema(pa.schema({"x": pa.int64()}))
    mutations = [Mutation(None, (("x", str(i).ljust(MAX_QUERY_LENGTH)),)) for i in range(9)]
    plans = [compile_mutation(mutation, schema) for mutation in mutations]
    assert compile_mutation(mutations[-1], schema) is plans[-1]
    assert compile_mutation(mutations[0], schema) is not plans[0]
