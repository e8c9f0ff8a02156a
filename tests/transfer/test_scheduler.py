import random
import struct

import pytest
from msgspec.structs import replace

from shardwire.scan.messages import Piece, RowRange
from shardwire.transfer.receiver.scheduler import ChunkScheduler, build_tasks


def build_piece(index, row_count, holders):
    return Piece(RowRange(str(index), b"", 0, row_count), row_count * 20, row_count * 10, holders)


def list_rows(ranges):
    return [(rows.extent_id, row) for rows in ranges for row in range(rows.start, rows.stop)]


@pytest.mark.parametrize("seed", range(100))
def test_each_row_is_sealed_once_through_failures_hedges_and_restarts(seed):
    rng = random.Random(seed)
    pieces = [
        build_piece(index, rng.randint(1, 60), tuple(rng.sample(range(5), rng.randint(1, 3))))
        for index in range(rng.randint(1, 30))
    ]
    sealed, running = {}, []
    scheduler = ChunkScheduler(build_tasks(100, pieces, []), [0], 0)
    for step in range(20_000):
        now, action = step * 0.05, rng.random()
        if not scheduler.remaining_row_count:
            break
        if action < 0.01:
            scheduler, running = (
                ChunkScheduler(build_tasks(100, pieces, sorted(sealed)), [], now),
                [],
            )
        elif action < 0.5 or not running:
            running += filter(None, [scheduler.start_fetch(now, rng.choice([50, 300, 2000]))])
        elif action < 0.65:
            scheduler.hedge_fetch(rng.choice(running), now)
        else:
            fetch = running.pop(rng.randrange(len(running)))
            if fetch.is_obsolete:
                scheduler.discard_fetch(fetch)
            elif action < 0.8:
                scheduler.fail_fetch(fetch, now)
            else:
                bounds = (fetch.tasks[0].start, fetch.tasks[-1].stop)
                sealed[bounds] = list_rows(task.piece.rows for task in fetch.tasks)
                assert len(sealed[bounds]) == bounds[1] - bounds[0]
                assert all(fetch.holder in task.piece.holders for task in fetch.tasks)
                scheduler.complete_fetch(fetch)

    actual = [row for bounds in sorted(sealed) for row in sealed[bounds]]
    assert actual == list_rows(piece.rows for piece in pieces)


def test_requests_spread_over_all_holders():
    pieces = [build_piece(index, 100_000, (0, 1 + index % 4)) for index in range(24)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0)
    holders = [scheduler.start_fetch(0, 1 << 20).holder for _ in pieces]
    assert (set(holders[:4]), set(holders)) == ({1, 2, 3, 4}, {0, 1, 2, 3, 4})


def test_a_hedged_fetch_is_repeated_on_the_other_holder():
    scheduler = ChunkScheduler(build_tasks(0, [build_piece(0, 10, (3, 4))], []), [], 0)
    first = scheduler.start_fetch(0, 1000)
    assert scheduler.start_fetch(0, 1000) is None
    scheduler.hedge_fetch(first, 1)
    second = scheduler.start_fetch(1, 1000)
    scheduler.complete_fetch(second)
    assert {first.holder, second.holder} == {3, 4}
    assert first.is_obsolete


def test_a_selective_filter_coalesces_up_to_the_range_limit():
    pieces = [build_piece(index, 1, (0, 1 + index % 16)) for index in range(200)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0)
    fetches = iter(lambda: scheduler.start_fetch(0, 1 << 20), None)
    assert [len(fetch.tasks) for fetch in fetches] == [64, 64, 64, 8]


def test_other_rows_are_requested_before_a_duplicate():
    pieces = [build_piece(index, 100, (0, 1)) for index in range(4)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0)
    scheduler.hedge_fetch(scheduler.start_fetch(0, 1000), 1)
    assert [scheduler.start_fetch(1, 1000).tasks[0].start for _ in range(4)] == [100, 200, 300, 0]


def defer_fetches(scheduler, loads, stream_count=20):
    fetches = []
    for load in loads:
        fetches.append(scheduler.start_fetch(0, 1 << 20, stream_count))
        scheduler.record_load(fetches[-1], load, 0)
        scheduler.defer_fetch(fetches[-1], 0)
    return fetches


def test_a_deferred_fetch_settles_on_the_holder_with_the_lower_load():
    scheduler = ChunkScheduler(build_tasks(0, [build_piece(0, 100_000, (0, 1))], []), [], 0)
    fetches = defer_fetches(scheduler, [5, 20, 5])
    assert [fetch.holder for fetch in fetches] == [0, 1, 0]
    assert 5 < fetches[1].max_load < 20 < fetches[2].max_load


def test_a_second_copy_replaces_a_busy_owner_only_at_a_far_lower_load():
    tasks = build_tasks(0, [build_piece(0, 100_000, (0, 1))], [])
    fetches = defer_fetches(ChunkScheduler(tasks, [], 0, is_sender_bound=False), [12, 8, 12])
    assert [fetch.holder for fetch in fetches] == [0, 1, 0]
    assert fetches[1].max_load < 6


