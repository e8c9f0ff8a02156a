"""The control process's cached view of the member records, and changes to those records.

Records change only when a node starts, fails, drains or leaves, so an idle cluster writes nothing.
Every change also writes one shared key. A refresh reads that key, then only the changed records.

Registration keeps the fence of management/continuity.py:

- A node is *listed* if its record is alive and has the registration number that the node has saved.
- A sponsor returns that number only after its commit was synced. So a node never commits under a
  registration that no other node remembers.
- A node writes its own record only if it is listed, or if no node is, as in a new cluster.
- A host that finds the record of a later host has been replaced, and stops.
"""

import asyncio
import dataclasses
from collections.abc import Iterable, Mapping
from contextlib import suppress

from msgspec.structs import replace

from shardwire.catalog import Catalog, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT
from shardwire.catalog.identity import MEMBER_PREFIX
from shardwire.catalog.state_files import StateFileWriter, try_load_state_file
from shardwire.catalog.version_index import INDEX_EPOCH_KEY
from shardwire.cluster.call_fence import fence_earlier_attempts
from shardwire.cluster.directory import publish_admission, publish_view
from shardwire.cluster.local_joins import save_join
from shardwire.cluster.members import Member, MemberView, get_view_path
from shardwire.cluster.quorum import sample_members
from shardwire.cluster.registration import RegistrationRequest, is_running_at, request_registration
from shardwire.cluster.release import OWN_RELEASE
from shardwire.cluster.unlisted_members import save_unlisted_members
from shardwire.config import NodeConfig
from shardwire.errors import (
    CatalogUnavailableError,
    ErrorReason,
    InvalidRequestError,
    OutcomeUnknownError,
)
from shardwire.rpc.async_client import AsyncClient

__all__ = ["Member", "Membership"]

CHANGE_KEY = "members-changed"
# Marks a node that may lack copies, from its registration until it has checked its store.
INCOMPLETE_PREFIX = "incomplete-stores/"
# Marks a live node that must not lead, because it cannot use the catalog or its disk.
_IMPAIRED_PREFIX = "impaired-nodes/"
_SPONSOR_COUNT = 3


