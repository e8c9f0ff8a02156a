"""Messages for membership, cluster status and catalog recovery."""

from msgspec import Struct

from shardwire.model.metadata import NodeAddress
from shardwire.model.traffic import Traffic
from shardwire.rpc.endpoint import Access, Empty, Endpoint


class NodeUsage(Struct, frozen=True):
    used_bytes: int = 0
    reserved_bytes: int = 0
    budget_bytes: int = 0
    # Copies that the node lost and has not restored yet. None until it has checked.
    missing_bytes: int | None = 0


class NodeStatus(NodeUsage, frozen=True, kw_only=True):
    """The byte counts of a node that is not alive are unknown, and reported as 0."""

    node: int
    address: NodeAddress
    failure_domain: str
    is_alive: bool
    is_draining: bool


class ClusterStatus(Struct, frozen=True, kw_only=True):
    cluster: str
    nodes: list[NodeStatus]
    pin_count: int
    # Includes the copies of lost rows, which repair cannot restore.
    under_replicated_bytes: int
    # The rows in all arrays' lost_ranges and unavailable_ranges.
    lost_row_count: int = 0
    unavailable_row_count: int = 0


class Release(Struct, frozen=True, order=True, omit_defaults=True):
    """Nodes that differ in these could give different answers."""

    shardwire: str
    tzdata: str = "(unknown)"
    # Nodes with different cluster secrets refuse each other's tickets.
    secret_id: str = ""

    def __str__(self) -> str:
        suffix = f" and the cluster secret with ID {self.secret_id}" if self.secret_id else ""
        return f"Shardwire {self.shardwire} with tzdata {self.tzdata}{suffix}"


class NodeProbeRequest(Struct, frozen=True):
    address: NodeAddress


class LinksRequest(Struct, frozen=True):
    # The caller tolerates fewer unreachable peers than this.
    copy_count: int


class UsageRequest(Struct, frozen=True):
    # A node refreshes its view of the members if that is older.
    view_revision: int


class WorkerReport(Struct, frozen=True):
    usage: NodeUsage
    view_revision: int
    traffic: Traffic
    has_deleted_files: bool = False
    # Whether the node has a large and intact store, which it is still comparing with the catalog.
    is_checking_store: bool = False


class RefreshRequest(Struct, frozen=True):
    checks_store: bool
    # The response follows a collection pass that has read at least this revision of the catalog.
    collected_revision: int = 0


class NodeRequest(Struct, frozen=True):
    node: int
    # A poll only reports, so that it cannot undo a cancellation or a new registration.
    is_poll: bool = False


class DrainRequest(NodeRequest, frozen=True):
    is_draining: bool = True


class DrainProgress(Struct, frozen=True):
    # Arrays with a version, current or pinned, that still has data on the node.
    remaining_arrays: list[str]
    # After a removal: the members whose backup files could not be checked.
    unchecked_nodes: list[int] = []


class RecoveryRequest(Struct, frozen=True):
    # Lets a repeated message return the first one's report.
    call_id: str
    force: bool = False
    dry_run: bool = False


class RecoveryReport(Struct, frozen=True, kw_only=True):
    arrays: list[str]
    # Arrays whose last change may be missing. Those that are not in `arrays` are not restored.
    unverified_arrays: list[str]
    # Nodes that are unreachable, or whose commit log starts after the newest checkpoint.
    missing_nodes: list[int]
    # The catalog keys of users, pins, transfers and the like whose last change may be missing.
    unverified_records: list[str] = []
    # Empty, because the nodes add forks only after the recovery.
    forked_arrays: dict[str, str] = {}


class SavedCheckpoint(Struct, frozen=True):
    revision: int
    byte_count: int = 0


RECOVER_CATALOG = Endpoint("cluster.recover_catalog", RecoveryRequest, RecoveryReport, Access.USER)
GET_STATUS = Endpoint("cluster.get_status", Empty, ClusterStatus, Access.USER)
DRAIN_NODE = Endpoint("cluster.drain_node", DrainRequest, DrainProgress, Access.USER)
REMOVE_NODE = Endpoint("cluster.remove_node", NodeRequest, DrainProgress, Access.USER)

PING = Endpoint("cluster.ping", Empty, Release, Access.NODE)
GET_RELEASE = Endpoint("cluster.get_release", Empty, Release, Access.NODE)
PING_WORKER = Endpoint("cluster.ping_worker", Empty, Empty, Access.NODE)
PROBE_NODE = Endpoint("cluster.probe_node", NodeProbeRequest, Empty, Access.NODE)
REQUIRE_LINKS = Endpoint("cluster.require_links", LinksRequest, Empty, Access.NODE)
# Like GET_WORKER_USAGE, but the node first brings its view and its check of the store up to date.
COLLECT_USAGE = Endpoint("cluster.collect_usage", UsageRequest, WorkerReport, Access.NODE)
GET_WORKER_USAGE = Endpoint("cluster.get_worker_usage", Empty, WorkerReport, Access.NODE)
REFRESH_NODE = Endpoint("cluster.refresh_node", RefreshRequest, Empty, Access.NODE)
SAVE_CHECKPOINT = Endpoint("cluster.save_checkpoint", Empty, SavedCheckpoint, Access.NODE)
