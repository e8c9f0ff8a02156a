"""Principals in the catalog. The node configuration supplies those that have no record."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from shardwire.catalog import Catalog, Entry, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT
from shardwire.cluster.call_fence import fence_earlier_attempts
from shardwire.config import NodeConfig
from shardwire.errors import InvalidRequestError
from shardwire.limits import suggest_name, validate_name
from shardwire.security.messages import PRINCIPAL_CACHE_SECONDS, PrincipalRecord
from shardwire.security.principals import CLUSTER_ADMIN, Grant, Principal, PrincipalKind
from shardwire.security.replication import PRINCIPAL_PREFIX, PrincipalReplicator
from shardwire.security.tokens import ADMIN_USER

_REMEMBERED_REQUEST_COUNT = 64
# Covers timer resolution and clock rate differences between nodes.
_CACHE_EXPIRY_MARGIN = 0.02


class PrincipalRegistry:
    def __init__(
        self, config: NodeConfig, catalog: Catalog, replicator: PrincipalReplicator
    ) -> None:
        self.replicator = replicator
        self._catalog = catalog
        self.set_initial_principals(config)

    def set_initial_principals(self, config: NodeConfig) -> None:
        self._initial = {(item.kind, item.name): item for item in _list_initial_principals(config)}

    def get_last_known(self, kind: PrincipalKind, name: str) -> Principal:
        return self._resolve_principal(
            kind, name, self.replicator.replica.get_principal(kind, name)
        )

    def get_last_known_fence(self, kind: PrincipalKind, name: str) -> Transaction:
        """Return a comparison that fails unless `get_last_known` returns the current record."""
        return Transaction({_get_key(kind, name): self.replicator.replica.get_revision(kind, name)})

    async def load_principal(self, kind: PrincipalKind, name: str) -> Principal:
        return (await self.load_with_fence(kind, name))[0]

    async def load_with_fence(
        self, kind: PrincipalKind, name: str
    ) -> tuple[Principal, Transaction]:
        """Also return a comparison that fails once the principal has changed."""
        key = _get_key(kind, name)
        entry = await self._catalog.get(key)
        if entry:
            record = PrincipalRecord(entry.revision, decode_record(entry.value, Principal))
            self.replicator.replica.merge_records([record])
        fence = Transaction({key: entry.revision if entry else ABSENT})
        return self._decode_entry(kind, name, entry), fence

    async def list_principals(self) -> list[Principal]:
        entries = await self._catalog.list_prefix(PRINCIPAL_PREFIX)
        stored = (decode_record(entry.value, Principal) for entry in entries)
        principals = self._initial | {
            (item.kind, item.name): self._resolve_principal(item.kind, item.name, item)
            for item in stored
        }
        return [principals[key] for key in sorted(principals) if principals[key].exists]

    async def check_exists(self, kind: PrincipalKind, name: str, request_id: str) -> None:
        await fence_earlier_attempts(self._catalog)
        principal = await self.load_principal(kind, name)
        if not principal.exists and request_id not in principal.request_ids:
            names = [item.name for item in await self.list_principals() if item.kind == kind]
            raise InvalidRequestError(f"unknown {kind} {name!r}{suggest_name(name, names)}")

    async def update_principal(
        self,
        kind: PrincipalKind,
        name: str,
        request_id: str,
        change: Callable[[Principal], Principal],
        event: Transaction,
    ) -> None:
        """Apply `change` once for `request_id`, and wait until no node caches the old record."""
        key = _get_key(kind, name)
        while True:
            fence = await fence_earlier_attempts(self._catalog)
            entry = await self._catalog.get(key)
            principal = self._decode_entry(kind, name, entry)
            revision = entry.revision if entry else ABSENT
            if request_id in principal.request_ids:
                # The node that committed it may have crashed before it recorded the event.
                event.report_commit()
                break
            request_ids = (*principal.request_ids, request_id)[-_REMEMBERED_REQUEST_COUNT:]
            principal = replace(change(principal), request_ids=request_ids)
            puts = {key: encode_record(principal)}
            if new_revision := await self._catalog.commit(
                Transaction({key: revision}, puts) | fence | event
            ):
                revision = new_revision
                break
        # Until the push, a node without the catalog can cache the old record from a replica.
        await self.replicator.push_record(PrincipalRecord(revision, principal))
        await asyncio.sleep(PRINCIPAL_CACHE_SECONDS + _CACHE_EXPIRY_MARGIN)

    def _resolve_principal(
        self, kind: PrincipalKind, name: str, stored: Principal | None
    ) -> Principal:
        """Of a cluster that is no longer trusted under `name`, only the revocations count."""
        initial = self._initial.get((kind, name), Principal(kind, name, exists=False))
        if stored is None:
            return initial
        if kind == "user" or (initial.exists and stored.id == initial.id):
            return stored
        # A cluster that is trusted anew can have another ID, but the CA that signed them.
        return replace(initial, revoked_credential_ids=stored.revoked_credential_ids)

    def _decode_entry(self, kind: PrincipalKind, name: str, entry: Entry | None) -> Principal:
        stored = decode_record(entry.value, Principal) if entry else None
        return self._resolve_principal(kind, name, stored)


def _get_key(kind: PrincipalKind, name: str) -> str:
    validate_name(kind, name)
    return f"{PRINCIPAL_PREFIX}{kind}/{name}"


def _list_initial_principals(config: NodeConfig) -> list[Principal]:
    admin = Principal("user", ADMIN_USER, (config.credentials.admin_token_hash,), (CLUSTER_ADMIN,))
    principals = [admin]
    for peer in config.peers:
        grants = tuple(Grant("read", pattern) for pattern in peer.initial_read_grants)
        principals.append(Principal("cluster", peer.cluster, grants=grants, id=peer.id))
    return principals
