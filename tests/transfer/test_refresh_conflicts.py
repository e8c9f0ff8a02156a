"""A refresh never discards an acknowledged change to its slice."""

import pyarrow as pa
import pytest

import shardwire
from shardwire.rpc.protocol import decode_json, encode_json
from shardwire.transfer.messages import GET_PULL, SliceSpec, StoredPullRequest

CHANGES = {
    "append": lambda lab, name: lab.write(name, {"x": [9]}, mode="append"),
    "update": lambda lab, name: lab.update(name, {"x": "x + 10"}),
    "delete": lambda lab, name: lab.delete(name, where="x = 1"),
    "replace": lambda lab, name: lab.write(name, {"x": [9]}, mode="replace"),
}
each_change = pytest.mark.parametrize("change", CHANGES.values(), ids=CHANGES)


@pytest.fixture
def name(mother, lab, array_name):
    mother.write(array_name, {"x": [1, 2]})
    lab.pull("mother", array_name).wait(replicated=True)
    mother.write(array_name, {"x": [3]}, mode="append")
    return array_name


@each_change
def test_refresh_refuses_a_changed_slice(lab, name, change):
    change(lab, name)
    expected = lab.read(name).read_all()
    with pytest.raises(shardwire.InvalidRequestError, match="replace=True"):
        lab.refresh(name)
    assert lab.read(name).read_all() == expected
    lab.pull("mother", name, replace=True).wait()
    assert lab.refresh(name).wait().row_count == 3


@each_change
def test_change_during_a_refresh_fails_it(mother, lab, name, change):
    mother.limit_destination("lab", max_transfers=0)
    try:
        transfer = lab.refresh(name)
        change(lab, name)
        expected = lab.read(name).read_all()
    finally:
        mother.limit_destination("lab")
    with pytest.raises(shardwire.TransferFailedError, match="local changes"):
        transfer.wait()
    assert lab.read(name).read_all() == expected


def test_statements_that_match_no_row_are_no_local_changes(lab, name):
    assert lab.delete(name, where="x > 9") == lab.update(name, {"x": "0"}, where="x > 9") == 0
    assert lab.refresh(name).wait().row_count == 3


def test_restored_slice_is_refused_only_if_it_had_local_changes(lab, name):
    lab.create_backup(name)
    lab.restore_backup(name, replace=True)
    assert lab.refresh(name).wait(replicated=True).row_count == 3
    CHANGES["append"](lab, name)
    lab.create_backup(name)
    lab.restore_backup(name, replace=True)
    with pytest.raises(shardwire.InvalidRequestError, match="local changes"):
        lab.refresh(name)


def test_refresh_counts_again_after_a_change_of_tzdata(tmp_path, monkeypatch):
    monkeypatch.setenv("TZDATA_MARKER", str(tmp_path / "upgraded"))
    times = pa.array([0, 3600, 7200], pa.timestamp("s", "Asia/Tokyo"))
    with shardwire.LocalPlatform({"lab": 1}, preload=["tests.transfer.other_tzdata"]) as platform:
        lab = platform.connect("lab")
        lab.write("events", {"time": times})
        assert (
            lab.pull("lab", "events", name="slice", where="hour(time) > 10").wait().row_count == 1
        )
        node = platform.get_node("lab", 0)
        node.kill()
        (tmp_path / "upgraded").touch()
        node.start()
        assert lab.refresh("slice").wait().row_count == 2


def test_client_that_expects_a_bare_spec_cannot_refresh(lab, name):
    reply = lab._session.control.call(GET_PULL, StoredPullRequest(name, None))
    with pytest.raises(shardwire.InvalidRequestError, match="malformed SliceSpec"):
        decode_json(encode_json(reply), SliceSpec)
