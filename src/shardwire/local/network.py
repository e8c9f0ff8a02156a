"""Network namespaces joined by rate-limited links, with fault injection. Requires root.

Each host has a veth pair to a switch namespace, with a token bucket on both ends. The switch
routes instead of bridging: a host then needs one neighbour entry, whereas a bridge needs one per
pair of hosts and overflows the machine-wide neighbour table (1024 entries) at about 32 hosts.
"""

import ctypes
import json
import os
import random
import shutil
import subprocess
import threading
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from ipaddress import IPv4Network
from itertools import product
from typing import Self

from shardwire.errors import InvalidRequestError, ShardwireError
from shardwire.local.cleanup import NAMESPACE_DIRECTORY, CleanupProcess

# Reserved for network benchmarks by RFC 2544.
ADDRESS_RANGE = IPv4Network("198.18.0.0/15")
DEFAULT_QUEUE_BYTES = 1 << 20
_SUBNET_PREFIX_LENGTH = 21
_SWITCH_OFFSET, _CALLER_OFFSET, _FIRST_HOST_OFFSET = 1, 2, 3
_EGRESS_QUEUE_BYTES = 4 << 20
_MIN_BURST_BYTES = 72 << 10
_MTU = 9000
# Every link is point to point, so all links can use the same pair of MAC addresses.
_HOST_MAC, _SWITCH_MAC = "02:00:00:00:00:01", "02:00:00:00:00:02"


@dataclass(frozen=True)
class Host:
    """A network namespace with one interface, eth0."""

    index: int
    namespace: str
    address: str
    is_shaped: bool = True

    @property
    def switch_port(self) -> str:
        return f"port{self.index}"


@dataclass(frozen=True)
class ByteCounters:
    """Bytes that crossed a host's link, including packet headers."""

    sent_bytes: int
    received_bytes: int


def enter_namespace(name: str) -> None:
    """Move the calling thread, and the threads and processes it then starts, into `name`."""
    clone_newnet = 0x40000000
    with open(NAMESPACE_DIRECTORY / name) as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), clone_newnet) != 0:
            error_number = ctypes.get_errno()
            raise OSError(error_number, os.strerror(error_number), file.name)


