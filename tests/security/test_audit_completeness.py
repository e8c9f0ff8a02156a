"""Updates and refusals are audited, and a revocation ends access to results."""

import time

import numpy as np
import pytest

import shardwire
from tests.support.monitored_platform import (
    CLUSTER,
    call_control_port,
    call_data_port,
    create_user_client,
    open_data_stream,
    start_monitored_platform,
)
from tests.support.platforms import requires_etcd

pytestmark = requires_etcd


@pytest.mark.parametrize("has_short_timeout", [True, False], ids=["short_timeout", "control"])
def test_every_committed_update_is_audited(has_short_timeout):
    """S12: the caller's timeout ends while the commit runs. No process crashes."""
    with start_monitored_platform(2) as (platform, _):
        admin, node = platform.connect(CLUSTER), platform.get_node(CLUSTER, 0)
        writer = create_user_client(platform, "writer", ("write", "small"))
        mutation = {"mutation": {"where": None, "assignments": [["x", "x + 1"]]}}
        for index in range(120):
            timeout = 0.002 * 1.03**index if has_short_timeout else 10
            intent = call_control_port(node, writer, "/v4/arrays.open_intent", {"array": "small"})
            headers = {"Shardwire-Timeout": str(timeout)}
            call_control_port(node, writer, "/v4/query.update", intent[1] | mutation, headers)
            time.sleep(0.03)
        time.sleep(1)
        commit_count = admin.query("SELECT min(x) FROM small")[0][0].as_py()
        events = admin.read_audit_log(array="small", limit=1000).events
        assert sum(event.action == "update" for event in events) >= commit_count > 0


@pytest.mark.parametrize("operation", ["cancel", "drop"], ids=["cancel", "control"])
def test_missing_grant_is_audited(operation):
    """S12: cancelling another user's transfer needs the admin grant on its array."""
    with start_monitored_platform(1) as (platform, _):
        admin, node = platform.connect(CLUSTER), platform.get_node(CLUSTER, 0)
        admin.pull(CLUSTER, "small", name="copy", transfer_id="nightly").wait(20)
        guest = create_user_client(platform, "guest")
        if operation == "cancel":
            body = {"transfer_id": "nightly"}
            assert call_control_port(node, guest, "/v4/cancel_transfer", body)[0] == 403
        else:
            with pytest.raises(shardwire.PermissionDeniedError):
                guest.drop("copy")
        assert "denied" in [event.action for event in admin.read_audit_log(name="guest").events]


@pytest.mark.parametrize("change", ["revoke_grant", "recreate_user", "drop_user_control"])
def test_query_result_is_refused_after_revocation(change):
    """S4, S6, S7: the rows of a result above 256 KiB are fetched in a second request."""
    with start_monitored_platform(1) as (platform, _):
        admin, node = platform.connect(CLUSTER), platform.get_node(CLUSTER, 0)
        admin.write("secret", {"x": np.arange(100_000)})
        reader = create_user_client(platform, "reader", ("read", "secret"))
        query = {"sql": "SELECT * FROM secret"}
        _, reference = call_control_port(node, reader, "/v4/query.select", query)
        stream = open_data_stream(node, reader)
        if change == "revoke_grant":
            admin.revoke_access("read", "secret", user="reader")
        else:
            admin.drop_user("reader")
        if change == "recreate_user":
            stream.close()
            stream = open_data_stream(node, create_user_client(platform, "reader"))
        with stream:
            request = {"result_id": reference["result_id"]}
            assert call_data_port(stream, "query.fetch_result", request) == ("error", 0)
