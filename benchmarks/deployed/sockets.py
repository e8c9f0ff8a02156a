"""The rate that parallel, unencrypted TCP streams carry between machines."""

import argparse
import json
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

BUFFER_BYTES = 1 << 20
WARM_UP_SECONDS = 2
DEFAULT_SECONDS = 4
DEFAULT_PORT = 8817


def send_bytes(connection: socket.socket) -> None:
    buffer = bytes(BUFFER_BYTES)
    with connection, suppress(ConnectionError):
        while True:
            connection.sendall(buffer)


def serve_streams(host: str, port: int) -> None:
    with socket.create_server((host, port)) as server:
        while True:
            threading.Thread(target=send_bytes, args=(server.accept()[0],), daemon=True).start()


def receive_bytes(host: str, port: int, start_time: float, stop_time: float) -> int:
    """Return the number of bytes that arrive between start_time and stop_time."""
    buffer, byte_count = bytearray(BUFFER_BYTES), 0
    with socket.create_connection((host, port), timeout=10) as connection:
        while time.monotonic() < stop_time:
            received_bytes = connection.recv_into(buffer)
            if start_time <= time.monotonic() < stop_time:
                byte_count += received_bytes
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
        serve_streams(arguments.listen, arguments.port)
    else:
        hosts = arguments.sources * arguments.streams
        rate = measure_rate(hosts, arguments.port, arguments.seconds)
        print(json.dumps({"streams": len(hosts), "megabytes_per_second": round(rate / 1e6)}))


if __name__ == "__main__":
    main()
