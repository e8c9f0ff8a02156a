"""TCP socket options and life cycle."""

import socket
import struct
from contextlib import suppress
from functools import cache

from shardwire.errors import InvalidRequestError
from shardwire.rpc.hosts import resolve_host

TLS_RECORD_BYTES = 16 << 10
_LISTEN_BACKLOG = 4096
_DEFAULT_WINDOW_BYTES = 64 << 10
_BUFFER_WINDOW_COUNT = 8
_JUMBO_SEGMENT_BYTES = 9216
_MAX_WINDOW_BYTES = 1 << 29
_SO_BUF_LOCK = 72  # Linux 5.14 and later.
_SOCK_RCVBUF_LOCK = 2
_SO_MEMINFO = 55
_TCP_RTO_MAX_MS = 44  # Linux 6.15 and later.
_MEMINFO_WMEM_ALLOC = struct.Struct("8xI")
_TCP_ESTABLISHED = 1
_TCP_INFO_STATE = struct.Struct("B")
_TCP_INFO_UNACKED = struct.Struct("24xI")
_TCP_INFO_LAST_DATA_RECEIVED = struct.Struct("52xI")
_TCP_INFO_RTT = struct.Struct("68xI")
_TCP_INFO_ADVERTISED_MSS = struct.Struct("84xI")
_TCP_INFO_BYTES_RECEIVED = struct.Struct("128xQ")
_TCP_INFO_NOTSENT_BYTES = struct.Struct("144xI")
_TCP_INFO_MIN_RTT = struct.Struct("148xI")
_TCP_INFO_SEND_WINDOW = struct.Struct("228xI")
_MAX_ANSWER_MILLISECONDS = 1000
_MIN_BACKLOG_BYTES = 128 << 10
# An acknowledgement is charged only a few bytes.
_MIN_PACKET_MEMORY_BYTES = 1024
_OPTIONS = (
    (socket.IPPROTO_TCP, socket.TCP_NODELAY, 1),
    # Keepalive ends an idle connection to a lost host within 45 s.
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 30),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 3),
)


def create_listener(host: str, port: int) -> socket.socket:
    try:
        listener = socket.create_server(
            (host, port),
            family=_get_family(host),
            backlog=_LISTEN_BACKLOG,
            dualstack_ipv6=host == "::",
        )
    except OSError as error:
        raise InvalidRequestError(f"cannot listen on {host}:{port}: {error}") from None
    # Accepted sockets inherit the options.
    set_socket_options(listener)
    listener.setblocking(False)
    return listener


def create_socket(host: str, window_bytes: int | None = None) -> socket.socket:
    """Create a socket that can connect to `host`. window_bytes bounds its initial TCP window."""
    stream = socket.socket(_get_family(host))
    set_socket_options(stream)
    if window_bytes is not None and window_bytes < _DEFAULT_WINDOW_BYTES:
        with suppress(OSError):
            # A size that is still fixed at connect() would disable window scaling.
            locks = stream.getsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK)
            stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, window_bytes)
            stream.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, locks)
    return stream


def set_receive_window(stream: socket.socket, byte_count: int) -> None:
    """Limit the TCP window. The receive buffer never shrinks."""
    # A single segment in flight would wait for a delayed acknowledgement. Only virtual links,
    # which are fast, have segments above the jumbo size.
    segment_bytes = _get_tcp_info(stream, _TCP_INFO_ADVERTISED_MSS)
    minimum = segment_bytes * (2 if segment_bytes <= _JUMBO_SEGMENT_BYTES else 4)
    window = min(max(byte_count, minimum), _MAX_WINDOW_BYTES)
    # A buffer above the window keeps the link busy while the reader waits for a core. However,
    # the first full segments of a connection reset the clamp to the buffer size.
    is_new = _get_tcp_info(stream, _TCP_INFO_BYTES_RECEIVED) < _DEFAULT_WINDOW_BYTES
    buffer_bytes = window if is_new else min(_BUFFER_WINDOW_COUNT * window, _MAX_WINDOW_BYTES)
    # A smaller buffer would drop bytes of the advertised window.
    current_bytes = get_receive_buffer_bytes(stream)
    if max(window, current_bytes) <= _get_max_fixed_buffer_bytes():
        # A fixed buffer size disables autotuning, which would raise the clamp again.
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, max(buffer_bytes, current_bytes))
    else:
        # Autotuning has its own, higher limit.
        with suppress(OSError):
            locks = _SOCK_RCVBUF_LOCK if window <= current_bytes else 0
            stream.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, locks)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, window)


