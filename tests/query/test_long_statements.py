"""Long statements are compiled one at a time, whoever sends them."""

import asyncio
import threading
import time
from unittest.mock import AsyncMock

from shardwire.query import authorization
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
