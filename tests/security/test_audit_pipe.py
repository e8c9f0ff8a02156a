"""An audit log that is not a regular file."""

import os
from pathlib import Path

import shardwire
from tests.support.cases import with_control
from tests.support.monitored_platform import CLUSTER


@with_control
def test_audit_log_can_be_a_pipe(has_trigger):
    """FA5."""
    with shardwire.LocalPlatform({CLUSTER: 1}) as platform:
        path = Path(platform.get_node(CLUSTER, 0).config.state_directory, "audit.jsonl")
        path.unlink(missing_ok=True)
        (os.mkfifo if has_trigger else Path.touch)(path)
        with open(os.open(path, os.O_RDONLY | os.O_NONBLOCK), "rb") as file:
            platform.connect(CLUSTER).write("events", {"x": [1]})
            assert b"events" in file.read()
