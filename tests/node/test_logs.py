import logging

import pytest

from shardwire.node import logs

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