class Membership(MemberView):
    def __init__(
        self, config: NodeConfig, catalog: Catalog, view_descriptor: int, rpc: AsyncClient
    ) -> None:
        self._rpc = rpc
        self._view_descriptor = view_descriptor
        self._config = config
        self._catalog = catalog
        self._view_path = get_view_path(config.state_directory)
        self._refresh_lock = asyncio.Lock()
        # The epochs of the catalog that the view reflects, and that has this process's record.
        self._view_epoch: str | None = None
        self._registration_epoch: str | None = None
        self.revision = ABSENT
        self.is_started = False
        self._changed = asyncio.Event()
        # The saved view lets a node that restarts without a catalog reach the other nodes.
        self._members = try_load_state_file(self._view_path, dict[int, Member]) or {}
        self._view_writer = StateFileWriter(self._view_path)
        self.impaired_nodes: frozenset[int] = frozenset()
        self.removed_nodes: frozenset[int] = frozenset()
        # The listed nodes that have failed to register this one.
        self._silent_sponsors: list[int] = []
        # Why this node must stop.
        self._eviction: InvalidRequestError | None = None
        self._evicted = asyncio.Event()
        if self._members:
            publish_view(view_descriptor, self._members)

    def _get_members(self) -> Mapping[int, Member]:
        return self._members

    @property
    def is_registered(self) -> bool:
        return self._registration_epoch == self._catalog.identity.epoch

    @property
    def is_listed(self) -> bool:
        return self._is_own_listing(self._members.get(self._config.node))

    def _is_own_listing(self, record: Member | None) -> bool:
        return (
            record is not None
            and record.is_alive
            and (record.host_id, record.registration)
            == (self._catalog.host_id, self._catalog.registration)
        )

    @property
    def silent_sponsors(self) -> list[int]:
        return [] if self.is_listed else self._silent_sponsors

    def get_fence(self) -> Transaction | None:
        """Return the comparison that holds while this node is listed, if it is."""
        if not self.is_listed:
            return None
        return Transaction(
            {get_member_key(self._config.node): self._members[self._config.node].revision}
        )

    def build_unlisted_error(self) -> CatalogUnavailableError:
        message = (
            f"node {self._config.node} cannot change the catalog until a live node has registered "
            "it, in order to confirm that it is current"
        )
        if self.silent_sponsors:
            message += f", but {describe_silent_nodes(self.silent_sponsors)}"
        return CatalogUnavailableError(message, reason=ErrorReason.UNCONFIRMED_CATALOG)

    def get_leader(self) -> int | None:
        """Return the lowest live node, passing over the impaired ones if there is another."""
        live_nodes = (node for node, member in self._members.items() if member.is_alive)
        if not self.impaired_nodes:
            return next(live_nodes, None)
        return min(live_nodes, key=self.impaired_nodes.__contains__, default=None)

    def is_leader(self) -> bool:
        """Two nodes can briefly both believe that they lead."""
        return self.get_leader() == self._config.node

    def set_admitted(self, is_admitted: bool) -> None:
        publish_admission(self._view_descriptor, is_admitted)

    async def start(self, may_register: bool) -> None:
        """Announce this node. If that is not possible yet, the failure detector does so later."""
        if may_register:
            with suppress(CatalogUnavailableError, OutcomeUnknownError):
                await self.register()
        if self._eviction is not None:
            raise self._eviction
        self.is_started = True

    async def register(self, *, is_rejoin: bool = False) -> None:
        """With `is_rejoin`, a node that no sponsor reaches stays dead."""
        while not await self._try_register(is_rejoin):
            pass
        self._registration_epoch, self._silent_sponsors = self._catalog.identity.epoch, []
        await self.refresh()

    async def _try_register(self, is_rejoin: bool) -> bool:
        """Return False if the records have changed meanwhile."""
        await self.refresh()
        view_revision, epoch = self.revision, self._catalog.identity.epoch
        members = self.list_members() if view_revision != ABSENT else []
        record = await self._load_own_record()
        member = self._build_own_member(record)
        has_moved = record is not None and record.is_alive and record.address != member.address
        if record is not None and has_moved and await is_running_at(self._rpc, record.address):
            raise self._evict(
                f"node {member.node} of cluster {self._config.cluster!r} is running at "
                f"{record.address.host}:{record.address.control_port}: stop that host first"
            )
        # A node without a record has made no commits. Any other may have lost its log.
        await self._catalog.commit_log.start(await self._catalog.get_revision() if record else 0)
        # The nodes of a SQLite catalog share one machine, and need a sponsor only as a witness.
        is_local = bool(self._config.catalog.sqlite_path)
        if self._is_own_listing(record) or (is_local and not is_rejoin):
            return await self._register_itself(member, Transaction())
        if not any(other.is_alive for other in members) and (
            not members or (record is not None and record.host_id == member.host_id)
        ):
            return await self._register_itself(member, Transaction({CHANGE_KEY: view_revision}))
        sponsors = self._select_sponsors(members, is_rejoin)
        request = RegistrationRequest(member, epoch, is_rejoin)
        result = await request_registration(self._rpc, sponsors, request)
        if isinstance(result, list):
            causes = [error.__cause__ for error in result]
            if is_local and all(isinstance(cause, ConnectionRefusedError) for cause in causes):
                return await self._register_itself(member, Transaction())
            self._silent_sponsors = sorted(each.node for each in sponsors or members)
            raise self.build_unlisted_error()
        self._silent_sponsors = []
        if result.registration is not None:
            await self._catalog.save_registration(result.registration)
            return True
        if await self._load_own_record() == record:
            raise self.build_unlisted_error()
        return False

    def _select_sponsors(self, members: list[Member], is_rejoin: bool) -> list[Member]:
        """A witness in this node's failure domain may be cut off together with it."""
        others = [each for each in members if each.is_alive and each.node != self._config.node]
        others = [each for each in others if each.is_healthy] or others
        remote = [each for each in others if each.failure_domain != self._config.failure_domain]
        return sample_members(remote if remote and is_rejoin else others, _SPONSOR_COUNT)

    async def _load_own_record(self) -> Member | None:
        return await self._load_record(self._config.node)

    async def _load_record(self, node: int) -> Member | None:
        if (entry := await self._catalog.get(get_member_key(node))) is None:
            return None
        return replace(decode_record(entry.value, Member), revision=entry.revision)

    def _build_own_member(self, record: Member | None) -> Member:
        """Return the successor of `record`, still with its revision and registration number."""
        if record is not None and self.detect_eviction(record):
            assert self._eviction is not None
            raise self._eviction
        config, catalog = self._config, self._catalog
        if catalog.registration is None:
            previous_revision = record.host_revision if record else 0
            catalog.host_revision = max(catalog.latest_revision, previous_revision + 1)
        if record is not None and record.host_id != catalog.host_id:
            # Without a host ID, the record is of an earlier release, and perhaps of this host.
            is_replaced = bool(record.host_id) or record.address.host != config.address.host
            record = replace(record, lacks_backup_files=record.lacks_backup_files or is_replaced)
        return replace(
            record or Member(config.address, config.failure_domain),
            address=config.address,
            failure_domain=config.failure_domain,
            is_alive=True,
            is_removed=False,
            lacks_catalog=False,
            release=OWN_RELEASE.shardwire,
            host_id=catalog.host_id,
            host_revision=catalog.host_revision,
            state_directory=config.state_directory if config.catalog.sqlite_path else "",
        )

    async def claim_own_member(self, record: Member | None) -> Member:
        """Return a record that lists this node as soon as it is written, without a sponsor."""
        member, catalog = self._build_own_member(record), self._catalog
        if catalog.registration is None or catalog.registration < member.registration:
            await catalog.save_registration(self._generate_registration(member))
        return replace(member, registration=catalog.registration or 0)

    def _generate_registration(self, member: Member) -> int:
        """Revisions also exceed the numbers in records that a forced recovery has missed."""
        return max(self._catalog.latest_revision, member.registration) + 1

    async def _register_itself(self, member: Member, fence: Transaction) -> bool:
        previous = await self._load_record(member.node)
        member = await self.claim_own_member(member)
        transaction = _build_registration(member, previous) | fence
        revision = await self._catalog.commit(
            dataclasses.replace(transaction, allows_unlisted=True)
        )
        if revision is not None and member.state_directory:
            with suppress(CatalogUnavailableError):
                await self.refresh()
            record, members = replace(member, revision=revision), self.list_members()
            await asyncio.to_thread(save_join, self._catalog.cluster_uuid, record, members)
        return revision is not None

    async def register_member(self, request: RegistrationRequest) -> int | None:
        """Act as a sponsor. Return the registration number, or None if the record has changed."""
        previous = await self._load_record(request.member.node)
        if request.epoch != self._catalog.identity.epoch:
            return None
        member = replace(request.member, registration=self._generate_registration(request.member))
        if await self._catalog.commit(_build_registration(member, previous)) is None:
            return None
        return member.registration

    def build_claim(self) -> Member | None:
        """Return what this host knows of its latest registration, if it has had one."""
        config, catalog = self._config, self._catalog
        if catalog.registration is None:
            return None
        return Member(
            config.address,
            config.failure_domain,
            host_id=catalog.host_id,
            registration=catalog.registration,
            host_revision=catalog.host_revision,
        )

    def detect_eviction(self, record: Member) -> bool:
        """Return whether `record` says that this node was removed or replaced. If so, it stops."""
        config, catalog = self._config, self._catalog
        is_new = catalog.is_first_start and self._registration_epoch is None
        if record.node != config.node or is_new:
            return False
        remedy = f"disable its service, or delete {config.state_directory} to add it again"
        if record.is_removed:
            self._evict(f"node {config.node} was removed from cluster {config.cluster!r}: {remedy}")
            return True
        if (claim := self.build_claim()) is None or not record.supersedes(claim):
            return False
        self._evict(
            f"node {config.node} of cluster {config.cluster!r} was replaced by the host at "
            f"{record.address.host}:{record.address.control_port}: {remedy}"
        )
        return True

    def _evict(self, message: str) -> InvalidRequestError:
        self._eviction = InvalidRequestError(message)
        self._evicted.set()
        return self._eviction

    async def raise_on_eviction(self) -> None:
        await self._evicted.wait()
        assert self._eviction is not None
        raise self._eviction

    async def refresh(self) -> None:
        """Bring the view, and the worker's copy of it, up to date."""
        change = await self._catalog.get(CHANGE_KEY)
        epoch = self._catalog.identity.epoch
        async with self._refresh_lock:
            known_revision = self.revision if epoch == self._view_epoch else ABSENT
            if change is None or change.revision <= known_revision:
                return
            was_registered = self._registration_epoch is not None
            entries, markers = await asyncio.gather(
                self._catalog.list_prefix(MEMBER_PREFIX, min_revision=known_revision + 1),
                self._catalog.list_prefix(_IMPAIRED_PREFIX, keys_only=True),
            )
            self.impaired_nodes = frozenset(
                int(marker.key.removeprefix(_IMPAIRED_PREFIX)) for marker in markers
            )
            members = dict(self._members) if known_revision else {}
            for entry in entries:
                member = decode_record(entry.value, Member)
                members[member.node] = replace(member, revision=entry.revision)
                if was_registered:
                    self.detect_eviction(member)
            if not known_revision:
                await save_unlisted_members(self._config.state_directory, self._members, members)
            self.removed_nodes = frozenset(node for node, m in members.items() if m.is_removed) | (
                self.removed_nodes - members.keys() if known_revision else frozenset()
            )
            members = {node: item for node, item in sorted(members.items()) if not item.is_removed}
            publish_view(self._view_descriptor, members)
            self._members, self._view_epoch, self.revision = members, epoch, change.revision
            self._changed.set()
            self._changed.clear()
        await self._view_writer.save_record(members)

    def merge_records(self, records: Iterable[Member]) -> None:
        """Update the view from a peer's. The next refresh reads these records again."""
        members = dict(self._members)
        for record in records:
            if record.node not in members or record.revision > members[record.node].revision:
                members[record.node] = record
        if members != self._members:
            self._members = dict(sorted(members.items()))
            publish_view(self._view_descriptor, self._members)

    async def wait_for_change(self) -> None:
        await self._changed.wait()

    def get_latest_revision(self) -> int:
        """Unlike `revision`, this is of the whole catalog."""
        return self._catalog.latest_revision

    async def report_failure(self, suspect: Member, answer_revision: int) -> bool:
        """Mark `suspect` as dead. Return False if its record changed, or this node is dead."""
        reporter = self._members.get(self._config.node)
        if reporter is None or not reporter.is_alive:
            return False
        answer_revision = max(answer_revision, suspect.revision)
        revision = await self._catalog.commit(
            _build_update(replace(suspect, is_alive=False, answer_revision=answer_revision))
            | Transaction({get_member_key(reporter.node): reporter.revision})
        )
        return revision is not None

    async def set_impaired(self, node: int, is_impaired: bool) -> None:
        key = f"{_IMPAIRED_PREFIX}{node}"
        change = Transaction(puts={key: b""}) if is_impaired else Transaction(deletes=[key])
        await self._catalog.commit(change | Transaction(puts={CHANGE_KEY: b""}))
        await self.refresh()

    async def set_catalog_loss(self, node: int, lacks_catalog: bool) -> None:
        """This has no effect if the record has changed since the last refresh."""
        member = replace(self._members[node], lacks_catalog=lacks_catalog)
        await self._catalog.commit(_build_update(member))
        await self.refresh()

    async def record_restored_backup_files(self, member: Member) -> None:
        """This has no effect if the record has changed since `member` was read."""
        await self._catalog.commit(_build_update(replace(member, lacks_backup_files=False)))
        await self.refresh()

    async def set_draining(self, node: int, is_draining: bool, event: Transaction) -> None:
        await self._update_member(node, event, is_draining=is_draining)

    async def remove_member(self, node: int, event: Transaction) -> None:
        await self._update_member(node, event, is_removed=True, is_alive=False, is_draining=False)
        await self._catalog.commit(Transaction(deletes=[f"{INCOMPLETE_PREFIX}{node}"]))

    async def _update_member(self, node: int, event: Transaction, **changes: bool) -> None:
        revision = None
        await self.refresh()
        while revision is None:
            if node not in self._members:
                raise InvalidRequestError(
                    f"node {node} is not a member of cluster {self._config.cluster!r}"
                )
            member = replace(self._members[node], **changes)
            fence = await fence_earlier_attempts(self._catalog)
            revision = await self._catalog.commit(_build_update(member) | fence | event)
            try:
                await self.refresh()
            except CatalogUnavailableError:
                if revision is None:
                    raise


def describe_silent_nodes(nodes: list[int]) -> str:
    return (
        f"nodes {nodes} do not answer, or have lost their state. Start them, or continue without "
        "them with `shardwire recover --force`"
    )


def get_member_key(node: int) -> str:
    return f"{MEMBER_PREFIX}{node}"


def _build_update(member: Member) -> Transaction:
    key = get_member_key(member.node)
    return Transaction({key: member.revision}, {key: encode_record(member), CHANGE_KEY: b""})


def _build_registration(member: Member, previous: Member | None) -> Transaction:
    transaction = _build_update(member) | Transaction(
        puts={f"{INCOMPLETE_PREFIX}{member.node}": b""}
    )
    if previous and (
        previous.release != member.release or previous.failure_domain != member.failure_domain
    ):
        # An earlier release may have written records without entries, and copies that were in
        # distinct failure domains may now share one.
        transaction |= Transaction(deletes=[INDEX_EPOCH_KEY])
    return transaction
