"""Current nodes start on the forks, coverage records and second histories that 0.5.0 left."""

import json
import shutil
from base64 import b64decode
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

import pytest

import shardwire
from shardwire.catalog import decode_record, encode_record
from shardwire.catalog.identity import MEMBER_PREFIX
from shardwire.catalog.state_files import load_state_file
from tests.cluster.catalog_histories import FaultyCluster, read_ids_by_array, requires_etcd
from tests.compatibility.generate_histories import HISTORY_DIRECTORY, map_node_paths, start_platform
from tests.compatibility.test_releases import extract_archive, replace_view_addresses
from tests.etcd_gateway import call_etcd, encode_base64

pytestmark = requires_etcd


def load_etcd(etcd, dump, configs):
    """Write each key at its original revision, and each member with its current address."""
    puts = defaultdict(list)
    for entry in dump["kvs"]:
        value = b64decode(entry.get("value", ""))
        if (key := b64decode(entry["key"]).decode()).startswith(MEMBER_PREFIX):
            address = configs[int(key.removeprefix(MEMBER_PREFIX))].address
            value = encode_record(decode_record(value, dict) | {"address": address})
        puts[int(entry["mod_revision"])].append((key, value))
    # An empty etcd has revision 1.
    for revision in range(2, int(dump["header"]["revision"]) + 1):
        requests = [
            {"request_put": {"key": encode_base64(key), "value": encode_base64(value)}}
            for key, value in puts[revision] or [(".padding", b"")]
        ]
        response = call_etcd(etcd, "kv/txn", {"success": requests})
        assert int(response["header"]["revision"]) == revision


def replace_boot_ids(configs):
    """A commit log is complete only until a reboot, and the upgrade has none."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
    for config in configs:
        for path in Path(config.state_directory).glob("catalog-*/origin"):
            path.write_bytes(encode_record(load_state_file(path, dict) | {"boot_id": boot_id}))


@contextmanager
def upgrade_cluster(name, directory):
    extract_archive(HISTORY_DIRECTORY / f"{name}.tar.xz", directory)
    with start_platform() as platform:
        cluster, configs = FaultyCluster(platform), [n.config for n in platform.list_nodes("lab")]
        cluster.kill_nodes(0, 1)
        cluster.erase_etcd()
        for member_name, path in map_node_paths(platform).items():
            shutil.rmtree(path)
            shutil.move(directory / member_name, path)
        replace_view_addresses(configs)
        replace_boot_ids(configs)
        load_etcd(cluster.etcd, json.loads((directory / "etcd.json").read_text()), configs)
        cluster.start_nodes(0, 1)
        yield cluster


@pytest.mark.parametrize("name", ["unmerged", "undetected"])
def test_one_override_keeps_both_histories(name, tmp_path):
    with upgrade_cluster(name, tmp_path) as cluster:
        client = cluster.connect(0)
        with pytest.raises(shardwire.DataUnavailableError, match="could be stale"):
            client.recover_catalog()

        client.recover_catalog(force=True)

        cluster.wait_for_comparison(0, 1)
        expected = [
            ("events", [2]),
            ("events@fork", [1]),
            ("first@fork", [3]),
            ("second", [4]),
            ("shared", [9]),
        ]
        assert read_ids_by_array(client) == expected
        cluster.erase_etcd()
        client.recover_catalog()
        assert read_ids_by_array(client) == expected


def test_fork_stays_and_coverage_record_yields_the_missed_version(tmp_path):
    with upgrade_cluster("merged", tmp_path) as cluster:
        cluster.wait_for_comparison(0, 1)

        arrays = read_ids_by_array(cluster.connect(0))

        assert [name for name, _ in arrays[:2]] == ["events", "events@fork"]
        assert sorted(ids for _, ids in arrays[:2]) == [[1], [2]]
        assert arrays[2:] == [
            ("first", [3]),
            ("missed@fork", [5]),
            ("second", [4]),
            ("shared", [9]),
        ]
