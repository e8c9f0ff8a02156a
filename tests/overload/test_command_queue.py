"""The rules of a node's admission queue, without a server or a clock."""

import asyncio
import time
from asyncio import FIRST_COMPLETED
from collections import Counter
from contextlib import ExitStack
from functools import wraps
from types import SimpleNamespace
from unittest.mock import patch

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from shardwire import limits
from shardwire.errors import OverloadedError, StatementTimeoutError
from shardwire.rpc import command_queue
from shardwire.rpc.command_queue import MAX_SHAPE_COUNT, CommandQueue, get_statement_shape

LONG_COUNT, SHORT_COUNT = 8, 64
OVERDUE_SECONDS = 3600


def run_in_loop(test):
    return wraps(test)(lambda **arguments: asyncio.run(test(**arguments)))


@pytest.fixture(autouse=True, scope="module")
def ignore_slow_steps():
    """A pause of the test must make no command overdue."""
    with patch.object(command_queue, "_OVERDUE_SECONDS", OVERDUE_SECONDS):
        yield


def create_queue(core_share=1.0):
    queue = CommandQueue()
    queue._core_share.measure_share = lambda: core_share
    return queue


def request_turns(queue, count, user="ann", shape="a", kind="query", age=0):
    now = time.monotonic() - age
    return [queue.request_turn(user, (kind, shape), now, now + 600) for _ in range(count)]


def record_cost(queue, core_seconds, **options):
    (turn,) = request_turns(queue, 1, **options)
    turn.core_seconds = core_seconds
    queue.release_turn(turn)


def count_running(turns):
    return sum(turn.is_running for turn in turns)


def replace_running(queue, turns):
    for turn in [turn for turn in turns if turn.is_running]:
        queue.release_turn(turn)


@pytest.mark.parametrize(
    ("core_seconds", "core_share", "expected_count"),
    [
        (None, 1.0, LONG_COUNT),
        (10.0, 1.0, LONG_COUNT),
        (0.003, 1.0, 16),
        (0.0001, 1.0, 32),
        (0.0001, 0.2, LONG_COUNT),
        (0.0, 0.01, SHORT_COUNT),
    ],
)
@run_in_loop
async def test_measured_cpu_time_decides_the_running_count(
    core_seconds, core_share, expected_count
):
    queue = create_queue(core_share)
    record_cost(queue, core_seconds)
    assert count_running(request_turns(queue, 200)) == expected_count


@run_in_loop
async def test_statements_that_time_out_count_as_long():
    queue = create_queue()
    record_cost(queue, 0.0)
    with pytest.raises(StatementTimeoutError):
        async with queue.admit_command("ann", ("query", "a"), time.monotonic(), 600, None):
            raise StatementTimeoutError("timed out")
    assert count_running(request_turns(queue, 200)) <= 2 * LONG_COUNT


@pytest.mark.parametrize(
    ("other_count", "other_seconds", "expected_error"),
    [(100, 6, OverloadedError), (100, 4, StatementTimeoutError), (3, 10, StatementTimeoutError)],
)
@run_in_loop
async def test_timeout_on_a_full_node_is_an_overload(other_count, other_seconds, expected_error):
    """BC4. The statement starts at once and runs for 10 s, partly beside the others."""
    queue, clock = create_queue(), SimpleNamespace(now=time.monotonic())
    clock.monotonic = lambda: clock.now

    async def run_statement():
        async with queue.admit_command("bob", ("query", "b"), clock.now, 10, None):
            turns = request_turns(queue, other_count)
            clock.now += other_seconds
            for turn in reversed(turns):
                queue.release_turn(turn)
            clock.now += 10 - other_seconds
            raise StatementTimeoutError("the statement exceeded timeout=10 s")

    with patch.object(command_queue, "time", clock), pytest.raises(expected_error, match="=10 s"):
        await run_statement()


@pytest.mark.parametrize("options", [{"user": "bob"}, {"shape": "b"}, {"kind": "append"}])
@run_in_loop
async def test_long_commands_delay_no_other_flow(options):
    """L6, TL7. Each flow converges to half of the capacity."""
    queue = create_queue()
    first, second = request_turns(queue, 100), request_turns(queue, 100, **options)
    assert count_running(second) == LONG_COUNT // 2
    replace_running(queue, first)
    assert count_running(first) == count_running(second) == LONG_COUNT // 2


@run_in_loop
async def test_user_with_many_shapes_gets_the_share_of_one_user():
    queue = create_queue()
    many = [turn for shape in "abcd" for turn in request_turns(queue, 50, shape=shape)]
    one = request_turns(queue, 50, user="bob")
    replace_running(queue, many)
    assert count_running(many) == count_running(one) == LONG_COUNT // 2


@run_in_loop
async def test_unused_share_goes_to_a_flow_with_a_backlog():
    queue = create_queue()
    request_turns(queue, 1, user="bob")
    assert count_running(request_turns(queue, 100)) == LONG_COUNT - 1


@pytest.mark.parametrize("user_count", [1, 6, 30])
@run_in_loop
async def test_bursts_of_any_users_and_shapes_delay_no_further_user(user_count):
    """DC1, EC2, GA1."""
    queue = create_queue()
    for index in range(300):
        request_turns(queue, 1, user=f"user{index % user_count}", shape=index % 7)
    assert count_running(request_turns(queue, 1, user="other")) == 1


