"""Decides when a client process gives up its stale commands instead of waiting for them.

A bounded number of callers slows down with the cluster, so their commands only wait. Commands that
arrive at their own rate form a backlog, and serving it would use the capacity that new ones need.
"""

import math
import os
import secrets
import time
from collections import defaultdict
from typing import Protocol

from shardwire.limits import MAX_LATE_COMMANDS_PER_PROCESS
from shardwire.rpc.backlog import LATE_SECONDS, STALE_SECONDS
from shardwire.rpc.control_pool import ControlPool


class Command(Protocol):
    start_time: float
    # Of the latest attempt.
    pool: ControlPool | None


class ProcessCommands:
    """Thread-safe. The sheddable calls of this process to one cluster."""

    def __init__(self) -> None:
        self.id = secrets.token_hex(8)
        self._shedding_end_time = -math.inf
        self._commands: set[Command] = set()

    def is_shedding(self) -> bool:
        return time.monotonic() < self._shedding_end_time

    def add_command(self, command: Command) -> None:
        if self.is_shedding() or len(self._commands) >= MAX_LATE_COMMANDS_PER_PROCESS:
            self._update_shedding()
        self._commands.add(command)

    def remove_command(self, command: Command) -> None:
        self._commands.discard(command)

    def _update_shedding(self) -> None:
        """Shedding starts at the limit, and lasts while recent commands still become late."""
        now = time.monotonic()
        late = [each for each in self._commands.copy() if now - each.start_time >= LATE_SECONDS]
        stale = [each for each in late if now - each.start_time >= STALE_SECONDS]
        if len(late) >= MAX_LATE_COMMANDS_PER_PROCESS or (
            self.is_shedding() and len(late) > len(stale)
        ):
            self._shedding_end_time = now + STALE_SECONDS
        if self.is_shedding():
            for pool in {each.pool for each in stale if each.pool is not None}:
                pool.shed_stale_calls()


commands_by_cluster = defaultdict[str, ProcessCommands](ProcessCommands)
os.register_at_fork(after_in_child=commands_by_cluster.clear)
