"""Preloaded into nodes. The variable SLOW_START names a step that a starting node delays."""

import asyncio
import os
import time

from shardwire.cluster.membership import Membership
from shardwire.maintenance.collection import CollectionLoop

DELAY_SECONDS = 3
original_start, original_register = Membership.start, Membership.register
original_run_forever = CollectionLoop.run_forever


async def start(self, may_register):
    self.start_time = time.monotonic()
    await original_start(self, may_register and os.environ.get("SLOW_START") != "registration")


async def register(self, **options):
    if os.environ.get("SLOW_START") == "registration":
        await asyncio.sleep(self.start_time + DELAY_SECONDS - time.monotonic())
    await original_register(self, **options)


async def run_forever(self):
    if os.environ.get("SLOW_START") == "collection":
        await asyncio.sleep(DELAY_SECONDS)
    await original_run_forever(self)


Membership.start, Membership.register = start, register
CollectionLoop.run_forever = run_forever