def test_owners_keep_their_own_rows_if_the_plan_is_even():
    pieces = [build_piece(i, 100, (0, 1) if i < 6 else (1, 0)) for i in range(8)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0, is_sender_bound=False)
    fetches = [scheduler.start_fetch(0, 1000) for _ in pieces]
    assert all(fetch.holder == fetch.tasks[0].piece.holders[0] for fetch in fetches)


@pytest.mark.parametrize(("run_length", "expected_holders"), [(1, {0}), (16, {0, 1, 2})])
def test_an_even_plan_uses_only_long_runs_of_second_copies(run_length, expected_holders):
    pieces = [build_piece(i, 100_000, (0, 1 + i // run_length % 2)) for i in range(200)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0, is_sender_bound=False)
    assert {scheduler.start_fetch(0, 8 << 20).holder for _ in range(6)} == expected_holders


@pytest.mark.parametrize(("owner_load", "expected_holders"), [(10, {0}), (11, {1, 2})])
def test_short_runs_replace_an_owner_that_serves_other_pulls(owner_load, expected_holders):
    pieces = [build_piece(index, 20_000, (0, 1 + index % 2)) for index in range(200)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0, is_sender_bound=False)
    scheduler.record_load(scheduler.start_fetch(0, 1 << 20, stream_count=10), owner_load, 0)
    fetches = [scheduler.start_fetch(0, 1 << 20, stream_count=10) for _ in range(4)]
    assert {fetch.holder for fetch in fetches} == expected_holders


def test_short_runs_do_not_replace_an_owner_if_all_nodes_are_busy():
    pieces = [build_piece(index, 20_000, (0, 1 + index % 60)) for index in range(2000)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0, is_sender_bound=False)
    holders = []
    for _ in range(40):
        fetch = scheduler.start_fetch(0, 1 << 20, stream_count=10)
        scheduler.record_load(fetch, 12, 0)
        scheduler.complete_fetch(fetch)
        holders.append(fetch.holder)
    assert holders.count(0) >= 35


def test_second_copies_replace_a_slow_owner():
    pieces = [build_piece(index, 100_000, (0, 1 + index)) for index in range(3)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0, is_sender_bound=False)
    scheduler.penalize_holder(scheduler.start_fetch(0, 1 << 20).holder, 0)
    assert {scheduler.start_fetch(0, 1 << 20).holder for _ in range(2)} == {2, 3}


def test_a_chunk_that_every_holder_fails_is_requested_piece_by_piece():
    scheduler = ChunkScheduler(
        build_tasks(0, [build_piece(i, 5, (0, 1)) for i in (0, 1)], []), [], 0
    )
    for now in range(10):
        if fetch := scheduler.start_fetch(now, 1 << 20):
            # Node i has a corrupt copy of extent i.
            if str(fetch.holder) in [task.piece.rows.extent_id for task in fetch.tasks]:
                scheduler.fail_fetch(fetch, now)
            else:
                scheduler.complete_fetch(fetch)
    assert scheduler.remaining_row_count == 0


@pytest.mark.parametrize(("fixed_bytes", "expected_count"), [(4096, 10), (100_000, 3), (10**6, 1)])
def test_splits_repeat_at_most_a_32nd_of_a_piece(fixed_bytes, expected_count):
    piece = replace(build_piece(0, 10**6, (0,)), fixed_bytes=fixed_bytes)
    scheduler = ChunkScheduler(build_tasks(0, [piece], []), [], 0)
    fetches = list(iter(lambda: scheduler.start_fetch(0, 10**6), None))
    assert len(fetches) == expected_count
    assert (len(fetches) - 1) * fixed_bytes <= piece.stored_bytes / 32


def start_request(scheduler, stream_count, chunk_bytes=1 << 20):
    first = scheduler.start_fetch(0, chunk_bytes, stream_count)
    return first and [first, *scheduler.extend_request(first, chunk_bytes, stream_count, 1 << 40)]


def test_each_stream_gets_an_equal_share_in_one_request():
    pieces = [build_piece(index, 100_000, (0,)) for index in range(126)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0)
    requests = list(iter(lambda: start_request(scheduler, 16), None))
    assert list(map(len, requests)) == [8] * 15 + [6]
    assert not scheduler.pending_bytes


def test_discarded_chunks_of_a_request_go_to_the_next_one():
    pieces = [build_piece(index, 100_000, (0,)) for index in range(8)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0)
    fetches = start_request(scheduler, 1)
    for fetch in reversed(fetches[1:4]):
        scheduler.discard_fetch(fetch)
    assert [fetch.tasks for fetch in start_request(scheduler, 1)] == [f.tasks for f in fetches[1:4]]


def test_a_sparse_slice_is_divided_among_the_streams():
    tag = struct.pack("<qq", 0, 500_000)
    pieces = [Piece(RowRange(str(index), tag, 0, 1), 20, 5000, (0,)) for index in range(64)]
    scheduler = ChunkScheduler(build_tasks(0, pieces, []), [], 0)
    assert len(list(iter(lambda: start_request(scheduler, 8), None))) == 8
