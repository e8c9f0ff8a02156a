"""On a host without a free core, the overdue commands of all classes share one gate."""

import asyncio
import time

import pytest

from shardwire.rpc import gates

CLASS_COUNT = 10


@pytest.mark.parametrize(("is_starved", "expected_count"), [(True, 4), (False, CLASS_COUNT)])
def test_backlog_of_many_classes_leaves_room_for_new_commands(
    monkeypatch, is_starved, expected_count
):
    monkeypatch.setattr(gates._CpuMonitor, "is_starved", lambda self: is_starved)
    asyncio.run(check_backlog(is_starved, expected_count))


async def check_backlog(is_starved, expected_count):
    command_gates, started = gates.CommandGates(), []
    first_ends, backlog_ends = asyncio.Event(), asyncio.Event()

    async def run_command(index, age, end):
        start_time = time.monotonic() - age
        async with command_gates.admit_command("ann", ("query", index), 1, start_time, 60, None):
            started.append(age)
            await end.wait()

    async def run_ready_tasks():
        for _ in range(20):
            await asyncio.sleep(0)

    def start_commands(age, end):
        return [asyncio.create_task(run_command(i, age, end)) for i in range(CLASS_COUNT)]

    tasks = start_commands(0, first_ends) + start_commands(5, backlog_ends)
    tasks += start_commands(5, backlog_ends)
    await run_ready_tasks()
    first_ends.set()
    await run_ready_tasks()
    assert started.count(5) == expected_count

    if is_starved:
        await asyncio.wait_for(asyncio.gather(*start_commands(0, first_ends)[4:]), 30)
    # Long commands give up their shared slots.
    async with asyncio.timeout(30):
        while started.count(5) <= 4:
            await asyncio.sleep(0.05)
    backlog_ends.set()
    await asyncio.gather(*tasks)
    await run_ready_tasks()
    assert not command_gates._gates["ann"]


@pytest.mark.parametrize(
    ("is_starved", "age", "expected_count"),
    [(True, 5, 7), (True, 0, CLASS_COUNT), (False, 5, CLASS_COUNT)],
)
def test_backlog_in_the_client_shares_the_gate(monkeypatch, is_starved, age, expected_count):
    """With one command of each class at the node, no class has a queue."""
    monkeypatch.setattr(gates._CpuMonitor, "is_starved", lambda self: is_starved)
    monkeypatch.setattr(gates, "_SLOW_SECONDS", 600)
    command_gates, started = gates.CommandGates(), []

    async def run_command(index):
        start_time = time.monotonic() - age
        async with command_gates.admit_command("ann", ("query", index), 1, start_time, 60, None):
            started.append(index)
            await asyncio.Future()

    async def count_started_commands():
        tasks = [asyncio.create_task(run_command(index)) for index in range(CLASS_COUNT)]
        await asyncio.wait(tasks, timeout=0.01)
        return len(started)

    assert asyncio.run(count_started_commands()) == expected_count


@pytest.mark.parametrize(
    ("is_starved", "is_cpu_bound", "expected_count"),
    [(True, True, 2), (True, False, 8), (False, True, 8)],
)
def test_first_queries_of_a_burst_have_the_reduced_limit(
    monkeypatch, is_starved, is_cpu_bound, expected_count
):
    """BC3: no command of the class has ended, so none has lowered the limit."""
    monkeypatch.setattr(gates._CpuMonitor, "is_starved", lambda self: is_starved)
    command_gates, started = gates.CommandGates(), []

    async def run_command(index):
        arguments = "ann", "query", 8, time.monotonic(), 60, None, is_cpu_bound
        async with command_gates.admit_command(*arguments):
            started.append(index)
            await asyncio.Future()

    async def count_started_commands():
        tasks = [asyncio.create_task(run_command(index)) for index in range(20)]
        await asyncio.wait(tasks, timeout=0.01)
        return len(started)

    assert asyncio.run(count_started_commands()) == expected_count


@pytest.mark.parametrize(
    ("command_count", "class_count", "expected_count"), [(3, 1, 3), (8, 1, 8), (9, 1, 2), (9, 3, 6)]
)
def test_initial_limit_delays_a_short_queue_only_briefly(
    monkeypatch, command_count, class_count, expected_count
):
    """EC1: no command ends, and only a count above `min_limit` is a burst."""
    monkeypatch.setattr(gates._CpuMonitor, "is_starved", lambda self: True)
    command_gates, started = gates.CommandGates(), []

    async def run_command(index):
        arguments = "ann", index % class_count, 8, time.monotonic(), 60, None, True
        async with command_gates.admit_command(*arguments):
            started.append(index)
            await asyncio.Future()

    async def count_started_commands():
        tasks = [asyncio.create_task(run_command(index)) for index in range(command_count)]
        await asyncio.wait(tasks, timeout=1)
        return len(started)

    assert asyncio.run(count_started_commands()) == expected_count
