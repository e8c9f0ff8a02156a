"""`deadline` and `stall_timeout` continue when another coordinator takes over."""

import asyncio
import time
from types import SimpleNamespace

import msgspec

from shardwire.catalog import Catalog, Entry, encode_record
from shardwire.catalog.factory import create_backend
from shardwire.config import CatalogConfig
from shardwire.errors import CatalogUnavailableError
from shardwire.transfer import records
from shardwire.transfer.coordinator import events
from shardwire.transfer.coordinator.state import apply_events, create_state
from shardwire.transfer.coordinator.takeover import Supervisor
from shardwire.transfer.messages import SliceSpec, TransferStatus
from shardwire.transfer.receiver.messages import Part, Stripe
from shardwire.transfer.records import Checkpoint

SPEC = SliceSpec(source_cluster="mother", source_array="events", name="events")
RECORD = records.TransferRecord(
    status=TransferStatus(id="id", request=SPEC, owner="admin"),
    creation_time=0,
    stall_timeout=600.0,
    deadline=None,
    replicas=1,
    call_ids=(),
    intent_id="intent",
    pin_keys=("pin",),
)


def apply_event(state, event, now):
    return apply_events(state, [event], now)


def select_commands(commands, command_type):
    return [command for command in commands if isinstance(command, command_type)]


async def take_over_stalled_attempt(directory, idle_seconds, has_recovered):
    """Return the successor's checkpoint. The attempt is 1,000 s old."""
    backend = create_backend(CatalogConfig(sqlite_path=str(directory / "catalog")), "test")
    catalog = await Catalog.open(backend, directory)
    context = SimpleNamespace(catalog=catalog, config=SimpleNamespace(node=0))
    stalled = Checkpoint(999, idle_seconds)
    record = await records.save_record(catalog, RECORD, stalled if has_recovered else Checkpoint())
    event = events.Scanned(0) if has_recovered else events.TimerExpired()
    _, commands = apply_event(create_state(record, stalled, {}, 0, 0), event, 2)
    (command,) = select_commands(commands, events.SaveCheckpoint | events.SaveRecord)
    assert await catalog.commit(records.build_save_checkpoint(record, command.checkpoint))
    supervisor, started = Supervisor(context), []
    supervisor.start_coordinator = lambda *arguments: started.append(arguments)
    await supervisor.resume_own_transfers()
    await catalog.close()
    ((successor, checkpoint),) = started
    assert successor.epoch == 2
    return checkpoint


def test_successor_continues_a_stall_and_the_deadline(tmp_path):
    checkpoint = asyncio.run(take_over_stalled_attempt(tmp_path, 100, has_recovered=False))
    assert checkpoint.elapsed_seconds >= 1000
    assert checkpoint.stalled_seconds >= 100


def test_successor_does_not_continue_a_stall_that_has_ended(tmp_path):
    checkpoint = asyncio.run(take_over_stalled_attempt(tmp_path, 100, has_recovered=True))
    assert checkpoint.stalled_seconds is None


def test_successor_of_an_overdue_attempt_can_still_ask_the_receivers(tmp_path):
    checkpoint = asyncio.run(take_over_stalled_attempt(tmp_path, 900, has_recovered=False))
    assert 598 <= checkpoint.stalled_seconds < 600


def test_record_age_ignores_other_nodes_clocks_and_clock_jumps():
    def get_age(node, wall_seconds, monotonic_seconds):
        clock_times = (time.time() - wall_seconds, time.monotonic() - monotonic_seconds)
        return round(records.ActiveRecord(0, Checkpoint(), clock_times).get_age(node), -3)

    assert get_age(0, 5000, 5000) == get_age(0, 900_000, 5000) == get_age(0, 5000, 900_000) == 5000
    assert get_age(1, 5000, 5000) == get_age(0, 5000, -5000) == 0


def test_active_records_of_earlier_releases_are_readable():
    assert records.decode_active_record(Entry("key", b"12", 1)) == records.ActiveRecord(12)
    timers = {"elapsed_seconds": 9.0, "stalled_seconds": 2.0}
    value = encode_record({"coordinator": 3, "timers": timers, "clock_times": None})
    assert records.decode_active_record(Entry("key", value, 1)).checkpoint == Checkpoint(9, 2)


def test_active_transfer_of_release_0_3_0_continues_with_its_parts():
    fields = msgspec.msgpack.decode(encode_record(RECORD)[1:])
    del fields["plan"], fields["digests"]
    parts = [["a", 0, 0, 9, 100, [[[0, 5]], [0, 1], 2, 40, 40, []], False], ["b", 1, 9, 9, 0]]
    fields |= {"parts": parts, "copy_round": 3, "published_parts": parts, "copy_plan": {}}

    record = records.decode_entry(Entry("key", encode_record(fields), 1))

    assert record.parts == (Part(0, 0, 9, (Stripe(0, 9, 100, (0,)),)), Part(1, 9, 9))
    assert record.list_open_intents() == {"intent", "intent-3"}


def test_third_loss_marks_a_receiver_unreliable_across_a_takeover():
    state = create_state(RECORD, Checkpoint(loss_counts={1: 2}), {}, 0, 0)
    assert not state.is_unreliable(1)
    state.record_loss(1)
    assert state.is_unreliable(1)


def test_progress_that_is_reported_after_the_stall_timeout_counts():
    state = create_state(RECORD, Checkpoint(), {}, 0, 0)
    for event, now in [(events.TimerExpired(), 600.1), (events.Scanned(0.5), 600.4)]:
        state, _ = apply_event(state, event, now)
    assert apply_event(state, events.TimerExpired(), 1199)[0].failure is None
    _, commands = apply_event(state, events.TimerExpired(), 1201)
    (abort,) = select_commands(commands, events.SaveRecord)
    assert "stall_timeout=600.0 s while accepting" in abort.record.status.error


def test_stall_without_a_known_fault_waits_for_delayed_replies():
    state = create_state(RECORD, Checkpoint(), {}, 0, 0)
    state, commands = apply_event(state, events.TimerExpired(), 599)
    assert apply_event(state, events.TimerExpired(), 600.9)[0].failure is None
    assert apply_event(state, events.TimerExpired(), 601)[0].failure is not None
    (pin,) = select_commands(commands, events.PinSnapshot)
    state, _ = apply_event(state, events.Failed(pin, CatalogUnavailableError("no quorum")), 600.7)
    assert "no quorum" in str(state.failure)


def test_abort_is_repeated_after_a_failed_write():
    state, commands = apply_event(
        create_state(RECORD, Checkpoint(), {}, 0, 0), events.TimerExpired(), 601
    )
    (abort,) = select_commands(commands, events.SaveRecord)
    state, _ = apply_event(state, events.Failed(abort, CatalogUnavailableError("no quorum")), 602)
    state, (load,) = apply_event(state, events.TimerExpired(), state.wake_time)
    stored = events.StoredTransfer(RECORD, None)
    _, (repeated,) = apply_event(state, events.Succeeded(load, stored), 603)
    assert repeated.record.status.error == abort.record.status.error
