"""`deadline` and `stall_timeout` continue when another coordinator takes over."""

import asyncio
import time
from types import SimpleNamespace

import pytest

from shardwire.catalog import Catalog, Entry
from shardwire.catalog.factory import create_backend
from shardwire.config import CatalogConfig
from shardwire.errors import CatalogUnavailableError, TransferFailedError
from shardwire.transfer import records
from shardwire.transfer.attempt import Attempt
from shardwire.transfer.coordinator import Coordinator
from shardwire.transfer.messages import SliceSpec, TransferStatus
from shardwire.transfer.progress import Timers
from shardwire.transfer.supervisor import Supervisor

SPEC = SliceSpec(source_cluster="mother", source_array="events", name="events")


def build_record(stall_timeout=600.0):
    return records.TransferRecord(
        status=TransferStatus(id="id", request=SPEC, owner="admin"),
        creation_time=0,
        stall_timeout=stall_timeout,
        deadline=None,
        replicas=1,
        call_ids=(),
        intent_id="intent",
        pin_keys=("pin",),
    )


async def open_catalog(directory):
    backend = create_backend(CatalogConfig(sqlite_path=str(directory / "catalog")), "test")
    return await Catalog.open(backend, directory)


async def take_over_stalled_attempt(directory, idle_seconds, has_recovered):
    """Return the successor's timers. The attempt is 1,000 s old."""
    catalog = await open_catalog(directory)
    context = SimpleNamespace(catalog=catalog, config=SimpleNamespace(node=0))
    record = await records.save_record(catalog, build_record(), Timers())
    attempt = Attempt(context, None, record, Timers(1000))
    attempt.progress.progress_time -= idle_seconds
    await attempt.save_stall()
    if has_recovered:
        attempt.progress.record_progress()
        await attempt.save_stall()
    supervisor, started = Supervisor(context), []
    supervisor.start_coordinator = lambda record, timers: started.append((record.epoch, timers))
    await supervisor.resume_own_transfers()
    await catalog.close()
    ((epoch, timers),) = started
    assert epoch == 2
    return timers


def test_successor_continues_a_stall_and_the_deadline(tmp_path):
    timers = asyncio.run(take_over_stalled_attempt(tmp_path, 100, has_recovered=False))
    assert timers.elapsed_seconds >= 1000
    assert timers.stalled_seconds >= 100


def test_successor_does_not_continue_a_stall_that_has_ended(tmp_path):
    timers = asyncio.run(take_over_stalled_attempt(tmp_path, 100, has_recovered=True))
    assert timers.stalled_seconds is None


def test_successor_of_an_overdue_attempt_can_still_ask_the_receivers(tmp_path):
    timers = asyncio.run(take_over_stalled_attempt(tmp_path, 900, has_recovered=False))
    assert 598 <= timers.stalled_seconds < 600


def test_record_age_ignores_other_nodes_clocks_and_clock_jumps():
    def get_age(node, wall_seconds, monotonic_seconds):
        clock_times = (time.time() - wall_seconds, time.monotonic() - monotonic_seconds)
        return round(records.ActiveRecord(0, Timers(), clock_times).get_age(node), -3)

    assert get_age(0, 5000, 5000) == get_age(0, 900_000, 5000) == get_age(0, 5000, 900_000) == 5000
    assert get_age(1, 5000, 5000) == get_age(0, 5000, -5000) == 0


def test_active_record_of_release_0_1_0_is_readable():
    assert records.decode_active_record(Entry("key", b"12", 1)) == records.ActiveRecord(12)


def test_progress_that_is_reported_after_the_stall_timeout_counts(monkeypatch):
    attempt = Attempt(None, None, build_record(), Timers(stalled_seconds=600))
    delays = []

    async def sleep(seconds):
        delays.append(round(seconds, -2))
        attempt.progress.progress_time -= seconds
        if len(delays) == 1:
            attempt.progress.record_progress(age_seconds=seconds + 0.1)

    monkeypatch.setattr(asyncio, "sleep", sleep)
    with pytest.raises(TransferFailedError, match=r"stall_timeout=600\.0 s while accepting"):
        asyncio.run(Coordinator(attempt)._watch_progress())
    assert delays == [0, 600, 0]


def test_failed_write_keeps_an_unsaved_plan_and_the_stall_timer(tmp_path):
    observations = []

    async def run_coordinator():
        catalog = await open_catalog(tmp_path)
        record = build_record().update_status(state="counting")
        record = await records.save_record(catalog, record, Timers())
        attempt = Attempt(SimpleNamespace(catalog=catalog), None, record, Timers())
        attempt.set_record(record.update_status(state="streaming"))
        attempt.progress.progress_time -= 601
        coordinator = Coordinator(attempt)

        async def run_stage():
            is_overdue = attempt.progress.get_idle_seconds() > 600
            observations.append((attempt.record.status.state, is_overdue))
            if len(observations) == 1:
                raise CatalogUnavailableError("the test failed the abort's write")
            coordinator.rejection = Exception()

        coordinator._run_stage = run_stage
        await coordinator.run()
        await catalog.close()

    asyncio.run(run_coordinator())
    assert observations == [("streaming", True)] * 2
