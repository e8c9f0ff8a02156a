"""The outcome of a writer's intent: open, committed (it has a receipt) or aborted (neither).

One transaction deletes the intent and writes its receipt, so a repeated request learns the first
one's result, and a request that arrives after an abort has no effect.

The commit of a *chained* intent also opens the client's next one, which is valid for any array. A
change then takes one call and one transaction. Only nodes generate IDs, and each ID is opened by
one transaction, so no repeated request can open an intent again.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field

from msgspec.structs import replace

from shardwire.arrays.messages import LEASE_TTL_SECONDS, MutationRequest, Receipt
from shardwire.arrays.records import (
    ANNOUNCE_GARBAGE,
    ANY_ARRAY,
    Intent,
    build_close_intent,
    build_open_intent,
    get_intent_key,
)
from shardwire.catalog import Catalog, Transaction, decode_record, encode_record
from shardwire.catalog.catalog import MAX_OPERATION_COUNT
from shardwire.cluster.call_fence import RECEIPT_PREFIX
from shardwire.errors import (
    CatalogUnavailableError,
    DataUnavailableError,
    ErrorReason,
    OutcomeUnknownError,
)
from shardwire.model.metadata import generate_id
from shardwire.rpc.protocol import ErrorMessage

_MAX_CAUSE_LENGTH = 1024
_CHAINED_SUFFIX = "0" * 8


@dataclass
class IntentStates:
    open_revisions: dict[str, int] = field(default_factory=dict)
    receipts: dict[str, Receipt] = field(default_factory=dict)
    # From `load_commit_state`: holds while the request's user may make the change.
    grant_fence: Transaction = field(default_factory=Transaction)

    def get_outcome(self, intent: MutationRequest) -> Receipt | None:
        """Return the receipt, or None if the intent is open. Raise if it was aborted."""
        receipt = self.receipts.get(intent.intent_id)
        if receipt is None and intent.intent_id not in self.open_revisions:
            raise build_aborted_error(intent.array)
        return receipt


def _get_receipt_key(array: str, intent_id: str) -> str:
    return f"{RECEIPT_PREFIX}{array}/{intent_id}"


def _get_cause_key(intent: MutationRequest) -> str:
    """The key expires with the receipts."""
    return f"{_get_receipt_key(intent.array, intent.intent_id)}/{intent.call_id}"


def is_chained(intent_id: str) -> bool:
    return intent_id.endswith(_CHAINED_SUFFIX)


def _generate_chained_id() -> str:
    return generate_id()[len(_CHAINED_SUFFIX) :] + _CHAINED_SUFFIX


def add_next_intent(intent_id: str, receipt: Receipt) -> Receipt:
    """Return the receipt with which `intent_id` commits."""
    if not is_chained(intent_id):
        return receipt
    return replace(receipt, next_intent_id=_generate_chained_id())


async def create_intent(catalog: Catalog, array: str, is_chained: bool = False) -> MutationRequest:
    """Every attempt gets a new ID, so a delayed duplicate cannot reopen a closed intent."""
    intent_id = _generate_chained_id() if is_chained else generate_id()
    try:
        await catalog.commit(build_open_intent(intent_id, array, LEASE_TTL_SECONDS))
    except OutcomeUnknownError as error:
        # No client learns the ID, so the intent can only expire.
        raise CatalogUnavailableError(f"the catalog is unavailable: {error}") from error
    return MutationRequest(array, intent_id)


async def load_intents(catalog: Catalog, array: str, intent_ids: Sequence[str]) -> IntentStates:
    keys = [*map(get_intent_key, intent_ids), *(_get_receipt_key(array, i) for i in intent_ids)]
    entries = await catalog.get_many(keys)
    states = IntentStates()
    for index, intent_id in enumerate(intent_ids):
        entry, receipt = entries[index], entries[len(intent_ids) + index]
        if receipt is not None:
            states.receipts[intent_id] = decode_record(receipt.value, Receipt)
        elif entry is not None:
            intent = decode_record(entry.value, Intent)
            # An intent without a ttl belongs to a transfer, which users cannot close this way.
            if intent.array in (array, ANY_ARRAY) and intent.ttl is not None:
                states.open_revisions[intent_id] = entry.revision
    return states


def build_commit_intent(array: str, intent_id: str, revision: int, receipt: Receipt) -> Transaction:
    record = Transaction(puts={_get_receipt_key(array, intent_id): encode_record(receipt)})
    if receipt.next_intent_id is not None:
        record |= build_open_intent(receipt.next_intent_id, ANY_ARRAY, LEASE_TTL_SECONDS)
    return build_close_intent(intent_id, revision) | record


async def abort_intent(
    catalog: Catalog, intent: MutationRequest, cause: ErrorMessage | None = None
) -> Receipt | None:
    """Abort the intent and store `cause` if it is open. Return its receipt if it has committed."""
    changes = ANNOUNCE_GARBAGE
    if cause is not None:
        record = encode_record(
            ErrorMessage(cause.error, cause.message[:_MAX_CAUSE_LENGTH], cause.reason)
        )
        changes = changes | Transaction(puts={_get_cause_key(intent): record})
    while True:
        states = await load_intents(catalog, intent.array, [intent.intent_id])
        revision = states.open_revisions.get(intent.intent_id)
        if revision is None or await catalog.commit(
            build_close_intent(intent.intent_id, revision) | changes
        ):
            return states.receipts.get(intent.intent_id)


async def load_abort_cause(catalog: Catalog, intent: MutationRequest) -> ErrorMessage | None:
    entry = await catalog.get(_get_cause_key(intent))
    return None if entry is None else decode_record(entry.value, ErrorMessage)


def build_aborted_error(array: str) -> DataUnavailableError:
    return DataUnavailableError(
        f"the change to array {array!r} was aborted, or expired because it was not renewed",
        reason=ErrorReason.ABORTED_INTENT,
    )


class ReceiptExpiry:
    """Each pass deletes the receipts that the previous pass saw."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._keys: list[str] = []

    async def expire_receipts(self) -> None:
        while self._keys:
            await self._catalog.commit(Transaction(deletes=self._keys[-MAX_OPERATION_COUNT:]))
            del self._keys[-MAX_OPERATION_COUNT:]
        entries = self._catalog.scan_prefix(RECEIPT_PREFIX, keys_only=True)
        self._keys = [entry.key async for entry in entries]
