"""The destination's control calls to a source cluster: pin and release."""

import random

from shardwire.context import ControlContext
from shardwire.errors import (
    CatalogUnavailableError,
    NodeUnreachableError,
    OutcomeUnknownError,
)
from shardwire.rpc.endpoint import Endpoint, Request, Response
from shardwire.transfer.messages import (
    PIN_SNAPSHOT,
    UNPIN_SNAPSHOT,
    PinRequest,
    SliceSpec,
    Snapshot,
    UnpinRequest,
)


class SourceClient:
    """Uses one source node for control calls until it fails. Callers retry."""

    def __init__(self, context: ControlContext, cluster: str) -> None:
        self._context = context
        self._addresses = context.config.get_peer_addresses(cluster)
        self._seeds = self._addresses
        self._address = random.choice(self._addresses)
        self._failure_count = 0

    async def pin_snapshot(
        self,
        pin_key: str,
        transfer_id: str,
        spec: SliceSpec,
        version_id: str | None,
        known: Snapshot | None,
        ttl: float | None,
    ) -> Snapshot:
        """Take or renew a pin. The result is `known` itself if nothing has changed."""
        request = PinRequest(
            pin_key=pin_key,
            transfer_id=transfer_id,
            array=spec.source_array,
            version_id=version_id,
            columns=spec.columns,
            where=spec.where,
            ttl=ttl,
            known_checksum=known.checksum if known else None,
        )
        snapshot = await self._call_control(PIN_SNAPSHOT, request)
        if known is not None and snapshot.checksum == known.checksum:
            return known
        live = [address for address in snapshot.addresses if address.node not in snapshot.suspects]
        self._addresses = live + self._seeds
        return snapshot

    async def release_pin(self, pin_key: str) -> None:
        await self._call_control(UNPIN_SNAPSHOT, UnpinRequest(pin_key))

    async def _call_control(
        self, endpoint: Endpoint[Request, Response], request: Request
    ) -> Response:
        address, timeout = self._address, min(1.0 + self._failure_count / 2, 3.0)
        try:
            response = await self._context.rpc.call_control(
                address, endpoint, request, timeout=timeout
            )
        except (NodeUnreachableError, CatalogUnavailableError, OutcomeUnknownError):
            self._failure_count += 1
            failed = (address.host, address.control_port)
            others = [a for a in self._addresses if (a.host, a.control_port) != failed]
            self._address = random.choice(others or self._addresses)
            raise
        self._failure_count = 0
        return response
