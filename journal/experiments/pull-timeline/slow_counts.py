"""Preloaded into nodes: each shard's count takes 0.3 s more, like that of a large shard."""

import asyncio

from shardwire.scan.count import ShardCounter

count_shard = ShardCounter._count_shard


async def count_slowly(counter, request):
    await asyncio.sleep(0.3)
    return await count_shard(counter, request)


ShardCounter._count_shard = count_slowly
