"""Access ends with its grant, and a name does not carry access over to its next owner."""

import numpy as np
import pytest

import shardwire


def connect_new_user(platform, get_credentials, user):
    credentials = get_credentials(platform.connect("mother").create_user(user))
    return shardwire.connect(addresses=platform.get_addresses("mother"), credentials=credentials)


def test_idle_reader_fails_once_the_revocation_returns(platform, get_credentials):
    admin = platform.connect("mother")
    admin.write("restricted", {"x": np.random.default_rng(0).integers(0, 2**62, 16_000_000)})
    with connect_new_user(platform, get_credentials, "idle") as user:
        admin.grant_access("read", "restricted", user="idle")
        with user.read("restricted") as reader:
            admin.revoke_access("read", "restricted", user="idle")
            with pytest.raises(shardwire.PermissionDeniedError, match="no read grant"):
                reader.read_all()
        admin.grant_access("read", "restricted", user="idle")
        assert user.read("restricted").read_all().num_rows == 16_000_000
    admin.drop("restricted")
