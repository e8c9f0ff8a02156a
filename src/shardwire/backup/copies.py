"""Counts the intact copies of a backup's files, and adds the missing ones.

Creation, listing, verification, drain and deletion share one rule: a file has one copy for each
failure domain in which a member reads it intact. So a shared directory needs only one file.
"""

from collections.abc import Collection, Iterable, Sequence
from functools import partial

from msgspec.structs import replace

from shardwire.backup import messages
from shardwire.backup.messages import (
    Check,
    CheckGroupRequest,
    CheckObjectsRequest,
    FileFault,
    GroupReport,
)
from shardwire.backup.object_jobs import ObjectJobs
from shardwire.backup.shards import load_saved_holders
from shardwire.cluster.members import Member
from shardwire.context import WorkerContext
from shardwire.errors import ConflictError, CorruptDataError
from shardwire.maintenance.jobs import Lease

_MAX_NAMED_CAUSE_COUNT = 3


def count_copies(members: Iterable[Member], nodes: Collection[int]) -> int:
    """Return the copy count of a file that `nodes` read intact."""
    return len({member.failure_domain for member in members if member.node in nodes})


def count_required_copies(members: Sequence[Member], replicas: int) -> int:
    remaining_nodes = {member.node for member in members if not member.is_draining}
    return max(1, min(replicas, count_copies(members, remaining_nodes)))


def check_group(context: WorkerContext, request: CheckGroupRequest, lease: Lease) -> GroupReport:
    holders = {request.keys.id: request.keys.holders} if request.keys else {}
    if (shard := request.shard) is not None:
        try:
            silent_nodes = set(shard.manifest_holders) - {each.node for each in request.members}
            holders = load_saved_holders(context, request.array, shard, silent_nodes)
        except CorruptDataError as error:
            holders = {shard.manifest_id or "": shard.manifest_holders}
            request = replace(request, draining_node=None)
            report = _GroupCheck(context, request, lease, holders).run()
            if request.check is Check.CONTENT and not report.missing_file:
                # The fault was temporary, so the shard's other files must still be checked.
                raise ConflictError(str(error)) from None
            return GroupReport(str(error), report.missing_copy, node_errors=report.node_errors)
    return _GroupCheck(context, request, lease, holders).run()


