"""Each fault is a generator: it starts the fault, yields, and then heals it."""

from contextlib import contextmanager

from shardwire.transfer.messages import FINAL_STATES
from tests.transfer.simulation.model import OWNER_KEY

_DETECTION_SECONDS = 1.5


@contextmanager
def _apply_condition(platform, kind, target):
    def update_liveness():
        is_alive = platform.is_running(target)
        if is_alive != platform.catalog.members[target].is_alive:
            platform.catalog.update_member(target, is_alive=is_alive)

    platform.faults[kind, target] += 1
    if isinstance(target, int):
        platform.schedule_call(_DETECTION_SECONDS, update_liveness)
    yield
    platform.faults[kind, target] -= 1
    if isinstance(target, int):
        update_liveness()


def crash_node(platform, node):
    platform.workers[node].restart_process()
    with _apply_condition(platform, "down", node):
        yield


def wipe_node(platform, node):
    platform.workers[node].wipe_memory(platform.now)
    yield from crash_node(platform, node)


def pause_node(platform, node):
    with _apply_condition(platform, "paused", node):
        yield


def slow_node(platform, node):
    factor = platform.random.choice([0.1, 0.25, 0.6])
    platform.workers[node].speed *= factor
    yield
    platform.workers[node].speed /= factor


def cut_source(platform, node):
    yield from pause_node(platform, "source")


def stop_catalog(platform, node):
    with _apply_condition(platform, "down", "catalog"):
        yield


def lose_messages(platform, node):
    with _apply_condition(platform, "lossy", None):
        yield


def remove_peer(platform, node):
    with _apply_condition(platform, "unknown", "source"):
        yield


def _repeat_fault(platform, node, fault, down_seconds, up_seconds):
    is_active = True

    def run_cycle():
        if is_active:
            next(steps := fault(platform, node))
            platform.schedule_call(down_seconds, next, steps, None)
            platform.schedule_call(down_seconds + up_seconds, run_cycle)

    run_cycle()
    yield
    is_active = False


def wipe_repeatedly(platform, node):
    yield from _repeat_fault(platform, node, wipe_node, 0.1, platform.random.uniform(0.4, 2))


def pause_repeatedly(platform, node):
    yield from _repeat_fault(platform, node, pause_node, 2.5, platform.random.uniform(0.2, 1))


def flap_link(platform, node):
    yield from _repeat_fault(platform, node, cut_source, 2.0, 1.0)


def fill_memory(platform, node):
    worker = platform.workers[node]
    worker.foreign_bytes += max(0, worker.get_free_bytes())
    yield
    worker.foreign_bytes = 0


def drain_node(platform, node):
    catalog = platform.catalog
    catalog.update_member(node, is_draining=True)
    if catalog.shards is None and not (catalog.record and catalog.record.writes_to(node)):
        catalog.drained_nodes.add(node)
    yield
    catalog.drained_nodes.discard(node)
    catalog.update_member(node, is_draining=False)


def revoke_grant(platform, node):
    platform.source.is_granted = False
    yield
    platform.source.is_granted = True


def cancel_outbound(platform, node):
    yield platform.source.cancel_pin(platform.now, force=platform.random.random() < 0.3)


def drop_owner(platform, node):
    platform.catalog.is_owner_allowed = False
    platform.catalog.revisions[OWNER_KEY] += 1
    yield


def replace_array(platform, node):
    platform.catalog.is_name_taken = True
    platform.catalog.is_dropped = platform.catalog.shards is not None
    yield


def cancel_transfer(platform, node):
    record = platform.catalog.record
    if record is not None and record.status.state not in FINAL_STATES:
        platform.take_over(state="cancelled", error="cancelled by a user")
    yield


def replace_coordinator(platform, node):
    yield platform.take_over()


def split_source_shard(platform, node):
    first, *others = platform.source.shard_row_counts
    platform.source.shard_row_counts = [first // 2, first - first // 2, *others]
    yield


# These may not fail a transfer if they end well within its stall timeout.
TRANSIENT_FAULTS = (
    crash_node,
    wipe_node,
    pause_node,
    slow_node,
    cut_source,
    stop_catalog,
    lose_messages,
    replace_coordinator,
    split_source_shard,
)
FAULTS = (
    *TRANSIENT_FAULTS,
    *(wipe_node, crash_node, cut_source, lose_messages, pause_repeatedly),
    *(wipe_repeatedly, flap_link, remove_peer, fill_memory, drain_node),
    *(revoke_grant, cancel_outbound, drop_owner, replace_array, cancel_transfer),
)
# Without a catalog nothing can end, so that fault always heals.
PERMANENT_FAULTS = (
    *(wipe_node, wipe_node, pause_node, cut_source, wipe_repeatedly, flap_link),
    *(remove_peer, fill_memory, drain_node, revoke_grant, slow_node),
)
