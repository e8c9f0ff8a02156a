import multiprocessing
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

import pytest

from shardwire import (
    ArrayExistsError,
    DataUnavailableError,
    InvalidRequestError,
    OutcomeUnknownError,
    PermissionDeniedError,
)
from shardwire.arrays import messages
from shardwire.errors import NodeUnreachableError
from tests.arrays.helpers import build_table, list_row_counts, read_table

TABLE = build_table(3000)


def test_many_processes_stage_one_atomic_write(lab, array_name):
    with (
        lab.begin_write(array_name, TABLE.schema, 30) as write,
        ProcessPoolExecutor(2, multiprocessing.get_context("spawn")) as pool,
    ):
        stage_shard = partial(lab.stage_shard, write.handle)
        results = list(pool.map(stage_shard, range(30), TABLE.to_batches(100)))
        assert array_name not in lab.list_arrays()
        write.commit(reversed(results))

    assert read_table(lab, array_name) == TABLE
    assert list_row_counts(lab, array_name) == [1000] * 3


def test_commit_needs_every_shard(lab, array_name):
    with lab.begin_write(array_name, TABLE.schema, 2) as write:
        result = lab.stage_shard(write.handle, 0, TABLE)
        with pytest.raises(InvalidRequestError, match=r"such as \[1\]"):
            write.commit([result])
    assert array_name not in lab.list_arrays()


def test_only_one_of_two_racing_creates_commits(lab, array_name):
    with lab.begin_write(array_name, TABLE.schema, 1) as write:
        result = lab.stage_shard(write.handle, 0, TABLE)
        lab.write(array_name, TABLE[:1])
        with pytest.raises(ArrayExistsError):
            write.commit([result])
        assert read_table(lab, array_name) == TABLE[:1]

        lab.drop(array_name)
        with pytest.raises(DataUnavailableError, match="aborted"):
            write.commit([result])


def test_repeated_commit_appends_once_and_never_revives_a_dropped_array(lab, array_name):
    lab.write(array_name, TABLE[:1000])
    with lab.begin_write(array_name, TABLE.schema, 1, mode="append") as write:
        results = [lab.stage_shard(write.handle, 0, TABLE[1000:])]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(write.commit, [results] * 8))
        assert read_table(lab, array_name) == TABLE

        lab.drop(array_name)
        write.commit(results)
        assert array_name not in lab.list_arrays()


def test_append_fails_if_the_schema_was_replaced_meanwhile(lab, array_name):
    lab.write(array_name, TABLE)
    with lab.begin_write(array_name, TABLE.schema, 1, mode="append") as write:
        result = lab.stage_shard(write.handle, 0, TABLE)
        lab.write(array_name, {"text": ["a"]}, mode="replace")
        with pytest.raises(InvalidRequestError, match="replaced during the append"):
            write.commit([result])


def test_shard_of_another_write_is_refused(lab, array_name):
    with (
        lab.begin_write(array_name, TABLE.schema, 1) as write,
        lab.begin_write(array_name, TABLE.schema, 1) as other_write,
        pytest.raises(PermissionDeniedError, match="another write"),
    ):
        write.commit([lab.stage_shard(other_write.handle, 0, TABLE)])


def lose_commit_message(client, monkeypatch, *, is_delivered, can_abort):
    control = client._session.control
    send_call = control.call

    def call(endpoint, request, **options):
        if endpoint is messages.ABORT_INTENT and not can_abort:
            raise NodeUnreachableError("injected network cut")
        if endpoint is not messages.COMMIT_WRITE:
            return send_call(endpoint, request, **options)
        if is_delivered:
            send_call(endpoint, request, **options)
        raise OutcomeUnknownError("injected timeout")

    monkeypatch.setattr(control, "call", call)


def test_lost_commit_reply_is_resolved_as_success(platform, array_name, monkeypatch):
    client = platform.connect("lab")
    lose_commit_message(client, monkeypatch, is_delivered=True, can_abort=True)
    client.write(array_name, TABLE)
    assert read_table(client, array_name) == TABLE


@pytest.mark.parametrize(
    ("is_delivered", "can_abort", "error_type"),
    [
        (False, True, DataUnavailableError),
        (False, False, OutcomeUnknownError),
        (True, False, OutcomeUnknownError),
    ],
)
def test_failure_is_reported_only_after_an_abort(
    platform, array_name, monkeypatch, is_delivered, can_abort, error_type
):
    client = platform.connect("lab")
    lose_commit_message(client, monkeypatch, is_delivered=is_delivered, can_abort=can_abort)
    with pytest.raises(error_type):
        client.write(array_name, TABLE[:0])
    assert (array_name in client.list_arrays()) == is_delivered