def clear_receive_window(stream: socket.socket) -> None:
    """Leave the TCP window to the kernel again. Before Linux 5.14, this raises OSError."""
    stream.setsockopt(socket.SOL_SOCKET, _SO_BUF_LOCK, 0)
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_WINDOW_CLAMP, _MAX_WINDOW_BYTES)


def get_receive_buffer_bytes(stream: socket.socket) -> int:
    # The kernel reports twice the size that was set.
    return stream.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // 2


@cache
def _get_max_fixed_buffer_bytes() -> int:
    """Return net.core.rmem_max, which a network namespace may hide."""
    with socket.socket(socket.AF_UNIX) as stream:
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _MAX_WINDOW_BYTES)
        return get_receive_buffer_bytes(stream)


def get_round_trip_seconds(stream: socket.socket) -> float:
    """Return the lowest round-trip time that the kernel has measured on the connection."""
    return _get_tcp_info(stream, _TCP_INFO_MIN_RTT) / 1e6


def get_send_window_bytes(stream: socket.socket) -> int:
    """Return the window that the other end advertises. Before Linux 5.4, return the maximum."""
    try:
        return _get_tcp_info(stream, _TCP_INFO_SEND_WINDOW)
    except struct.error:
        return _MAX_WINDOW_BYTES


def get_queueing_delay_seconds(stream: socket.socket) -> float:
    """Return the excess of the smoothed round-trip time over the lowest one."""
    return _get_tcp_info(stream, _TCP_INFO_RTT) / 1e6 - get_round_trip_seconds(stream)


def has_unacknowledged_segments(stream: socket.socket) -> bool:
    return _get_tcp_info(stream, _TCP_INFO_UNACKED) > 0


def has_unsent_bytes(stream: socket.socket) -> bool:
    return _get_tcp_info(stream, _TCP_INFO_NOTSENT_BYTES) > 0


def has_link_backlog(stream: socket.socket) -> bool:
    """Return whether bytes wait for the link, and not for the receiver or for one paced packet."""
    unsent_bytes = _get_tcp_info(stream, _TCP_INFO_NOTSENT_BYTES)
    return min(unsent_bytes, get_send_window_bytes(stream)) >= _MIN_BACKLOG_BYTES


def is_connected(stream: socket.socket) -> bool:
    """Return False once either end has closed. Unlike `poll`, this keeps the GIL."""
    return _get_tcp_info(stream, _TCP_INFO_STATE) == _TCP_ESTABLISHED


def has_queued_packets(stream: socket.socket) -> bool:
    """Return whether packets that TCP has sent still wait in this host's egress queue."""
    info = stream.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO_WMEM_ALLOC.size)
    return bool(_MEMINFO_WMEM_ALLOC.unpack(info)[0] >= _MIN_PACKET_MEMORY_BYTES)


def is_waiting_for_receiver(stream: socket.socket) -> bool:
    """Return whether the link has none of this stream's packets, although it has more to send.

    A stream whose bytes all fit in the buffers waits for the index of its next chunk instead.
    """
    is_silent = _get_tcp_info(stream, _TCP_INFO_LAST_DATA_RECEIVED) > _MAX_ANSWER_MILLISECONDS
    return (is_silent or has_unsent_bytes(stream)) and not has_queued_packets(stream)


def abort_socket(stream: socket.socket) -> None:
    """Fail every pending and future operation on `stream`. Its owner still closes it."""
    # SSLSocket.shutdown would also remove the TLS layer while another thread is using it.
    with suppress(OSError):
        socket.socket.shutdown(stream, socket.SHUT_RDWR)


def _get_tcp_info(stream: socket.socket, field: struct.Struct) -> int:
    return int(field.unpack(stream.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, field.size))[0])


def _get_family(host: str) -> socket.AddressFamily:
    return socket.AF_INET6 if ":" in resolve_host(host) else socket.AF_INET


def set_socket_options(stream: socket.socket) -> None:
    for level, option, value in _OPTIONS:
        stream.setsockopt(level, option, value)
    # CUBIC needs less sender CPU than BBR. The kernel may not permit it for this user.
    with suppress(OSError):
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    # Exponential backoff would miss the short periods in which a flapping link is up.
    with suppress(OSError):
        stream.setsockopt(socket.IPPROTO_TCP, _TCP_RTO_MAX_MS, 1000)
