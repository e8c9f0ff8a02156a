"""Keeps an attempt that its client has abandoned from taking effect after a later one.

A client numbers the attempts of a change. Each retry records its number before it reads anything,
and each attempt compares that record when it commits. So once the client has an answer, every
earlier attempt has either committed already or never will.
"""

from shardwire.catalog import Catalog, Transaction, decode_record, encode_record
from shardwire.catalog.backend import ABSENT
from shardwire.errors import OutcomeUnknownError
from shardwire.rpc.control_server import current_call

RECEIPT_PREFIX = "receipts/"


async def fence_earlier_attempts(catalog: Catalog) -> Transaction:
    """Return the comparison for this attempt's commit. Call it again after a failed comparison.

    Call it after authorization, and before any check of the state that may refuse the request.
    """
    call = current_call.get(None)
    if call is None or call.id is None:
        return Transaction()
    # It expires with the receipts. No array has an empty name.
    key = f"{RECEIPT_PREFIX}/{call.id}"
    if call.attempt == 0 and not call.has_fence:
        call.has_fence = True
        return Transaction({key: ABSENT})
    while True:
        entry = await catalog.get(key)
        latest_attempt = decode_record(entry.value, int) if entry else 0
        expected = {key: entry.revision if entry else ABSENT}
        if latest_attempt > call.attempt:
            raise OutcomeUnknownError(f"attempt {latest_attempt} of this call has replaced it")
        if latest_attempt == call.attempt:
            return Transaction(expected)
        if revision := await catalog.transact(expected, {key: encode_record(call.attempt)}):
            return Transaction({key: revision})
