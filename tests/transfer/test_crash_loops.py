"""UC7: waits for the bandwidth cap postpone a stall after restarts, but not in a crash loop."""

import pytest
from msgspec.structs import replace

from shardwire.transfer.coordinator import dispatch, events, reporting, reservations
from shardwire.transfer.coordinator.state import continue_checkpoint, create_state, record_restart
from shardwire.transfer.receiver.messages import Part, PollRequest, ReceiverStatus, Stripe
from shardwire.transfer.records import Checkpoint
from tests.transfer.test_timers import RECORD

STALL_TIMEOUT = 60
STREAMING_RECORD = replace(
    RECORD.update_status(state="streaming", row_count=9),
    stall_timeout=STALL_TIMEOUT,
    parts=(Part(0, 0, 9, (Stripe(0, 9, 100, tuple(range(8))),)),),
)


def create_attempt():
    checkpoint = Checkpoint(incarnations=dict.fromkeys(range(8), "store"))
    return create_state(STREAMING_RECORD, checkpoint, {}, 0, 0)


def report_waits(attempt, node, seconds):
    """Report a wait in each second. Return False on a stall."""
    for _ in range(seconds):
        attempt.now += 1
        if attempt.now > attempt.get_stall_time():
            return False
        poll = events.PollReceiver(("poll", node), node, PollRequest(RECORD.fence, 0), attempt.now)
        status = ReceiverStatus("store", idle_seconds=0.0, is_waiting=True)
        dispatch.record_report(attempt, poll, status)
    return True


def restart_receiver(attempt, node):
    reservations.record_unreachable(attempt, node, attempt.now)
    attempt.nodes.unreachable_times.clear()
    return attempt


def restart_coordinator(attempt, node):
    reporting.save_record(attempt, attempt.record)
    checkpoint = continue_checkpoint(attempt.commands[-1].checkpoint, 0, STALL_TIMEOUT)
    return create_state(attempt.record, record_restart(checkpoint, node), {}, 0, attempt.now)


with_restarts = pytest.mark.parametrize("restart_node", [restart_receiver, restart_coordinator])


@with_restarts
@pytest.mark.parametrize("uptime_seconds", [2, 20, 200])
def test_crash_loop_stalls_a_waiting_pull(restart_node, uptime_seconds):
    attempt = create_attempt()
    for _ in range(3 + STALL_TIMEOUT // uptime_seconds):
        report_waits(attempt := restart_node(attempt, 0), 0, uptime_seconds)
    assert not report_waits(restart_node(attempt, 0), 0, 1)


@with_restarts
def test_waiting_pull_survives_a_burst_of_restarts(restart_node):
    attempt = create_attempt()
    for _ in range(10):
        assert report_waits(attempt := restart_node(attempt, 0), 0, 3)
    assert report_waits(attempt, 0, 3 * STALL_TIMEOUT)


def test_waiting_pull_survives_a_rolling_restart():
    attempt = create_attempt()
    for node in range(8):
        assert report_waits(restart_receiver(attempt, node), node, STALL_TIMEOUT)


def test_wait_of_a_healthy_receiver_counts_beside_a_crash_loop():
    attempt = create_attempt()
    for _ in range(8):
        assert report_waits(restart_receiver(attempt, 0), 0, 20)
        assert report_waits(attempt, 1, 20)
