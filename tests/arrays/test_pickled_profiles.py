"""Pickling a client whose profile the caller built."""

import pickle

import msgspec

import shardwire
from tests.support.cases import with_control
from tests.support.monitored_platform import CLUSTER


@with_control
def test_client_with_address_list_can_be_unpickled(has_trigger):
    """FA6."""
    with shardwire.LocalPlatform({CLUSTER: 1}) as platform:
        profile = platform.connect(CLUSTER).profile
        addresses = (list if has_trigger else tuple)(profile.addresses)
        with shardwire.Client(msgspec.structs.replace(profile, addresses=addresses)) as client:
            assert not pickle.loads(pickle.dumps(client)).list_arrays()