class _GroupCheck:
    def __init__(
        self,
        context: WorkerContext,
        request: CheckGroupRequest,
        lease: Lease,
        holders: dict[str, tuple[int, ...]],
    ) -> None:
        self._request = request
        self._node = context.config.node
        self._holders = holders
        self._members = {member.node: member for member in request.members}
        self._remaining_nodes = [m.node for m in request.members if not m.is_draining]
        arguments = request.array, request.backup_id, request.nonce

        def build_copy_request(object_ids: tuple[str, ...]) -> CheckObjectsRequest:
            sources = tuple(tuple(self._found.confirmed_nodes[key]) for key in object_ids)
            return CheckObjectsRequest(*arguments, request.check, object_ids, sources)

        create_jobs = partial(ObjectJobs[CheckObjectsRequest], context, messages.CHECK_OBJECTS)
        self._probes = create_jobs(partial(CheckObjectsRequest, *arguments, Check.HEADER), lease)
        self._found = create_jobs(partial(CheckObjectsRequest, *arguments, request.check), lease)
        self._added = create_jobs(build_copy_request, lease)

    def run(self) -> GroupReport:
        if self._request.draining_node is not None:
            self._select_files(self._request.draining_node)
        if self._holders:
            self._find_copies()
        if self._request.adds_copies:
            self._add_copies()
        return self._build_report()

    def _select_files(self, node: int) -> None:
        """Limit the check to the files that `node` has or should have."""
        self._probes.run_round((node, key) for key in self._holders)
        for error in self._probes.node_errors.values():
            raise error
        self._holders = {
            key: holders
            for key, holders in self._holders.items()
            if node in holders or self._probes.faults.get((key, node)) is not FileFault.MISSING
        }

    def _count_copies(self, nodes: Collection[int], *, includes_draining: bool = False) -> int:
        members = (self._members[node] for node in nodes)
        return count_copies((m for m in members if includes_draining or not m.is_draining), nodes)

    def _lacks_copies(self, nodes: Collection[int]) -> bool:
        return self._count_copies(nodes) < self._request.copy_count

    def _find_copies(self) -> None:
        found, holders = self._found, self._holders
        found.exclude_nodes({n for nodes in holders.values() for n in nodes} - self._members.keys())
        if self._request.prefers_local_copy:
            found.run_round((self._node, key) for key in holders)
            holders = {
                key: nodes for key, nodes in holders.items() if not found.confirmed_nodes[key]
            }
        if holders:
            found.run_on_holders(holders)
        # Copies may have been added on other nodes, or the directories may have moved.
        pending = sorted(holders)
        for node in self._members:
            pending = [key for key in pending if self._lacks_copies(found.confirmed_nodes[key])]
            found.run_round((node, key) for key in pending if node not in holders[key])

    def _add_copies(self) -> None:
        """An existing file is not written again, but counts only once a list protects it."""
        while assignments := [
            (node, key)
            for index, key in enumerate(self._holders)
            if (node := self._choose_target(key, index)) is not None
        ]:
            self._added.run_round(assignments)

    def _list_protected_nodes(self, object_id: str) -> list[int]:
        return self._found.listing_nodes[object_id] + self._added.confirmed_nodes[object_id]

    def _choose_target(self, object_id: str, index: int) -> int | None:
        sources = self._found.confirmed_nodes[object_id]
        protected, nodes = self._list_protected_nodes(object_id), self._remaining_nodes
        if not sources or not nodes or not self._lacks_copies(protected):
            return None
        failed = {*self._added.failures[object_id], *self._added.node_errors}
        failed.update(self._found.node_errors)
        offset, copy_count = index % len(nodes), self._count_copies(protected)
        for node in (*sources, *self._holders[object_id], *nodes[offset:], *nodes[:offset]):
            if node not in failed and self._count_copies([*protected, node]) > copy_count:
                return node
        return None

    def _build_report(self) -> GroupReport:
        request, found = self._request, self._found
        missing_file = missing_copy = damaged_file = None
        has_unlisted_files = False
        for key, holders in self._holders.items():
            nodes = found.confirmed_nodes[key]
            has_unlisted_files |= self._lacks_copies(found.listing_nodes[key])
            if request.adds_copies:
                copy_count = self._count_copies(self._list_protected_nodes(key))
            else:
                copy_count = self._count_copies(nodes, includes_draining=True)
            faults = {node: found.faults[key, node] for node in found.failures[key]}
            if not nodes:
                missing_file = missing_file or self._describe_failures(key, "is incomplete")
            may_exist = nodes or FileFault.UNREADABLE in faults.values()
            if may_exist and copy_count < request.copy_count:
                problem = f"has {copy_count} of {request.copy_count} copies of a file"
                missing_copy = missing_copy or self._describe_failures(key, problem)
            for node in holders:
                if faults.get(node, FileFault.MISSING) is not FileFault.MISSING:
                    damaged_file = f"node {node}: {found.failures[key][node]}"
        errors = found.node_errors | self._added.node_errors
        return GroupReport(
            missing_file,
            missing_copy,
            damaged_file,
            {node: str(error) for node, error in errors.items() if node in self._members},
            has_unlisted_files,
            self._added.written_bytes,
        )

    def _describe_failures(self, object_id: str, problem: str) -> str:
        copy_failures = self._added.failures[object_id]
        failures = self._found.failures[object_id] | copy_failures
        order = dict.fromkeys([*copy_failures, *self._holders[object_id], *failures])
        causes = [f"node {node}: {failures[node]}" for node in order if node in failures]
        details = "; ".join(causes[:_MAX_NAMED_CAUSE_COUNT]) or "too few failure domains are usable"
        return f"a backup of array {self._request.array!r} {problem}: {details}"
