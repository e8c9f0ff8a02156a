"""Control-port handlers for users, tokens, grants and the audit log."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from shardwire.cluster.calls import get_control_monitor
from shardwire.cluster.fan_out import collect_answers
from shardwire.cluster.periodic import run_periodically
from shardwire.context import ControlContext
from shardwire.errors import DataUnavailableError, InvalidRequestError
from shardwire.model.metadata import NodeAddress, generate_id
from shardwire.rpc.endpoint import Access, Caller, Empty
from shardwire.rpc.protocol import TokenMessage
from shardwire.security import messages
from shardwire.security.messages import AuditEvent, AuditReport, AuditRequest
from shardwire.security.principals import ALL_ARRAYS, Grant, Principal, build_denial
from shardwire.security.tokens import get_token_id

_AUDIT_READ_TIMEOUT_SECONDS = 10.0
_AUDIT_READ_CONCURRENCY = 32
_POLL_RETRY_SECONDS = 1.0

_UserRequest = messages.TokenRequest | messages.RevokeTokenRequest | messages.DropUserRequest


class PrincipalService:
    def __init__(self, context: ControlContext) -> None:
        self._context = context
        self._authorizer = context.authorizer
        self._registry = context.authorizer.registry
        self._audit = context.audit

    async def create_user(self, request: messages.TokenRequest, caller: Caller) -> Empty:
        await self._authorizer.require(caller, "admin", ALL_ARRAYS)
        # Pins and tickets identify their holder, a user or a cluster, by name alone.
        config = self._context.config
        if request.user in (config.cluster, *(peer.cluster for peer in config.peers)):
            raise InvalidRequestError(f"user name {request.user!r} is the name of a cluster")
        token_id = get_token_id(request.token_hash)
        await self._registry.update_principal(
            "user",
            request.user,
            request.request_id,
            lambda user: user.create(generate_id(), request.token_hash),
            self._audit.build_event(
                caller, "create_user", None, user=request.user, token_id=token_id
            ),
        )
        return Empty()

    async def drop_user(self, request: messages.DropUserRequest, caller: Caller) -> Empty:
        await self._update_user(request, caller, Principal.drop, "drop_user")
        return Empty()

    async def create_token(self, request: messages.TokenRequest, caller: Caller) -> Empty:
        await self._update_user(
            request,
            caller,
            lambda user: user.add_token(request.token_hash),
            "create_token",
            token_id=get_token_id(request.token_hash),
        )
        return Empty()

    async def revoke_token(self, request: messages.RevokeTokenRequest, caller: Caller) -> Empty:
        token_id = request.token_id
        await self._update_user(
            request,
            caller,
            lambda user: user.remove_token(token_id),
            "revoke_token",
            token_id=token_id,
        )
        return Empty()

    async def revoke_credential(
        self, request: messages.RevokeCredentialRequest, caller: Caller
    ) -> Empty:
        cluster, credential_id = request.cluster, request.credential_id
        if not caller.job or (caller.name, caller.job.credential_id) != (cluster, credential_id):
            await self._authorizer.require(caller, "admin", ALL_ARRAYS)
        await self._registry.check_exists("cluster", cluster, request.request_id)
        await self._registry.update_principal(
            "cluster",
            cluster,
            request.request_id,
            lambda principal: principal.revoke_credential(credential_id, time.time()),
            self._audit.build_event(
                caller, "revoke_credential", None, cluster=cluster, credential_id=credential_id
            ),
        )
        return Empty()

    async def change_grants(
        self,
        action: str,
        change: Callable[[Principal, Grant], Principal],
        request: messages.GrantRequest,
        caller: Caller,
    ) -> Empty:
        kind, name, grant = request.kind, request.name, request.grant
        await self._authorizer.require(caller, "admin", grant.pattern)
        await self._registry.check_exists(kind, name, request.request_id)
        event = self._audit.build_event(
            caller, action, grant.pattern, permission=grant.permission, grantee=f"{kind} {name}"
        )
        await self._registry.update_principal(
            kind, name, request.request_id, lambda principal: change(principal, grant), event
        )
        return Empty()

    async def list_principals(self, request: Empty, caller: Caller) -> messages.PrincipalList:
        """List every principal for a cluster admin, and only the caller for other users."""
        is_admin = await self._authorizer.is_allowed(caller, "admin", ALL_ARRAYS)
        return messages.PrincipalList(
            [
                messages.PrincipalInfo(
                    item.kind, item.name, tuple(map(get_token_id, item.token_hashes)), item.grants
                )
                for item in await self._registry.list_principals()
                if is_admin or (item.kind, item.name) == ("user", caller.name)
            ]
        )

    async def fetch_principals(self, request: Empty, caller: Caller) -> messages.PrincipalRecords:
        return messages.PrincipalRecords(self._registry.replicator.replica.list_records())

    async def verify_token(self, request: TokenMessage, caller: Caller) -> Principal:
        # The worker caches the result, and two caches in series would double the staleness.
        user = await self._authorizer.load_token_user(
            request.token, needs_catalog=False, use_cache=False
        )
        return Principal("user", user.name, grants=user.grants, id=user.id)

    async def verify_read_grant(self, request: messages.ReadGrantRequest, caller: Caller) -> Empty:
        cluster, array = request.cluster, request.array
        if not request.use_replica:
            await self._authorizer.require(
                Caller(Access.PEER, cluster, job=request.job), "read", array
            )
            return Empty()
        principal = self._registry.get_last_known("cluster", cluster)
        principal.check_job(request.job)
        if not principal.allows("read", array):
            raise build_denial("cluster", cluster, "read", array)
        self._context.start_task(self._refresh_replica(cluster))
        return Empty()

    async def _refresh_replica(self, cluster: str) -> None:
        """Let the next check see a revocation whose push this node missed."""
        with suppress(DataUnavailableError):
            await self._registry.load_principal("cluster", cluster)

    async def _update_user(
        self,
        request: _UserRequest,
        caller: Caller,
        change: Callable[[Principal], Principal],
        action: str,
        **details: object,
    ) -> None:
        await self._authorizer.require(caller, "admin", ALL_ARRAYS)
        await self._registry.check_exists("user", request.user, request.request_id)
        event = self._audit.build_event(caller, action, None, user=request.user, **details)
        await self._registry.update_principal(
            "user", request.user, request.request_id, change, event
        )


async def read_node_audit_log(
    context: ControlContext, request: messages.AuditPageRequest, caller: Caller
) -> messages.AuditPage:
    return await asyncio.to_thread(context.audit.read_page, request)


async def _fetch_audit_events(
    context: ControlContext, address: NodeAddress, request: AuditRequest
) -> list[AuditEvent]:
    """Read pages from the end of the log, so that no call's duration depends on its size."""
    events: list[AuditEvent] = []
    stop_offset = None
    while stop_offset != 0 and (limit := request.limit - len(events)):
        page = await context.rpc.call_control(
            address,
            messages.READ_NODE_AUDIT_LOG,
            messages.AuditPageRequest(request.array, request.name, limit, stop_offset),
            timeout=_AUDIT_READ_TIMEOUT_SECONDS,
        )
        events, stop_offset = page.events + events, page.start_offset
    return events


