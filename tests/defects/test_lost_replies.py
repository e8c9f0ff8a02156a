"""A request that is repeated after a lost reply has the result of its first attempt."""

import pytest

import shardwire
from shardwire.query.messages import UPDATE
from shardwire.rpc.control_client import ControlClient


@pytest.mark.xfail(
    reason="TE1: the first attempt aborts the intent, so the retry reports only the abort",
    raises=shardwire.DataUnavailableError,
    strict=True,
)
def test_update_of_a_missing_array_keeps_its_error_after_a_lost_reply(monkeypatch):
    exchange, lost_replies = ControlClient._exchange, []

    def lose_first_reply(client, address, call):
        reply = exchange(client, address, call)
        if call.endpoint_name == UPDATE.name and not lost_replies:
            lost_replies.append(reply)
            call.may_have_executed = True
            raise ConnectionResetError
        return reply

    with shardwire.LocalPlatform({"lab": 2}) as platform:
        monkeypatch.setattr(ControlClient, "_exchange", lose_first_reply)
        with pytest.raises(shardwire.ArrayNotFoundError):
            platform.connect("lab").update("missing", {"x": "1"})
    assert lost_replies
