import shutil
from dataclasses import replace

import msgspec
import pytest

from shardwire.errors import NodeUnreachableError, PermissionDeniedError
from shardwire.rpc.control_client import ControlClient
from shardwire.rpc.data_client import DataClient
from shardwire.rpc.node_credentials import NodeCredentials
from shardwire.security.credentials import ClusterAuthority
from tests.rpc.servers import IDENTIFY, TIMEOUT, Text, build_config


@pytest.fixture(params=["control", "data"], ids="{}_port".format)
def identify_caller(request, servers, close_after_test):
    def call_identify(credentials, address=servers.address, timeout=TIMEOUT):
        if request.param == "control":
            client = close_after_test(ControlClient([address], credentials, timeout))
            return client.call(IDENTIFY, Text()).text
        client = close_after_test(DataClient(credentials))
        return client.call(address, IDENTIFY, Text(), timeout=timeout)[0].text

    return call_identify


def test_each_kind_of_caller_is_identified(identify_caller, servers, authority, peer_authority):
    peer_credentials = NodeCredentials(build_config(peer_authority, [authority]))
    assert identify_caller(authority.get_admin_credentials()) == "USER admin"
    assert identify_caller(servers.credentials) == "NODE mother"
    assert identify_caller(peer_credentials) == "PEER lab"


@pytest.mark.parametrize("tls", [True, False])
@pytest.mark.parametrize("token", [None, "admin.wrong"])
def test_caller_without_a_valid_token_is_refused(identify_caller, authority, token, tls):
    with pytest.raises(PermissionDeniedError, match="token"):
        identify_caller(replace(authority.get_admin_credentials(tls=tls), token=token))


def test_certificate_of_an_untrusted_authority_is_refused(identify_caller, authority, tmp_path):
    untrusted = ClusterAuthority.create("untrusted", tmp_path / "untrusted")
    with pytest.raises(NodeUnreachableError):
        identify_caller(NodeCredentials(build_config(untrusted, [authority])), timeout=0.3)


def test_etcd_certificate_is_not_a_node_certificate(identify_caller, authority):
    config = build_config(authority, node=1)
    files = authority.issue_etcd_certificate(0, ["127.0.0.1"])
    shutil.copy(files.certificate_file, config.credentials.certificate_file)
    shutil.copy(files.key_file, config.credentials.key_file)
    with pytest.raises(PermissionDeniedError, match="etcd-0"):
        identify_caller(NodeCredentials(config))


def test_client_verifies_the_cluster_and_the_node(identify_caller, servers, peer_authority):
    errors = (PermissionDeniedError, NodeUnreachableError)
    with pytest.raises(errors, match="certificate verify failed"):
        identify_caller(peer_authority.get_admin_credentials())
    with pytest.raises(errors, match="node-7"):
        identify_caller(servers.credentials, msgspec.structs.replace(servers.address, node=7))


def test_revocation_applies_to_an_open_data_connection(servers, data_client):
    data_client.call(servers.address, IDENTIFY, Text(), timeout=TIMEOUT)
    servers.valid_tokens.clear()
    for _ in range(2):
        with pytest.raises(PermissionDeniedError):
            data_client.call(servers.address, IDENTIFY, Text(), timeout=TIMEOUT)
