"""A change that shares a pulled array's blocks waits until the transfer has replicated them.

Until then lost rows are pulled again from the source, which has only the unchanged version.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

import shardwire
from shardwire.arrays import records
from tests.arrays.helpers import build_table, read_table, run_on_catalog

TABLE = build_table(20)


@pytest.fixture
def set_pending_transfer(platform, lab, array_name, tmp_path):
    def set_transfer_id(transfer_id):
        async def update_version(catalog):
            version_id = (await records.load_array(catalog, array_name)).version.id
            version, revision = await records.load_version(catalog, array_name, version_id)
            version = replace(version, pending_transfer=transfer_id)
            assert await catalog.commit(records.build_relocate(version, revision))

        run_on_catalog(platform.get_node("lab", 0).config.catalog, tmp_path, update_version)

    lab.write(array_name, TABLE[:10])
    set_transfer_id("pending")
    return set_transfer_id


def test_append_and_delete_wait_for_replication(platform, lab, array_name, set_pending_transfer):
    with ThreadPoolExecutor(1) as pool:
        append = pool.submit(lab.write, array_name, TABLE[10:], mode="append")
        with pytest.raises(shardwire.DataUnavailableError):
            platform.connect("lab", timeout=3).delete(array_name, where="id = 0")
        assert not append.done()
        assert read_table(lab, array_name) == TABLE[:10]

        set_pending_transfer(None)
        append.result()

    assert read_table(lab, array_name) == TABLE


@pytest.mark.usefixtures("set_pending_transfer")
def test_replace_does_not_wait_for_replication(lab, array_name):
    lab.write(array_name, TABLE[10:], mode="replace")
    assert read_table(lab, array_name) == TABLE[10:]
