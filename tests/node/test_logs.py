import logging
import sys

import pytest

from shardwire.node import logs
from shardwire.node.logs import _is_reportable

CLOSED_HANDLER = RuntimeError(
    "unable to perform operation on <TCPTransport>; the handler is closed"
)


@pytest.mark.parametrize(
    ("message", "error", "expected"),
    [
        ("Fatal error on SSL protocol", CLOSED_HANDLER, False),
        ("Fatal error on SSL protocol", RuntimeError("another cause"), True),
        ("Task exception was never retrieved", CLOSED_HANDLER, True),
    ],
)
def test_only_the_traceback_of_a_tcp_reset_is_excluded(message, error, expected):
    record = logging.makeLogRecord({"msg": message, "exc_info": (type(error), error, None)})
    assert logs._is_reportable(record) is expected


def test_unretrieved_reset_is_reported_unless_it_ended_a_handshake():
    def _on_handshake_complete():
        raise ConnectionResetError

    def send_request():
        raise ConnectionResetError

    def is_reported(function):
        try:
            function()
        except ConnectionResetError:
            fields = {"msg": "Future exception was never retrieved", "exc_info": sys.exc_info()}
            return _is_reportable(logging.makeLogRecord(fields))

    assert is_reported(send_request)
    assert not is_reported(_on_handshake_complete)