async def read_audit_log(
    context: ControlContext, request: AuditRequest, caller: Caller
) -> AuditReport:
    await context.authorizer.require(caller, "admin", request.array or ALL_ARRAYS)
    events: list[AuditEvent] = []
    monitor, answered_nodes = get_control_monitor(context), set[int]()

    async def merge_events(address: NodeAddress) -> None:
        with suppress(DataUnavailableError):
            fetch = _fetch_audit_events(context, address, request)
            node_events = await monitor.watch_call(address, fetch)
            events[:] = sorted(events + node_events, key=lambda event: event.time)[-request.limit :]
            answered_nodes.add(address.node)

    # A node that is reported as failed, for example for its worker, may still serve its log.
    members = sorted(context.membership.list_members(), key=lambda m: monitor.is_suspect(m.node))
    for start in range(0, len(members), _AUDIT_READ_CONCURRENCY):
        batch = members[start : start + _AUDIT_READ_CONCURRENCY]
        await collect_answers(monitor, {each.node: merge_events(each.address) for each in batch})
    return AuditReport(events, tuple(sorted({m.node for m in members} - answered_nodes)))


def register_control(context: ControlContext) -> None:
    service, register = PrincipalService(context), context.server.register
    register(messages.CREATE_USER, service.create_user)
    register(messages.DROP_USER, service.drop_user)
    register(messages.CREATE_TOKEN, service.create_token)
    register(messages.REVOKE_TOKEN, service.revoke_token)
    register(messages.REVOKE_CREDENTIAL, service.revoke_credential)
    register(messages.GRANT_ACCESS, partial(service.change_grants, "grant", Principal.add_grant))
    register(
        messages.REVOKE_ACCESS, partial(service.change_grants, "revoke", Principal.remove_grant)
    )
    register(messages.LIST_PRINCIPALS, service.list_principals)
    register(messages.VERIFY_TOKEN, service.verify_token)
    register(messages.VERIFY_READ_GRANT, service.verify_read_grant)
    register(messages.READ_AUDIT_LOG, partial(read_audit_log, context))
    register(messages.READ_NODE_AUDIT_LOG, partial(read_node_audit_log, context))

    replicator = context.authorizer.registry.replicator
    register(messages.FETCH_PRINCIPALS, service.fetch_principals)
    register(
        messages.STORE_PRINCIPALS, lambda request, _: replicator.store_records(request.records)
    )
    context.start_task(run_periodically(replicator.poll_catalog, _POLL_RETRY_SECONDS))
