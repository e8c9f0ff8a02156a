"""The rate that parallel, unencrypted TCP streams carry between machines."""

import argparse
import json
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

BUFFER_BYTES = 1 << 20
WARM_UP_SECONDS = 2
DEFAULT_SECONDS = 4
DEFAULT_PORT = 8817


def send_bytes(connection: socket.socket) -> None:
    """Send as many bytes as the caller requests."""
    buffer = memoryview(bytes(BUFFER_BYTES))
    with connection, suppress(ConnectionError):
        byte_count = int.from_bytes(connection.recv(8, socket.MSG_WAITALL))
        for start in range(0, byte_count, BUFFER_BYTES):
            connection.sendall(buffer[: byte_count - start])


def create_server(host: str, port: int) -> socket.socket:
    return socket.create_server((host, port), backlog=1024)


def serve_streams(server: socket.socket) -> None:
    with server:
        while True:
            threading.Thread(target=send_bytes, args=(server.accept()[0],), daemon=True).start()


def iterate_bytes(address: tuple[str, int], byte_count: int) -> Iterator[int]:
    """Request byte_count bytes, and yield the size of each read."""
    buffer = bytearray(BUFFER_BYTES)
    with socket.create_connection(address, timeout=30) as connection:
        connection.sendall(byte_count.to_bytes(8))
        while received_bytes := connection.recv_into(buffer):
            yield received_bytes


def fetch_bytes(address: tuple[str, int], byte_count: int) -> None:
    if (received_bytes := sum(iterate_bytes(address, byte_count))) != byte_count:
        raise ConnectionError(f"{address} sent {received_bytes} of {byte_count} bytes")


def receive_bytes(host: str, port: int, start_time: float, stop_time: float) -> int:
    """Return the number of bytes that arrive between start_time and stop_time."""
    byte_count = 0
    for received_bytes in iterate_bytes((host, port), 1 << 60):
        if (now := time.monotonic()) >= stop_time:
            break
        byte_count += received_bytes * (now >= start_time)
    return byte_count


def measure_rate(
    hosts: list[str], port: int = DEFAULT_PORT, seconds: float = DEFAULT_SECONDS
) -> float:
    start_time = time.monotonic() + WARM_UP_SECONDS
    interval = (start_time, start_time + seconds)
    with ThreadPoolExecutor(len(hosts)) as pool:
        return sum(pool.map(lambda host: receive_bytes(host, port, *interval), hosts)) / seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--listen", metavar="HOST", help="send to every caller, until killed")
    role.add_argument("--sources", nargs="+", metavar="HOST", help="receive from these senders")
    parser.add_argument("--port", type=int, default=DEFAULT_PORT)
    parser.add_argument("--streams", type=int, default=8, help="streams from each source")
    parser.add_argument("--seconds", type=float, default=DEFAULT_SECONDS)
    arguments = parser.parse_args()
    if arguments.listen:
        serve_streams(create_server(arguments.listen, arguments.port))
    else:
        hosts = arguments.sources * arguments.streams
        rate = measure_rate(hosts, arguments.port, arguments.seconds)
        print(json.dumps({"streams": len(hosts), "megabytes_per_second": round(rate / 1e6)}))


if __name__ == "__main__":
    main()