class ShapedNetwork:
    """A private subnet of hosts. Methods name a host by its index in `hosts`.

    The calling process joins the subnet as `caller_address`, over a link without a rate limit.
    `queue_bytes` is the size of the switch queue in front of each host.
    """

    subnet: IPv4Network

    def __init__(
        self, host_count: int, link_mbit: float | None, queue_bytes: int = DEFAULT_QUEUE_BYTES
    ) -> None:
        _validate_link_rate(link_mbit)
        self.hosts: list[Host] = []
        self.link_mbit = link_mbit
        self.queue_bytes = queue_bytes
        self._initial_host_count = host_count
        self._prefix = f"shardwire-{os.urandom(6).hex()}-"
        self._switch = f"{self._prefix}switch"
        self._drop_selectors: set[str] = set()
        self._lock = threading.RLock()
        self._cleanup: CleanupProcess | None = None

    def __enter__(self) -> Self:
        if os.geteuid() != 0:
            raise InvalidRequestError(f"link_mbit requires root, but the user ID is {os.geteuid()}")
        if not (shutil.which("ip") and shutil.which("tc")):
            raise InvalidRequestError("link_mbit requires `ip` and `tc` (iproute2) on PATH")
        self._cleanup = CleanupProcess()
        try:
            self._cleanup.register_namespace_prefix(self._prefix)
            self._create_switch()
            self._connect_caller()
            self.add_hosts(self._initial_host_count)
        except BaseException:
            self.close()
            raise
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Delete the namespaces, and with them every link."""
        cleanup, self._cleanup = self._cleanup, None
        if cleanup is not None:
            cleanup.close()

    @property
    def caller_address(self) -> str:
        return str(self.subnet[_CALLER_OFFSET])

    def add_hosts(self, host_count: int, *, is_shaped: bool = True) -> list[Host]:
        """Create hosts. With `is_shaped=False` their links never have a rate limit."""
        with self._lock:
            indices = range(len(self.hosts), len(self.hosts) + host_count)
            capacity = self.subnet.num_addresses - _FIRST_HOST_OFFSET - 1
            if indices.stop > capacity:
                raise InvalidRequestError(f"host_count={indices.stop} exceeds the limit {capacity}")
            hosts = [
                Host(i, f"{self._prefix}{i}", str(self.subnet[_FIRST_HOST_OFFSET + i]), is_shaped)
                for i in indices
            ]
            _run_batch("ip", None, [f"netns add {host.namespace}" for host in hosts])
            commands = []
            for host in hosts:
                commands.append(
                    f"link add {host.switch_port} address {_SWITCH_MAC} type veth "
                    f"peer name eth0 address {_HOST_MAC} netns {host.namespace}"
                )
                commands += _build_port_commands(host.switch_port, host.address)
            _run_batch("ip", self._switch, commands)
            _run_on_hosts(
                "ip",
                hosts,
                lambda host: ["link set lo up", *self._build_host_commands("eth0", host.address)],
            )
            if self.link_mbit is not None:
                self._apply_link_rate(hosts)
            self.hosts += hosts
            return hosts

    def set_link_rate(
        self,
        link_mbit: float | None,
        *,
        hosts: Iterable[int] | None = None,
        queue_bytes: int | None = None,
    ) -> None:
        """Limit `hosts` (default: all) to `link_mbit` in each direction. None removes the limit."""
        _validate_link_rate(link_mbit)
        with self._lock:
            queue_bytes = queue_bytes or self.queue_bytes
            if hosts is None:
                self.link_mbit, self.queue_bytes = link_mbit, queue_bytes
                self._apply_link_rate(self.hosts)
            else:
                self._shape_links([self.hosts[index] for index in hosts], link_mbit, queue_bytes)

    def isolate(self, index: int) -> None:
        """Silently drop all packets to and from the host, including the caller's."""
        self._update_drop_rules(added=self._build_isolation_selectors(index))

    def reconnect(self, index: int) -> None:
        """Undo `isolate`. Cuts stay in effect."""
        self._update_drop_rules(removed=self._build_isolation_selectors(index))

    def cut(
        self, sources: Iterable[int], destinations: Iterable[int], *, one_way: bool = False
    ) -> None:
        """Silently drop packets from `sources` to `destinations`, and back unless `one_way`."""
        pairs = set(product(sources, destinations))
        if not one_way:
            pairs |= {(destination, source) for source, destination in pairs}
        self._update_drop_rules(
            added=[
                f"from {self.hosts[source].address} to {self.hosts[destination].address} pref 200"
                for source, destination in pairs
            ]
        )

    def heal(self) -> None:
        """Undo every `cut` and `isolate`."""
        self._update_drop_rules(removed=self._drop_selectors)

    def reset_connections(self, index: int) -> None:
        """Abort the host's established TCP connections, which sends RST to their peers."""
        _run_command(["ss", "-N", self.hosts[index].namespace, "-Ktn", "state", "established"])

    def get_byte_counters(self) -> list[ByteCounters]:
        """Return the cumulative counters of each host, in the order of `hosts`."""
        links = json.loads(_run_command(["ip", "-n", self._switch, "-json", "-stats", "link"]))
        statistics = {link["ifname"]: link["stats64"] for link in links}
        ports = (statistics[host.switch_port] for host in self.hosts)
        return [ByteCounters(port["rx"]["bytes"], port["tx"]["bytes"]) for port in ports]

    def _create_switch(self) -> None:
        _run_command(["ip", "netns", "add", self._switch])
        _run_command(
            ["ip", "netns", "exec", self._switch, "tee", "/proc/sys/net/ipv4/ip_forward"], "1"
        )

    def _connect_caller(self) -> None:
        # This route is never removed. Without it, retransmissions and client retries after
        # teardown would follow the default route and leave the machine.
        _run_batch("ip", None, [f"route replace unreachable {ADDRESS_RANGE} metric {2**32 - 1}"])
        device = self._claim_subnet()
        _run_batch(
            "ip",
            self._switch,
            [
                "link set lo up",
                f"address add {self.subnet[_SWITCH_OFFSET]}/32 dev lo",
                *_build_port_commands("caller", self.caller_address),
            ],
        )
        _run_batch("ip", None, self._build_host_commands(device, self.caller_address))

    def _claim_subnet(self) -> str:
        """Set `subnet` and return the caller's device, whose unique name locks the subnet."""
        routes = json.loads(_run_command(["ip", "-json", "route", "show", "type", "unicast"]))
        routed = [IPv4Network(route["dst"]) for route in routes if route["dst"] != "default"]
        routed = [network for network in routed if network.subnet_of(ADDRESS_RANGE)]
        candidates = list(enumerate(ADDRESS_RANGE.subnets(new_prefix=_SUBNET_PREFIX_LENGTH)))
        random.SystemRandom().shuffle(candidates)
        for index, subnet in candidates:
            if any(subnet.overlaps(network) for network in routed):
                continue
            device = f"shardwire{index}"
            command = (
                f"link add {device} address {_HOST_MAC} type veth "
                f"peer name caller address {_SWITCH_MAC} netns {self._switch}"
            )
            try:
                _run_batch("ip", None, [command])
            except ShardwireError as error:
                if "File exists" not in str(error):
                    raise
            else:
                self.subnet = subnet
                return device
        raise ShardwireError(f"all {len(candidates)} subnets of {ADDRESS_RANGE} are in use")

    def _build_host_commands(self, device: str, address: str) -> list[str]:
        gateway = self.subnet[_SWITCH_OFFSET]
        return [
            *_build_link_commands(device),
            f"address add {address}/{self.subnet.prefixlen} dev {device} noprefixroute",
            f"neighbour replace {gateway} lladdr {_SWITCH_MAC} dev {device} nud permanent",
            # BBR is erratic behind shallow queues.
            f"route add {self.subnet} via {gateway} dev {device} onlink congctl cubic",
        ]

    def _apply_link_rate(self, hosts: Sequence[Host]) -> None:
        shaped_hosts = [host for host in hosts if host.is_shaped]
        self._shape_links(shaped_hosts, self.link_mbit, self.queue_bytes)

    def _shape_links(
        self, hosts: Sequence[Host], link_mbit: float | None, queue_bytes: int
    ) -> None:
        # A host's ingress is the egress of its switch port.
        ingress = [_build_qdisc_command(host.switch_port, link_mbit, queue_bytes) for host in hosts]
        _run_batch("tc", self._switch, ingress)
        egress = [_build_qdisc_command("eth0", link_mbit, _EGRESS_QUEUE_BYTES)]
        _run_on_hosts("tc", hosts, lambda host: egress)

    def _build_isolation_selectors(self, index: int) -> list[str]:
        # Deleting a rule treats omitted fields as wildcards; the priority keeps cuts from matching.
        return [f"{direction} {self.hosts[index].address} pref 100" for direction in ("from", "to")]

    def _update_drop_rules(self, added: Iterable[str] = (), removed: Iterable[str] = ()) -> None:
        with self._lock:
            current = self._drop_selectors
            updated = current.union(added).difference(removed)
            commands = [f"rule add {selector} blackhole" for selector in updated - current]
            commands += [f"rule delete {selector} blackhole" for selector in current - updated]
            _run_batch("ip", self._switch, commands)
            self._drop_selectors = updated


