"""Pins key sets while clients upload them, in this cluster or in a source cluster."""

from msgspec.structs import replace

from shardwire.arrays.access import authorize_array
from shardwire.arrays.messages import LEASE_TTL_SECONDS
from shardwire.arrays.named_versions import save_named_pin
from shardwire.arrays.pins import KEY_UPLOAD_PREFIX, Pin, release_pin, save_pin
from shardwire.arrays.records import load_array
from shardwire.context import ControlContext
from shardwire.expressions.subsets import resolve_key_columns
from shardwire.model.metadata import Version
from shardwire.model.schema import deserialize_schema
from shardwire.model.subset import Subset
from shardwire.rpc.endpoint import Access, Caller, Empty
from shardwire.scan.key_messages import (
    RELEASE_KEYS,
    RETAIN_KEYS,
    STAGE_KEYS,
    KeyRoute,
    KeyTicket,
    RetainKeysRequest,
    StageKeysRequest,
)
from shardwire.scan.keys import MIN_KEY_COPY_COUNT, rank_key_holders
from shardwire.transfer.source_client import SourceClient, get_source_client


class KeyStagingService:
    def __init__(self, context: ControlContext) -> None:
        self._context = context

    async def stage_keys(self, request: StageKeysRequest, caller: Caller) -> KeyRoute:
        ticket = KeyTicket(caller.name, request.array, request.keys.digest)
        if source := await self._authorize_request(request, caller):
            route = await source.call_any_node(STAGE_KEYS, replace(request, source_cluster=None))
            route = replace(route, suspects=source.suspects.list_keys())
            return self._build_route(replace(ticket, next_route=route))
        pin = Pin(
            _get_pin_id(request, caller),
            request.array,
            request.version_id or "",
            LEASE_TTL_SECONDS,
            caller.name,
            subset=Subset(keys=request.keys),
        )
        version = await self._pin_version(pin)
        if request.schema is not None:
            resolve_key_columns(*map(deserialize_schema, (request.schema, version.schema)))
        return self._build_route(ticket, version.replicas)

    async def retain_keys(self, request: RetainKeysRequest, caller: Caller) -> KeyRoute:
        """Keep the keys until the pull's record names them."""
        await authorize_array(self._context, caller, "write", request.name)
        upload_key = f"{KEY_UPLOAD_PREFIX}{request.digest}/{request.name}"
        await self._context.catalog.transact({}, {upload_key: b""})
        return self._build_route(KeyTicket(caller.name, None, request.digest))

    async def release_keys(self, request: StageKeysRequest, caller: Caller) -> Empty:
        if source := await self._authorize_request(request, caller):
            return await source.call_any_node(RELEASE_KEYS, replace(request, source_cluster=None))
        await release_pin(self._context.catalog, _get_pin_id(request, caller))
        return Empty()

    async def _pin_version(self, pin: Pin) -> Version:
        catalog = self._context.catalog
        if pin.version_id:
            return (await save_named_pin(catalog, pin, pin.version_id)).version
        return (await save_pin(catalog, pin, await load_array(catalog, pin.array))).version

    def _build_route(self, ticket: KeyTicket, replicas: int = 0) -> KeyRoute:
        members = rank_key_holders(self._context.membership, ticket.digest)
        live_count = max(1, sum(member.is_alive for member in members))
        ticket = replace(ticket, copy_count=min(max(replicas, MIN_KEY_COPY_COUNT), live_count))
        return KeyRoute(self._context.signer.sign(ticket), tuple(each.address for each in members))

    async def _authorize_request(
        self, request: StageKeysRequest, caller: Caller
    ) -> SourceClient | None:
        """Return the cluster to forward the request to, unless the array is in this one."""
        context, cluster = self._context, request.source_cluster
        if cluster is None or cluster == context.config.cluster or caller.kind is not Access.USER:
            await authorize_array(context, caller, "read", request.array)
            return None
        await authorize_array(context, caller, "write", request.name)
        return get_source_client(context, cluster)


def _get_pin_id(request: StageKeysRequest, caller: Caller) -> str:
    return f"keys/{caller.kind.name}/{caller.scope}{request.upload_id}"


def register_control(context: ControlContext) -> None:
    service = KeyStagingService(context)
    context.server.register(STAGE_KEYS, service.stage_keys)
    context.server.register(RETAIN_KEYS, service.retain_keys)
    context.server.register(RELEASE_KEYS, service.release_keys)
