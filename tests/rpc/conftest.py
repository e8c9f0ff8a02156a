from contextlib import ExitStack, closing

import pytest

from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.data_client import DataClient
from shardwire.security.credentials import ClusterAuthority
from tests.rpc.servers import TIMEOUT, Servers


@pytest.fixture
def authority(tmp_path):
    return ClusterAuthority.create("mother", tmp_path / "mother")


@pytest.fixture
def peer_authority(tmp_path):
    return ClusterAuthority.create("lab", tmp_path / "lab")


@pytest.fixture
def close_after_test():
    with ExitStack() as resources:
        yield lambda resource: resources.enter_context(closing(resource))


@pytest.fixture
def servers(authority, peer_authority, close_after_test):
    return close_after_test(Servers(authority, [peer_authority]))


@pytest.fixture
def data_client(authority, close_after_test):
    return close_after_test(DataClient(authority.get_admin_credentials()))


@pytest.fixture
def control_client(authority, servers, close_after_test):
    credentials = authority.get_admin_credentials()
    return close_after_test(ControlClient([servers.address], credentials, TIMEOUT))
