"""Deployments of earlier releases. SHARDWIRE_0_4_EXECUTABLE names the command of 0.4.0."""

import os

import pytest

from tests.support.cases import with_control
from tests.support.deployments import EXECUTABLE
from tests.support.platforms import capture_error, requires_etcd

pytestmark = requires_etcd


@with_control
def test_cluster_of_same_name_keeps_backup_of_previous_release(
    create_cluster, tmp_path, has_trigger
):
    """K11 (JO3): a backup from 0.4.0 gets no owner, also after its cluster's upgrade."""
    previous = os.environ.get("SHARDWIRE_0_4_EXECUTABLE") or pytest.skip("0.4.0 is required")
    options = "--backup-directory", tmp_path / "shared"
    first = create_cluster(
        1, *options, executable=previous if has_trigger else EXECUTABLE, start=False
    )
    first.start_all()
    with first.connect() as client:
        client.write("events", {"id": [1]})
        client.create_backup("events")
    first.stop_node(0)
    first.executable = EXECUTABLE
    first.start_nodes(0)
    second = create_cluster(1, *options)
    with first.connect() as first_client, second.connect() as second_client:
        second_client.write("events", {"id": [2]})
        capture_error(lambda: second_client.create_backup("events"))
        capture_error(lambda: second_client.delete_backups("events", keep=1))

        first_client.restore_backup("events", replace=True)

        assert first_client.read("events").read_all().to_pydict() == {"id": [1]}
