"""Division of this machine's memory, cores and ports among local nodes."""

import secrets
import shutil
import socket
from ipaddress import IPv4Network
from pathlib import Path

from shardwire.system.host_limits import count_cores, get_memory_limit

SHARED_MEMORY_DIRECTORY = Path("/dev/shm")
_STORE_MEMORY_FRACTION = 0.6
_MIN_NODE_MEMORY_BYTES = 4 << 30


def get_store_capacity() -> int:
    """Return the bytes that all block stores on this machine can use together."""
    shared_memory_bytes = shutil.disk_usage(SHARED_MEMORY_DIRECTORY).total
    return min(shared_memory_bytes, int(get_memory_limit() * _STORE_MEMORY_FRACTION))


def choose_node_memory(node_count: int) -> int:
    # Stores allocate on demand, so budgets may add up to more than the capacity. An equal
    # share alone would refuse skewed arrays on a platform with many nodes.
    capacity = get_store_capacity()
    return max(capacity // node_count, min(capacity // 2, _MIN_NODE_MEMORY_BYTES))


def choose_core_count(node_count: int) -> int:
    core_count = count_cores()
    return min(core_count, max(2, core_count // node_count))


def choose_poll_interval_scale(node_count: int) -> float:
    """Lengthen polling intervals above 8 nodes per core, where polling starves bulk threads."""
    return max(1.0, node_count / (8 * count_cores()))


def reserve_port() -> socket.socket:
    """Bind a port, which the kernel assigns to no other socket until the result is closed.

    The socket never listens, so servers can still bind the port with SO_REUSEADDR.
    """
    reservation = socket.socket()
    reservation.bind(("0.0.0.0", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return reservation


def choose_loopback_subnet() -> IPv4Network:
    """Return a random subnet, so that a stale client does not reach a later platform's nodes."""
    return IPv4Network(f"127.{1 + secrets.randbelow(254)}.{16 * secrets.randbelow(16)}.0/20")
