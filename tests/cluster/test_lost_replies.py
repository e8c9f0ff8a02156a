"""A request that is repeated after a lost reply has the result of its first attempt."""

import pytest

import shardwire
from shardwire.query.messages import UPDATE
from shardwire.rpc.control_client import ControlClient


@pytest.fixture(scope="module")
def client():
    with shardwire.LocalPlatform({"lab": 2}) as platform:
        client = platform.connect("lab")
        client.write("events", {"x": [1]})
        yield client


@pytest.mark.parametrize(
    ("array", "expression", "error_type", "message"),
    [
        ("missing", "1", shardwire.ArrayNotFoundError, "missing"),
        ("events", "unknown_column", shardwire.InvalidRequestError, "unknown_column"),
        ("events", "x + 9223372036854775807", shardwire.InvalidRequestError, "overflow"),
    ],
)
def test_failed_update_keeps_its_error_after_a_lost_reply(
    monkeypatch, client, array, expression, error_type, message
):
    exchange, lost_replies = ControlClient._exchange, []

    def lose_first_reply(client, address, call):
        reply = exchange(client, address, call)
        if call.endpoint_name == UPDATE.name and not lost_replies:
            lost_replies.append(reply)
            call.may_have_executed = True
            raise ConnectionResetError
        return reply

    monkeypatch.setattr(ControlClient, "_exchange", lose_first_reply)
    with pytest.raises(error_type, match=message):
        client.update(array, {"x": expression})
    assert lost_replies