def _validate_link_rate(link_mbit: float | None) -> None:
    if link_mbit is not None and not link_mbit > 0:
        raise InvalidRequestError(f"link_mbit must be positive or None, got {link_mbit}")


def _build_link_commands(device: str) -> list[str]:
    # Without an IPv6 address the link carries no background traffic.
    return [f"link set {device} mtu {_MTU} addrgenmode none", f"link set {device} up"]


def _build_port_commands(port: str, host_address: str) -> list[str]:
    return [
        *_build_link_commands(port),
        f"neighbour replace {host_address} lladdr {_HOST_MAC} dev {port} nud permanent",
        f"route add {host_address}/32 dev {port}",
    ]


def _build_qdisc_command(device: str, link_mbit: float | None, queue_bytes: int) -> str:
    if link_mbit is None:
        return f"qdisc replace dev {device} root noqueue"
    # The bucket holds 1 ms of traffic, and at least one 64 KiB segmentation-offload packet.
    burst_bytes = max(_MIN_BURST_BYTES, round(link_mbit * 128))
    return (
        f"qdisc replace dev {device} root tbf "
        f"rate {round(link_mbit * 1e6)}bit burst {burst_bytes} limit {queue_bytes}"
    )


def _run_on_hosts(
    program: str, hosts: Sequence[Host], build_commands: Callable[[Host], list[str]]
) -> None:
    def configure_host(host: Host) -> None:
        _run_batch(program, host.namespace, build_commands(host))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(configure_host, hosts))


def _run_batch(program: str, namespace: str | None, commands: Sequence[str]) -> None:
    if commands:
        options = [] if namespace is None else ["-n", namespace]
        _run_command([program, *options, "-batch", "-"], "\n".join(commands) + "\n")


def _run_command(arguments: list[str], standard_input: str = "") -> str:
    result = subprocess.run(arguments, input=standard_input, capture_output=True, text=True)
    if result.returncode != 0:
        raise ShardwireError(
            f"`{' '.join(arguments)}` exited with code {result.returncode}: {result.stderr.strip()}"
        )
    return result.stdout
