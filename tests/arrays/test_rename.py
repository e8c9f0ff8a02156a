"""A rename is atomic, moves no rows, and leaves running work on the version that it has."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

import shardwire
from shardwire import ArrayExistsError, ArrayNotFoundError, InvalidRequestError
from tests.arrays.helpers import build_table, read_table, wait_until_collected
from tests.polling import wait_until

TABLE = build_table(1000)


@pytest.fixture
def new_name(array_name):
    return f"{array_name}_new"


def test_renamed_array_keeps_its_rows_and_version(lab, array_name, new_name):
    lab.write(array_name, TABLE)
    before = lab.describe(array_name)
    lab.rename(array_name, new_name, if_version=before.version)

    after = lab.describe(new_name)
    assert (after.name, after.version, after.shards) == (new_name, before.version, before.shards)
    assert array_name not in lab.list_arrays()
    lab.write(array_name, {"other": [1]})
    wait_until_collected(lab, array_name, before.version)
    lab.write(new_name, build_table(10, 1000), mode="append", if_version=before.version)
    assert lab.delete(new_name, where="id >= 1000") == 10
    assert read_table(lab, new_name) == TABLE


def test_array_can_return_to_its_name_at_once(lab, array_name, new_name):
    lab.write(array_name, TABLE)
    for _ in range(2):
        lab.rename(array_name, new_name)
        lab.rename(new_name, array_name)

    wait_until_collected(lab, new_name, lab.describe(array_name).version)
    assert read_table(lab, array_name) == TABLE


def test_refused_rename_changes_nothing(lab, array_name, new_name):
    lab.write(array_name, TABLE)
    lab.write(new_name, {"x": [1]})
    for error, source, target, options in [
        (ArrayExistsError, array_name, new_name, {}),
        (shardwire.VersionChangedError, array_name, new_name, {"replace": True, "if_version": "a"}),
        (ArrayNotFoundError, f"{array_name}_absent", new_name, {"replace": True}),
        (InvalidRequestError, array_name, array_name, {"replace": True}),
        (InvalidRequestError, array_name, "a/b", {}),
        (InvalidRequestError, array_name, "a" * 256, {}),
        (InvalidRequestError, array_name, new_name, {"replace": "yes"}),
    ]:
        with pytest.raises(error):
            lab.rename(source, target, **options)

    assert (read_table(lab, array_name), lab.describe(new_name).row_count) == (TABLE, 1)


def test_replacing_rename_never_hides_the_target(lab, array_name, new_name):
    lab.write(new_name, {"x": [0] * 100})
    is_done = threading.Event()

    def read_repeatedly():
        values = []
        while not is_done.is_set():
            [value] = set(read_table(lab, new_name)["x"].to_pylist())
            values.append(value)
        return values

    with ThreadPoolExecutor(1) as pool:
        reads = pool.submit(read_repeatedly)
        try:
            for value in range(1, 11):
                lab.write(array_name, {"x": [value] * 100})
                lab.rename(array_name, new_name, replace=True)
        finally:
            is_done.set()
    assert reads.result() == sorted(reads.result())
    assert read_table(lab, new_name)["x"][0].as_py() == 10


def test_concurrent_append_is_renamed_or_refused(lab, array_name, new_name):
    lab.write(array_name, {"x": [-1]})

    def append_until_refused(start):
        for value in range(start, start + 100_000):
            try:
                lab.write(array_name, {"x": [value]}, mode="append")
            except ArrayNotFoundError:
                return range(start, value)

    with ThreadPoolExecutor(4) as pool:
        results = pool.map(append_until_refused, range(0, 400_000, 100_000))
        wait_until(lambda: lab.describe(array_name).row_count > 20)
        lab.rename(array_name, new_name)
        expected = [-1, *(value for values in results for value in values)]
    assert sorted(read_table(lab, new_name)["x"].to_pylist()) == expected


def test_open_reader_and_pin_outlive_the_renamed_array(lab, array_name, new_name):
    table = build_table(1_000_000)
    lab.write(array_name, table)
    with lab.pin_version(array_name) as pinned, lab.read(array_name) as reader:
        first_batch = reader.read_next_batch()
        lab.rename(array_name, new_name)
        lab.drop(new_name)
        wait_until_collected(lab, new_name, pinned.version)

        assert pa.Table.from_batches([first_batch, *reader]) == table
        assert read_table(lab, array_name, version=pinned.version) == table


def test_staged_write_stays_with_its_name(lab, array_name, new_name):
    lab.write(array_name, TABLE)
    with (
        lab.begin_write(array_name, TABLE.schema, 1, mode="append") as append,
        lab.begin_write(array_name, TABLE.schema, 1, mode="replace") as replacement,
    ):
        results = [lab.stage_shard(each.handle, 0, TABLE[:5]) for each in (append, replacement)]
        lab.rename(array_name, new_name)
        with pytest.raises(ArrayNotFoundError):
            append.commit(results[:1])
        replacement.commit(results[1:])

    assert (read_table(lab, array_name), read_table(lab, new_name)) == (TABLE[:5], TABLE)


def test_renamed_slice_refreshes_from_the_name_of_its_source(mother, lab, array_name, new_name):
    table = build_table(200_000)
    mother.write(array_name, table)
    # The rename waits for the replication.
    lab.pull("mother", array_name).wait()
    lab.rename(array_name, new_name)
    mother.rename(array_name, new_name)
    with pytest.raises(ArrayNotFoundError, match=array_name):
        lab.refresh(new_name).wait()

    mother.write(new_name, TABLE, mode="append")
    mother.rename(new_name, array_name)
    assert lab.refresh(new_name).wait().reused_row_count > 150_000
    assert read_table(lab, new_name) == pa.concat_tables([table, TABLE])
    assert array_name not in lab.list_arrays()


def test_running_pull_keeps_the_snapshot_of_a_renamed_source(mother, lab, array_name, new_name):
    mother.write(array_name, TABLE)
    version = mother.describe(array_name).version
    mother.limit_destination("lab", max_transfers=0)
    try:
        transfer = lab.pull("mother", array_name, columns=["id"], where="id < 10")
        mother.rename(array_name, new_name)
        # The old name's record now retains only the slice, which must not affect the new name's.
        mother.write(array_name, {"x": [1]})
        mother.write(array_name, {"x": [2]}, mode="replace")
        unpinned = mother.describe(array_name).version
        mother.drop(array_name)
        wait_until_collected(mother, array_name, unpinned)
    finally:
        mother.limit_destination("lab")

    assert transfer.wait().source_version == version
    assert read_table(lab, array_name) == TABLE[:10].select(["id"])
    assert read_table(mother, new_name) == TABLE


def test_backups_stay_with_the_name(lab, array_name, new_name):
    lab.write(array_name, TABLE)
    version = lab.create_backup(array_name).version
    lab.rename(array_name, new_name)
    lab.create_backup(new_name)
    lab.restore_backup(array_name)
    lab.drop(new_name)
    wait_until_collected(lab, new_name, version)
    lab.restore_backup(new_name)

    assert read_table(lab, array_name) == read_table(lab, new_name) == TABLE


@pytest.mark.parametrize("catalog", ["sqlite", "etcd"])
def test_array_with_many_tags_can_be_renamed(catalog):
    """CT1. The tags alone exceed the 128 operations of a plain etcd transaction."""
    with shardwire.LocalPlatform({"lab": 2}, catalog=catalog) as platform:
        lab, versions = platform.connect("lab"), {}
        for index in range(130):
            if index % 8 == 0:
                lab.write("events", {"x": [index]}, mode="replace")
            versions[f"t{index}"] = lab.create_tag("events", f"t{index}")

        lab.rename("events", "renamed")

        wait_until_collected(lab, "events", versions["t0"])
        assert {tag.name: tag.version for tag in lab.list_tags("renamed")} == versions
        for index in range(0, 130, 16):
            assert read_table(lab, "renamed", version=f"t{index}")["x"].to_pylist() == [index]
        lab.write("events", TABLE)
        assert lab.list_tags("events") == []


def test_tags_move_with_the_array_and_stay_on_a_replaced_one(lab, array_name, new_name):
    lab.write(new_name, {"x": [-1]})
    lab.create_tag(new_name, "replaced")
    versions = {}
    for index in range(40):
        # The wide schema is stored apart from the version record.
        columns = {f"column_{number}": [0] for number in range(100)}
        lab.write(array_name, {"x": [index], **columns}, mode="replace")
        versions[f"t{index}"] = lab.create_tag(array_name, f"t{index}")
    lab.write(array_name, {"x": [0], **columns}, mode="append")
    lab.create_tag(array_name, "replaced")
    lab.delete_tag(array_name, "t0")
    with pytest.raises(ArrayExistsError, match="both have the tags 'replaced'"):
        lab.rename(array_name, new_name, replace=True)
    lab.delete_tag(array_name, "replaced")
    versions["t0"] = lab.create_tag(array_name, "t0", version="t1")
    lab.rename(array_name, new_name, replace=True)

    wait_until_collected(lab, array_name, versions["t1"])
    tags = {tag.name: tag.version for tag in lab.list_tags(new_name)}
    assert read_table(lab, new_name, version=tags.pop("replaced"))["x"].to_pylist() == [-1]
    assert tags == versions
    for index in range(1, 40):
        assert read_table(lab, new_name, version=tags[f"t{index}"])["x"].to_pylist() == [index]
    lab.write(array_name, TABLE)
    assert lab.list_tags(array_name) == []
