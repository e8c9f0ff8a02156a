"""Consecutive changes of one client, each of which opens the intent of the next."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from unittest.mock import patch

import pyarrow as pa
import pytest

import shardwire
from shardwire.arrays.messages import MutationRequest
from shardwire.arrays.records import INTENT_PREFIX
from shardwire.rpc.control_connection import ControlConnection
from tests.arrays.helpers import read_table, run_on_catalog
from tests.polling import wait_until


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"lab": 4}) as platform:
        yield platform


@pytest.fixture
def client(platform, array_name):
    """The client has an intent for its next change, and the array has the IDs 0 to 2."""
    client = platform.connect("lab")
    client.write(array_name, {"id": [0], "value": [0]})
    for row_id in (1, 2):
        append_row(client, array_name, row_id)
    return client


def append_row(client, name, row_id, **options):
    client.write(name, pa.table({"id": [row_id], "value": [0]}), mode="append", **options)


def read_ids(client, name):
    return read_table(client, name)["id"].to_pylist()


@contextmanager
def record_calls(lost_reply_count=0):
    calls, post = [], ControlConnection.post

    def post_and_record(self, path, *arguments):
        response = post(self, path, *arguments)
        if not path.endswith(("list_addresses", "renew_lease")):
            calls.append(path.rpartition("/")[2])
            if len(calls) <= lost_reply_count:
                raise ConnectionResetError("connection closed")
        return response

    with patch.object(ControlConnection, "post", post_and_record):
        yield calls


def test_each_small_change_is_one_call(client, array_name):
    client.upsert(array_name, {"id": [0], "value": [5]}, on="id")
    client.delete(array_name, keys={"id": [99]})
    append_row(client, array_name, 3)

    with record_calls() as calls:
        append_row(client, array_name, 4)
        assert client.update(array_name, {"value": "7"}, where="id = 1") == 1
        assert client.delete(array_name, where="id = 2") == 1
        result = client.upsert(array_name, {"id": [3, 9], "value": [8, 9]}, on="id")
        assert client.delete(array_name, keys={"id": [4]}) == 1

    assert len(calls) == 5, calls
    assert (result.updated_row_count, result.inserted_row_count) == (1, 1)
    assert read_table(client, array_name).to_pydict() == {"id": [0, 1, 3, 9], "value": [5, 7, 8, 9]}


@pytest.mark.parametrize("lost_reply_count", [1, 3])
def test_repeated_request_takes_effect_once_and_returns_the_next_intent(
    client, array_name, lost_reply_count
):
    client.upsert(array_name, {"id": [0], "value": [0]}, on="id")
    with record_calls(lost_reply_count):
        result = client.upsert(array_name, {"id": [3], "value": [0]}, on="id")
    with record_calls(lost_reply_count) as calls:
        append_row(client, array_name, 4)
        append_row(client, array_name, 5)

    assert result.inserted_row_count == 1
    assert calls == ["arrays.inline.write"] * (lost_reply_count + 2)
    assert read_ids(client, array_name) == list(range(6))


def test_change_opens_another_intent_if_its_own_has_ended(client, array_name):
    [(intent_id, _)] = client._session.changes._intents
    client._session.abort_intent(MutationRequest(array_name, intent_id))

    append_row(client, array_name, 3)

    assert read_ids(client, array_name) == list(range(4))


def test_append_does_not_use_the_version_that_its_node_knew(platform, client, array_name):
    other, version = platform.connect("lab"), client.describe(array_name).version
    other.write("source", {"id": [7], "value": [0], "extra": ["a"]}, mode="replace")
    # The commit node of "source" changes the array.
    other.rename("source", array_name, replace=True)

    client.write(array_name, pa.table({"id": [8], "extra": ["b"]}), mode="append")
    assert read_table(client, array_name)["extra"].to_pylist() == ["a", "b"]
    with pytest.raises(shardwire.VersionChangedError):
        append_row(client, array_name, 9, if_version=version)

    append_row(client, array_name, 9)
    other.drop(array_name)
    with pytest.raises(shardwire.ArrayNotFoundError):
        append_row(client, array_name, 10)


def test_upsert_follows_a_change_of_the_columns(client, array_name):
    client.write(array_name, {"id": [0], "value": pa.array([0], pa.int8())}, mode="replace")
    client.upsert(array_name, {"id": [0], "value": [1]}, on="id")
    client.upsert(array_name, {"id": [1], "value": [2]}, on="id")
    with pytest.raises(shardwire.InvalidRequestError):
        client.upsert(array_name, {"id": [2], "value": [1000]}, on="id")

    client.alter_column(array_name, "value", type=pa.int32())
    client.upsert(array_name, {"id": [2], "value": [3]}, on="id")
    client.upsert(array_name, {"id": [3], "value": [1000]}, on="id")

    assert read_table(client, array_name)["value"] == pa.chunked_array([[1, 2, 3, 1000]], "int32")


def test_threads_share_intents_between_arrays(client, array_name):
    names = [f"{array_name}_{index}" for index in range(3)]
    for name in names:
        client.write(name, {"id": [-1], "value": [0]})

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda row_id: append_row(client, names[row_id % 3], row_id), range(240)))

    for index, name in enumerate(names):
        assert sorted(read_ids(client, name)) == [-1, *range(index, 240, 3)]


def test_one_change_leaves_no_intent_and_an_unused_one_expires(tmp_path):
    with shardwire.LocalPlatform({"lab": 2}) as platform:
        client, config = platform.connect("lab"), platform.get_node("lab", 0).config.catalog

        def count_intents():
            return len(
                run_on_catalog(config, tmp_path, lambda catalog: catalog.list_prefix(INTENT_PREFIX))
            )

        client.write("events", {"id": [0], "value": [0]})
        client.update("events", {"value": "1"})
        assert count_intents() == 0
        client.update("events", {"value": "2"})
        assert count_intents() == 1
        wait_until(lambda: count_intents() == 0, interval=0.5)


@pytest.mark.parametrize("index", range(3))
def test_appends_survive_the_loss_of_any_node(index):
    with shardwire.LocalPlatform({"lab": 3}) as platform:
        client = platform.connect("lab")
        client.write("events", {"id": [0], "value": [0]})
        for row_id in range(1, 20):
            append_row(client, "events", row_id)
            if row_id == 10:
                platform.get_node("lab", index).kill(wipe=True)

        assert read_ids(client, "events") == list(range(20))


def test_append_whose_reply_is_lost_before_a_recovery_takes_effect_once():
    with shardwire.LocalPlatform({"lab": 3}, catalog="etcd") as platform:
        client, etcd = platform.connect("lab", timeout=60), platform.get_catalog("lab")
        client.write("events", {"id": [0], "value": [0]})
        for row_id in (1, 2):
            append_row(client, "events", row_id)
        post, lost_replies = ControlConnection.post, []

        def post_and_recover(self, path, *arguments):
            response = post(self, path, *arguments)
            if path.endswith("arrays.inline.write") and not lost_replies:
                lost_replies.append(response)
                for member in etcd.members:
                    member.kill(wipe=True)
                etcd.start()
                etcd.wait_until_ready()
                platform.connect("lab", timeout=60).recover_catalog()
                raise ConnectionResetError("connection closed")
            return response

        with patch.object(ControlConnection, "post", post_and_recover):
            append_row(client, "events", 3)
        append_row(client, "events", 4)

        assert lost_replies
        assert read_ids(client, "events") == list(range(5))
