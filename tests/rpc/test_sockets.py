import socket

import pytest

from shardwire.rpc import sockets
from shardwire.rpc.sockets import clear_receive_window, get_receive_buffer_bytes, set_receive_window

AUTOTUNED_BYTES = 200_000
MAX_FIXED_BYTES = 50_000


class CappedSocket(socket.socket):
    """Applies a low net.core.rmem_max, whatever this machine's is."""

    def setsockopt(self, level, option, value):
        is_buffer_size = (level, option) == (socket.SOL_SOCKET, socket.SO_RCVBUF)
        super().setsockopt(level, option, min(value, MAX_FIXED_BYTES) if is_buffer_size else value)


@pytest.mark.parametrize("window_bytes", [20_000, 8 << 20])
def test_a_window_limit_does_not_shrink_a_buffer_above_rmem_max(monkeypatch, window_bytes):
    monkeypatch.setattr(sockets, "_get_max_fixed_buffer_bytes", lambda: MAX_FIXED_BYTES)
    with CappedSocket() as stream:
        socket.socket.setsockopt(stream, socket.SOL_SOCKET, socket.SO_RCVBUF, AUTOTUNED_BYTES)
        set_receive_window(stream, window_bytes)
        assert get_receive_buffer_bytes(stream) == AUTOTUNED_BYTES
        clear_receive_window(stream)
        assert get_receive_buffer_bytes(stream) == AUTOTUNED_BYTES
