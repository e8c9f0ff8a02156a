"""The queue of the pulls that a destination node has accepted but not started."""

import asyncio
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import psutil
import pytest

import shardwire
from shardwire.transfer.coordinator import pacing
from tests.polling import wait_until
from tests.transfer.support import (
    assert_array_equal,
    build_noise,
    drop_all_and_assert_empty,
    throttle_transfers,
)


def test_slots_are_bounded_and_shared_between_tenants():
    async def run_burst():
        pacer = pacing.StartPacer(lambda: 0.0)
        burst = [pacer.request_slot("a") for _ in range(200)]
        first, second = pacer.request_slot("b"), pacer.request_slot("b")
        assert sum(slot.done() for slot in burst) == pacing.SLOT_COUNT
        assert first.done()
        assert not second.done()
        for slot in (burst.pop(pacing.SLOT_COUNT), first, *burst[:2]):
            pacer.release_slot(slot)
        assert second.done()
        assert [slot for slot in burst if slot.done()] == burst[: pacing.SLOT_COUNT + 1]

    asyncio.run(run_burst())


def test_distant_source_gets_more_slots():
    async def count_granted_slots(round_trip_seconds):
        pacer = pacing.StartPacer(lambda: round_trip_seconds)
        return sum(pacer.request_slot("a").done() for _ in range(200))

    assert asyncio.run(count_granted_slots(0.105)) == pacing.SLOT_COUNT + 10
    assert asyncio.run(count_granted_slots(10)) == pacing.MAX_SLOT_COUNT


def test_pulls_that_never_end_do_not_block_the_queue(monkeypatch):
    async def wait_for_slots():
        pacer = pacing.StartPacer(lambda: 0.0)
        _, pending = await asyncio.wait([pacer.request_slot("a") for _ in range(20)], timeout=60)
        assert not pending

    monkeypatch.setattr(pacing, "IDLE_SECONDS", 0.001)
    asyncio.run(wait_for_slots())


class VirtualTimeLoop(asyncio.SelectorEventLoop):
    """Advances its clock to the next timer instead of sleeping."""

    def __init__(self):
        super().__init__()
        self.now = 0.0
        self._selector.select = self.advance_clock

    def time(self):
        return self.now

    def advance_clock(self, timeout):
        self.now += timeout
        return []


def count_peak_running_pulls(pull_count, pull_seconds, latency, timeout):
    """Simulate `pull_count` pulls for at most `timeout` seconds."""
    pacer, running, counts = pacing.StartPacer(lambda: 0.0), set(), []

    async def run_pull():
        await (slot := pacer.request_slot("a"))
        running.add(slot)
        counts.append(len(running))
        pacer.record_worker_latency(latency)
        await asyncio.sleep(pull_seconds)
        running.remove(slot)
        pacer.release_slot(slot)

    async def run_burst():
        tasks = [asyncio.create_task(run_pull()) for _ in range(pull_count)]
        await asyncio.wait(tasks, timeout=timeout)
        return max(counts)

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        return runner.run(run_burst())


def test_saturated_workers_add_no_slots():
    """XC6: pulls that are slow because of the workers' latency keep their slots."""
    peak_count = count_peak_running_pulls(100, pull_seconds=5, latency=0.1, timeout=1000)
    assert peak_count <= pacing.SHORT_QUEUE_LENGTH


@pytest.mark.parametrize(
    ("pull_count", "latency", "timeout"),
    [(100, 0.005, 9), (100, 1.9, 41), (pacing.SHORT_QUEUE_LENGTH, 1.9, 5)],
)
def test_long_pulls_all_start(pull_count, latency, timeout):
    assert count_peak_running_pulls(pull_count, 1000, latency, timeout) == pull_count


@pytest.mark.parametrize("user_count", [20, 100])
@pytest.mark.parametrize("interval_seconds", [0.0, 0.3])
def test_many_users_share_the_slots_of_a_node(user_count, interval_seconds):
    """ZH1: 100 pulls arrive at `interval_seconds`, and saturated workers end one in a second."""
    pool, running, counts = pacing.PacerPool(lambda: 0.0), set(), []

    async def run_pull(index, workers):
        await asyncio.sleep(index * interval_seconds)
        pacer, slot = pool.request_slot(f"user{index % user_count}", 0)
        await slot
        running.add(slot)
        counts.append(len(running))
        pacer.record_worker_latency(0.2)
        async with workers:
            await asyncio.sleep(1)
        running.remove(slot)
        pacer.release_slot(slot)

    async def run_burst():
        workers = asyncio.Lock()
        await asyncio.gather(*(run_pull(index, workers) for index in range(100)))

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        runner.run(run_burst())
    assert max(counts) <= pacing.SHORT_QUEUE_LENGTH


def test_bursts_do_not_delay_another_user():
    async def count_granted_slots(burst_count):
        pool = pacing.PacerPool(lambda: 0.0)
        for index in range(200):
            pool.request_slot(f"user{index % burst_count}", 0)
        return sum(pool.request_slot("other", 0)[1].done() for _ in range(20))

    counts = [asyncio.run(count_granted_slots(burst_count)) for burst_count in (1, 2, 3, 7)]
    assert counts == [pacing.SLOT_COUNT, pacing.SLOT_COUNT, 1, 1]