@run_in_loop
async def test_shapes_beyond_the_limit_share_one_flow_for_each_kind():
    """TL8."""
    queue = create_queue()
    turns = [turn for shape in range(1000) for turn in request_turns(queue, 1, shape=shape)]
    assert count_running(turns) == MAX_SHAPE_COUNT + 1
    assert count_running(request_turns(queue, 1, kind="append")) == 1


@pytest.mark.parametrize(
    ("work_count", "age", "expected_count"), [(100, 0, 0), (1, 0, LONG_COUNT - 1), (1, 0.2, 0)]
)
@run_in_loop
async def test_work_that_cannot_wait_delays_only_its_own_flow(work_count, age, expected_count):
    """JO31. Work with an `age` has waited in its client, behind more of its kind."""
    queue = create_queue()
    with ExitStack() as charges:
        with patch.object(command_queue, "time", SimpleNamespace(monotonic=lambda: 100.0)):
            for _ in range(work_count):
                charges.enter_context(queue.charge_flow("ann", ("query", "a"), 100 - age))
        waiting = request_turns(queue, 100)
        assert count_running(waiting) == expected_count
        assert count_running(request_turns(queue, 1, shape="b")) == 1
    assert count_running(waiting) == LONG_COUNT - 1


@pytest.mark.parametrize(
    ("shedder", "expected_index"), [(("ann", "p"), -1), (("ann", "q"), 0), (("bob", "p"), 0)]
)
@run_in_loop
async def test_late_command_goes_first_unless_its_process_sheds(shedder, expected_index):
    """MJ1."""
    with patch.object(command_queue, "time", SimpleNamespace(monotonic=lambda: 100.0)):
        with patch.object(command_queue, "STALE_SECONDS", OVERDUE_SECONDS):
            queue = create_queue()
        running = request_turns(queue, LONG_COUNT)
        turns = [queue.request_turn("ann", ("query", "a"), t, 700) for t in (99.1, 99.2, 100)]
        for turn in turns:
            turn.process_id = "p"
        queue.shed_stale_commands(*shedder)
        queue.release_turn(running[0])

    assert [turn for turn in turns if turn.is_running] == [turns[expected_index]]


def request_overdue_turns(queue):
    options = {"count": 2, "age": OVERDUE_SECONDS}
    return [turn for shape in range(20) for turn in request_turns(queue, shape=shape, **options)]


@pytest.mark.parametrize(("core_share", "expected_count"), [(1, LONG_COUNT), (0.25, 2), (0.01, 1)])
@run_in_loop
async def test_backlog_of_many_flows_leaves_room_for_new_commands(core_share, expected_count):
    """JO6, BC3, ZH1."""
    queue = create_queue(core_share)
    turns = request_overdue_turns(queue)
    for _ in range(3):
        assert count_running(turns) == expected_count
        replace_running(queue, turns)
    assert count_running(request_turns(queue, 1, shape=19)) == 1


@run_in_loop
async def test_long_overdue_commands_do_not_block_other_flows(monkeypatch):
    monkeypatch.setattr(command_queue, "_MAX_OVERDUE_TURN_SECONDS", 0.001)
    turns = request_overdue_turns(create_queue(0.01))
    while len({turn.flow for turn in turns if turn.is_running}) < 20:
        await asyncio.wait([each for each in turns if not each.done()], return_when=FIRST_COMPLETED)
    await asyncio.sleep(0.02)
    assert count_running(turns) <= 21


@run_in_loop
async def test_full_queue_refuses_its_oldest_command(monkeypatch):
    monkeypatch.setattr(limits, "MAX_QUEUED_COMMANDS", 2)
    queue = create_queue()
    running = request_turns(queue, LONG_COUNT)

    async def run_command():
        async with queue.admit_command("ann", ("query", "a"), time.monotonic(), 600, None):
            pass

    oldest, *others = (asyncio.create_task(run_command()) for _ in range(3))
    with pytest.raises(OverloadedError, match="before its queue was full"):
        await oldest
    replace_running(queue, running)
    await asyncio.gather(*others)
    assert not queue._flows


REQUESTS = st.tuples(st.sampled_from("abc"), st.integers(0, 3), st.integers(1, 20))
RELEASES = st.tuples(st.integers(0), st.none() | st.floats(0, 0.02))


@settings(deadline=None)
@given(st.lists(REQUESTS | RELEASES, max_size=80))
def test_every_flow_runs_and_no_state_leaks(steps):
    async def run_steps():
        queue, turns = create_queue(), []
        for step in steps:
            if len(step) == 3:
                turns += request_turns(queue, step[2], *step[:2])
            elif turns:
                turn = turns.pop(step[0] % len(turns))
                turn.core_seconds = step[1]
                queue.release_turn(turn)
                queue.release_turn(turn)
            counts = Counter(turn.flow for turn in turns if turn.is_running)
            assert counts.keys() == {turn.flow for turn in turns}
            assert queue._load == sum(flow.weight * count for flow, count in counts.items())
            assert queue._load >= 1 or all(turn.done() for turn in turns)
        for turn in turns:
            queue.release_turn(turn)
        assert (queue._load, queue._flows, queue._waiting_flows) == (0, {}, {})

    asyncio.run(run_steps())


def test_core_share_is_a_fraction():
    assert 0 < command_queue._CoreShare().measure_share() <= 1


def test_statement_shape_omits_only_literals():
    shape = get_statement_shape("SELECT a FROM t1 WHERE b IN (1, 2.5) AND c = 'x'")
    assert shape == get_statement_shape("SELECT a FROM t1 WHERE b IN (-7) AND c = 'y z'")
    assert shape != get_statement_shape("SELECT a FROM t2 WHERE b IN (1, 2.5) AND c = 'x'")
