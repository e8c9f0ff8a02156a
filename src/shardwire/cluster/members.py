"""Member records, and the lookups that a node's control and worker processes share."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path

from msgspec import Struct

from shardwire.errors import NodeUnreachableError
from shardwire.model.metadata import NodeAddress
from shardwire.rpc.suspects import Suspects


class Member(Struct, frozen=True, gc=False):
    address: NodeAddress
    failure_domain: str
    # Whether the node is listed as alive: it may commit, and a confirmation waits for it. It may
    # have failed nevertheless, so for placement and scheduling this is only a hint.
    is_alive: bool = True
    is_draining: bool = False
    # Removal keeps the record, so that incremental readers learn of it.
    is_removed: bool = False
    # The catalog revision of the record. It changes whenever the node restarts.
    revision: int = 0
    # The Shardwire version that registered the node. Releases up to 0.4.0 wrote none.
    release: str = ""
    # Identifies the node's state, and so the host. Releases up to 0.5.0 wrote neither field.
    host_id: str = ""
    # Increases whenever a sponsor registers the node, which commits only once it knows the value.
    registration: int = 0
    # Only with a SQLite catalog, whose nodes read the last commit of a silent node from there.
    state_directory: str = ""
    # The catalog's revision when this host first claimed the node ID. Unlike `registration`, it
    # keeps the order of the hosts even if a forced recovery has missed a replacement.
    host_revision: int = 0
    # A catalog revision at which the node still answered, before its latest reported failure.
    answer_revision: int = 0
    # From the host's replacement until the backup files of its predecessor have new copies.
    lacks_backup_files: bool = False
    # The node serves its blocks, but cannot use the catalog. See management/catalog_loss.py.
    lacks_catalog: bool = False

    @property
    def is_healthy(self) -> bool:
        return self.is_alive and not self.lacks_catalog

    @property
    def node(self) -> int:
        return self.address.node

    def supersedes(self, claim: "Member") -> bool:
        """Return whether the host of this record has replaced the one that `claim` describes."""
        # If neither differs, a sponsor's reply was lost.
        if (self.host_id, self.address) == (claim.host_id, claim.address):
            return False
        return (self.host_revision, self.registration) > (claim.host_revision, claim.registration)


def select_successors(members: Sequence[Member], node: int, count: int) -> list[Member]:
    """Return up to `count` live members that follow `node` on the ring of node IDs."""
    live_members = [member for member in members if member.is_alive]
    after = [member for member in live_members if member.address.node > node]
    before = [member for member in live_members if member.address.node < node]
    return (after + before)[:count]


def get_view_path(state_directory: str) -> Path:
    """Return the file from which a node that restarts without a catalog learns the members."""
    return Path(state_directory, "members")


class MemberView(ABC):
    @abstractmethod
    def _get_members(self) -> Mapping[int, Member]:
        """Return the members in order of node ID."""

    def list_members(self) -> list[Member]:
        return list(self._get_members().values())

    def get_view_revision(self) -> int:
        return max((member.revision for member in self._get_members().values()), default=0)

    def get_member(self, node: int) -> Member | None:
        return self._get_members().get(node)

    def get_address(self, node: int) -> NodeAddress:
        if (member := self.get_member(node)) is None:
            raise NodeUnreachableError(f"node {node} is not a member of the cluster")
        return member.address

    def is_alive(self, node: int) -> bool:
        member = self.get_member(node)
        return member is not None and member.is_alive

    def is_responsive(self, node: int, suspects: Suspects) -> bool:
        """A failure of this process's own calls is known before the membership shows it."""
        member = self.get_member(node)
        return member is not None and member.is_alive and member.address not in suspects

    def iterate_addresses(self) -> Iterator[NodeAddress]:
        return (member.address for member in self._get_members().values())

    def list_unresponsive_nodes(self, suspects: Suspects) -> set[int]:
        members = self._get_members().items()
        dead_nodes = {node for node, member in members if not member.is_alive}
        if not suspects:
            return dead_nodes
        return dead_nodes | {node for node, member in members if member.address in suspects}