def test_few_pulls_of_smaller_arrays_bypass_the_shared_slots():
    """DC1: 30 users wait for the shared slots with arrays of one size class."""

    async def count_granted_slots(size_classes):
        pool = pacing.PacerPool(lambda: 0.0)
        for index in range(60):
            pool.request_slot(f"user{index % 30}", 5)
        return [
            sum(pool.request_slot(f"user{index}", size_class)[1].done() for index in range(30))
            for size_class in size_classes
        ]

    assert asyncio.run(count_granted_slots([6, 5, 1, 2])) == [0, 0, pacing.SLOT_COUNT, 0]


def test_burst_of_six_size_classes_does_not_delay_another_user():
    """EC2: one user's burst fills the shared pacer with six tenants."""

    async def request_slot():
        pool = pacing.PacerPool(lambda: 0.0)
        for user in ("first", "second"):
            pool.request_slot(user, 5)
        for index in range(90):
            pool.request_slot("burst", index % 6)
        return pool.request_slot("other", 1)[1].done()

    assert asyncio.run(request_slot())


def test_large_pulls_of_one_user_leave_bypass_slots_free():
    """GA1."""

    async def request_slot():
        pool = pacing.PacerPool(lambda: 0.0)
        for user in ("first", "second"):
            pool.request_slot(user, 5)
        for index in range(90):
            pool.request_slot(f"burst{index % 2}", 2 + index % 3)
        for _ in range(pacing.SLOT_COUNT):
            pool.request_slot("first", 5)
        return pool.request_slot("other", 1)[1].done()

    assert asyncio.run(request_slot())


def test_small_pulls_and_many_long_ones_do_not_delay_each_other():
    """DC1: a small pull that ends in the shared pacer would postpone the expiry of its slots."""

    async def count_started_pulls():
        pool = pacing.PacerPool(lambda: 0.0)
        slots = [pool.request_slot(f"user{index % 30}", 5)[1] for index in range(60)]
        for _ in range(24):
            pacer, slot = pool.request_slot("other", 1)
            assert slot.done()
            await asyncio.sleep(0.5)
            pacer.release_slot(slot)
        return sum(slot.done() for slot in slots)

    with asyncio.Runner(loop_factory=VirtualTimeLoop) as runner:
        assert runner.run(count_started_pulls()) == 60


def test_pulls_of_many_users_wait_for_shared_slots():
    """ZH1: the wait is no stall, and `deadline` ends it."""
    table, preload = build_noise(4_000_000), ["tests.transfer.single_slot"]
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, preload=preload) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table)

        def connect_user(index):
            token = lab.create_user(f"user{index}")
            lab.grant_access("write", "*", user=f"user{index}")
            credentials = replace(platform.get_credentials("lab"), token=token)
            addresses = platform.get_addresses("lab")
            return shardwire.connect(addresses=addresses, credentials=credentials)

        with ThreadPoolExecutor(10) as pool:
            *clients, waiting, expiring = pool.map(connect_user, range(10))
        with throttle_transfers(mother, node_mbit=1):
            running = [c.pull("mother", "events", name=f"t{i}") for i, c in enumerate(clients)]
            wait_until(lambda: all(each.get_status().state == "streaming" for each in running))
            queued = waiting.pull("mother", "events", name="slice", limit=10, stall_timeout=3)
            with pytest.raises(shardwire.TransferFailedError, match="passed while counting"):
                expiring.pull("mother", "events", name="expired", deadline=5).wait(60)
            assert queued.get_status().state == "counting"
            for transfer in running:
                transfer.cancel()
        assert_array_equal(lab, queued.wait(60).request.name, table[:10])


def test_queued_pulls_keep_their_snapshots_and_can_end_early():
    table, preload = build_noise(4_000_000), ["tests.transfer.single_slot"]
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, preload=preload) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table)

        def pull_rows(name, **options):
            return lab.pull("mother", "events", name=name, limit=10, **options)

        with throttle_transfers(mother, node_mbit=1):
            running = lab.pull("mother", "events")
            queued = [pull_rows(f"slice{index}", stall_timeout=3) for index in range(20)]
            assert pull_rows("cancelled").cancel().state == "cancelled"
            with pytest.raises(shardwire.TransferFailedError, match="deadline"):
                pull_rows("expired", deadline=5).wait(60)
            assert {transfer.get_status().state for transfer in queued} == {"counting"}
            mother.drop("events")
            running.cancel()
        for transfer in queued:
            assert_array_equal(lab, transfer.wait(60).request.name, table[:10])
        drop_all_and_assert_empty(mother, lab)


@pytest.mark.parametrize("row_count", [30_000, 300_000])
def test_100_capped_pulls_with_the_default_slots(row_count):
    """Pulls that end within their slots run in sequence. Longer ones all start."""
    table = build_noise(row_count)
    with shardwire.LocalPlatform({"mother": 1, "lab": 1}, core_count=1) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table)
        worker = psutil.Process(platform.get_node("lab", 0).pids[-1])

        def has_advanced():
            states = Counter(each.last_status.state for each in lab.list_transfers())
            return states["committed"] >= 6 or not states["counting"]

        with throttle_transfers(mother, node_mbit=1):
            transfers = [lab.pull("mother", "events", name=f"t{index}") for index in range(100)]
            wait_until(has_advanced)
            assert worker.num_threads() < 70
        for transfer in transfers:
            transfer.wait(60)
        assert_array_equal(lab, "t99", table)
