import pytest

from chaos.rack_loss import run_rack_loss
from shardwire.local.etcd import find_etcd


@pytest.mark.skipif(find_etcd() is None, reason="etcd is not installed")
def test_clusters_keep_working_without_one_of_two_racks():
    assert run_rack_loss(1, "wipe") == []
