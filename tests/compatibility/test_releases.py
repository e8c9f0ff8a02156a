"""Current nodes start on the stores, state files and catalogs that each release left."""

import dataclasses
import json
import shutil
import sqlite3
import tarfile
from contextlib import closing

import msgspec
import pyarrow as pa
import pytest

import shardwire
from shardwire.catalog import decode_record, encode_record
from shardwire.catalog.state_files import load_state_file
from shardwire.cluster.members import get_view_path
from shardwire.cluster.membership import MEMBER_PREFIX
from tests.compatibility.generate_fixture import (
    CLUSTERS,
    FIXTURE_DIRECTORY,
    list_all_nodes,
    map_stored_paths,
)
from tests.encoding.nested_columns import list_nested_values
from tests.polling import wait_until

ARCHIVE_NAMES = sorted(path.name for path in FIXTURE_DIRECTORY.iterdir())
since_0_6_0 = pytest.mark.parametrize(
    "release_directory", ARCHIVE_NAMES[ARCHIVE_NAMES.index("0.6.0.tar.xz") :], indirect=True
)


@pytest.fixture(scope="module", params=ARCHIVE_NAMES)
def release_directory(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp("release")
    extract_archive(FIXTURE_DIRECTORY / request.param, directory)
    return directory


def extract_archive(path, directory):
    with tarfile.open(path) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(directory)


@pytest.fixture(scope="module")
def upgraded_platform(release_directory):
    preload = ["tests.compatibility.unlimited_retention"]
    with shardwire.LocalPlatform(CLUSTERS, preload=preload) as platform:
        nodes = list_all_nodes(platform)
        for node in nodes:
            node.kill(wipe=True)
            shutil.rmtree(node.config.state_directory)
        for name, path in map_stored_paths(platform).items():
            shutil.rmtree(path, ignore_errors=True)
            path.unlink(missing_ok=True)
            # The tests inspect `release_directory` to find what the release had.
            if (source := release_directory / name).exists():
                (shutil.copytree if source.is_dir() else shutil.copy2)(source, path)
        for cluster in CLUSTERS:
            replace_member_addresses([node.config for node in platform.list_nodes(cluster)])
        for node in nodes:
            node.start(wait=False)
        for node in nodes:
            node.wait_until_ready()
        for cluster in CLUSTERS:
            wait_until_healthy(platform.connect(cluster))
        yield platform


@pytest.fixture(scope="module")
def records(release_directory):
    return json.loads((release_directory / "expected" / "records.json").read_text())


@pytest.fixture(scope="module")
def feature_tables(release_directory):
    directory = release_directory / "expected"
    paths = [*directory.glob("*-features/*"), directory / "tags/original"]
    return {path.name: pa.ipc.open_stream(path).read_all() for path in paths}


def replace_member_addresses(configs):
    """Keep the nodes from contacting the fixture's addresses, which may now be in other use."""
    with closing(sqlite3.connect(configs[0].catalog.sqlite_path)) as catalog, catalog:
        for config in configs:
            key = f"{MEMBER_PREFIX}{config.node}"
            [[value]] = catalog.execute("SELECT value FROM entries WHERE key = ?", [key])
            value = encode_record(decode_record(value, dict) | {"address": config.address})
            catalog.execute("UPDATE entries SET value = ? WHERE key = ?", [value, key])
    replace_view_addresses(configs)


def replace_view_addresses(configs):
    for config in configs:
        path = get_view_path(config.state_directory)
        members = load_state_file(path, dict[int, dict])
        for node, member in members.items():
            member["address"] = configs[node].address
        path.write_bytes(encode_record(members))


def wait_until_healthy(client):
    def is_healthy():
        status = client.get_status()
        return all(node.is_alive for node in status.nodes) and not status.under_replicated_bytes

    wait_until(is_healthy)


def assert_array_equals(client, name, expected, **options):
    actual = client.read(name, **options).read_all()
    assert actual.schema.equals(expected.schema, check_metadata=True)
    for column in expected.column_names:
        actual_values = list_column_values(actual, column)
        assert actual_values == list_column_values(expected, column), f"{name=}, {column=}"


def list_column_values(table, column):
    return list_nested_values(table[column])


def assert_has_fields(actual, expected):
    """A later release may add fields, at any depth."""
    if not isinstance(expected, dict):
        assert json.loads(msgspec.json.encode(actual)) == expected
        return
    fields = msgspec.to_builtins(actual)
    for name, value in expected.items():
        assert_has_fields(fields[name], value)


@pytest.mark.parametrize(("cluster", "peer"), [("mother", "lab"), ("lab", "mother")])
def test_arrays_can_be_read_modified_and_pulled(
    upgraded_platform, release_directory, cluster, peer
):
    client, peer_client = map(upgraded_platform.connect, (cluster, peer))
    paths = sorted((release_directory / "expected" / cluster).iterdir())
    feature_paths = release_directory.glob(f"expected/{cluster}-features/*")
    assert client.list_arrays() == sorted(path.name for path in [*paths, *feature_paths])
    for path in paths:
        name, expected = path.name, pa.ipc.open_stream(path).read_all()
        assert_array_equals(client, name, expected)
        ids = expected["id"].to_pylist()
        result = client.query(f"SELECT count(*) AS row_count FROM {name} WHERE id >= 100")
        assert result["row_count"].to_pylist() == [sum(value >= 100 for value in ids)]
        client.create_backup(name)
        saved = expected

        client.write(name, expected[-5:], mode="append")
        deleted_count = client.delete(name, where="id < 45")
        assert deleted_count == sum(value < 45 for value in ids)
        expected = pa.concat_tables([expected[deleted_count:], expected[-5:]])
        assert_array_equals(client, name, expected)

        peer_client.pull(cluster, name, name="copy").wait()
        assert_array_equals(peer_client, "copy", expected)
        peer_client.drop("copy")

        if len(expected):
            assert_accepts_changes(client, name, expected)
        client.restore_backup(name, replace=True)
        assert_array_equals(client, name, saved)


def assert_accepts_changes(client, name, table):
    """`table` has the array's rows. The upsert matches its last row, and any with that ID."""
    ids, other_names = table["id"].to_pylist(), table.drop_columns("id").column_names
    client.add_columns(name, [pa.field("note", pa.string())])
    client.alter_column(name, "id", new_name="key", type=pa.decimal128(20, 0))
    client.drop_columns(name, other_names[:1])
    client.upsert(name, {"key": [ids[-1], -1], "note": ["updated", "inserted"]}, on="key")
    assert client.delete(name, keys={"key": [-1]}) == 1

    actual = client.read(name).read_all()
    assert actual["key"].to_pylist() == ids
    assert actual["note"].to_pylist() == ["updated" if each == ids[-1] else None for each in ids]
    for column in other_names[1:]:
        assert list_column_values(actual, column) == list_column_values(table, column), column


def test_arrays_can_be_tagged_and_renamed(upgraded_platform):
    client = upgraded_platform.connect("mother")
    for name in client.list_arrays():
        expected = client.read(name).read_all()
        version = client.create_tag(name, "upgraded")
        client.rename(name, "renamed", if_version=version)
        assert client.describe("renamed", version="upgraded").row_count == len(expected)
        client.rename("renamed", name)
        client.delete_tag(name, "upgraded")
        assert_array_equals(client, name, expected)


def test_backup_can_be_restored(upgraded_platform, release_directory):
    if not (release_directory / "mother/backups").exists():
        pytest.skip("this release has no backups")
    mother = upgraded_platform.connect("mother")
    mother.restore_backup("dropped")
    expected = pa.ipc.open_stream(release_directory / "expected/mother/written").read_all()
    assert_array_equals(mother, "dropped", expected)
    assert_accepts_changes(mother, "dropped", expected)
    mother.drop("dropped")


def test_transfer_id_returns_its_recorded_result(upgraded_platform, records):
    lab = upgraded_platform.connect("lab")
    assert_has_fields(lab.pull(**records["request"]).wait(replicated=True), records["status"])
    assert records["request"]["transfer_id"] in [transfer.id for transfer in lab.list_transfers()]
    with pytest.raises(shardwire.TransferConflictError):
        lab.pull(**records["request"] | {"where": "id = 1"})


def test_pulled_rows_are_reused_after_the_source_changes(upgraded_platform, records):
    mother, lab = map(upgraded_platform.connect, CLUSTERS)
    has_provenance = lab.describe("pulled").source is not None
    mother.delete("appended", where="id % 16 = 0")
    mother.update("appended", {"id": "id + 1"}, where="id = 50")

    status = lab.pull(**records["request"] | {"transfer_id": None, "replace": True}).wait()

    assert_array_equals(lab, "pulled", mother.read("appended", where="id >= 40").read_all())
    assert status.reused_row_count == has_provenance * (status.row_count - 1)


def test_user_keeps_its_token_ids_and_grants(upgraded_platform, records):
    mother = upgraded_platform.connect("mother")
    [user] = (item for item in mother.list_principals() if item.name == "analyst")
    assert_has_fields(user, records["user"])
    credentials = dataclasses.replace(
        upgraded_platform.get_credentials("mother"), token=mother.create_token("analyst")
    )
    analyst = upgraded_platform.connect("mother", credentials=credentials)
    assert analyst.list_arrays() == ["written"]
    with pytest.raises(shardwire.PermissionDeniedError):
        analyst.drop("written")


@since_0_6_0
def test_tag_and_changed_columns_keep_their_rows(upgraded_platform, feature_tables):
    mother = upgraded_platform.connect("mother")
    assert [(tag.name, tag.ttl) for tag in mother.list_tags("evolved")] == [("original", 86400)]
    assert_array_equals(mother, "evolved", feature_tables["original"], version="original")
    assert_array_equals(mother, "evolved", feature_tables["evolved"])

    mother.restore_backup("evolved", new_name="restored")
    assert_array_equals(mother, "restored", feature_tables["evolved"])
    mother.drop_columns("restored", ["obsolete"])
    assert_accepts_changes(mother, "restored", feature_tables["evolved"].drop_columns("obsolete"))
    mother.drop("restored")


@since_0_6_0
def test_sorted_slice_keeps_its_order(upgraded_platform, feature_tables):
    lab = upgraded_platform.connect("lab")
    assert lab.describe("sorted").sort_by == [("id", "descending")]
    assert_array_equals(lab, "sorted", feature_tables["sorted"])
    lab.refresh("sorted").wait(replicated=True)
    assert_array_equals(lab, "sorted", feature_tables["sorted"])


@since_0_6_0
def test_partitioned_slice_keeps_its_partitions(upgraded_platform, feature_tables):
    lab, expected = upgraded_platform.connect("lab"), feature_tables["partitioned"]
    stored = lab.read("partitioned").read_all()
    assert stored.column_names == expected.column_names
    for column in expected.column_names:
        actual_values = list_column_values(stored.sort_by("id"), column)
        assert actual_values == list_column_values(expected, column), column

    lab.restore_backup("partitioned", new_name="restored")
    for name in ("partitioned", "restored"):
        description = lab.describe(name)
        assert (description.partition_by, description.sort_by) == (["key"], ["id"])
        # These filters read one partition each, so they need the hash of the stored release.
        for key in range(7):
            actual_ids = lab.read(name, where=f"key = {key}").read_all()["id"].to_pylist()
            assert actual_ids == list(range(key, len(expected), 7))
        assert_array_equals(lab, name, stored)
        lab.refresh(name).wait(replicated=True)
        assert_array_equals(lab, name, stored)
    lab.drop("restored")
