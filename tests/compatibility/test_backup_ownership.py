"""FS6: backups from 0.4.0 name no owner, and another cluster may have their creator's name."""

import shutil
import tarfile

import pytest

import shardwire
from tests.compatibility import test_releases
from tests.compatibility.generate_fixture import FIXTURE_DIRECTORY, map_stored_paths
from tests.polling import wait_until

upgraded_platform = test_releases.upgraded_platform


@pytest.fixture(scope="module")
def release_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("release")
    with tarfile.open(FIXTURE_DIRECTORY / "0.4.0.tar.xz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(directory)
    shutil.copytree(directory / "mother/backups", directory / "unmarked")
    return directory


def test_retention_keeps_unmarked_backup_of_another_cluster(release_directory):
    with shardwire.LocalPlatform({"mother": 3}) as platform:
        path = platform.get_node("mother", 0).config.backup_directory
        shutil.copytree(release_directory / "unmarked", path, dirs_exist_ok=True)
        client = platform.connect("mother")
        [foreign] = client.list_backups()
        client.write("dropped", {"id": [2]})
        client.create_backup("dropped")

        assert client.delete_backups("dropped", keep=1) == []
        client.drain_node(2)
        assert len(client.delete_backups("dropped", keep=0)) == 1
        client.restore_backup("dropped", version=foreign.version, replace=True)
        assert client.read("dropped").read_all().num_rows == foreign.row_count

        client.delete_backups("dropped", version=foreign.version)
        assert client.list_backups() == []


def test_upgraded_cluster_marks_and_expires_its_own_backup(upgraded_platform):
    path = map_stored_paths(upgraded_platform)["mother/backups"]
    wait_until(lambda: list(path.glob("dropped/*/owner-*")))
    client = upgraded_platform.connect("mother")
    [own] = client.list_backups()
    client.write("dropped", {"id": [2]})
    client.create_backup("dropped")

    assert client.delete_backups("dropped", keep=1) == [own]
