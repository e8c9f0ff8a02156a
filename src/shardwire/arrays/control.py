"""Registers the control endpoints of arrays."""

from shardwire.arrays import messages
from shardwire.arrays.intents import ReceiptExpiry
from shardwire.arrays.mutations import register_mutation
from shardwire.arrays.read_service import ReadService
from shardwire.arrays.write_service import MatchColumns, WriteService
from shardwire.cluster.call_fence import CallExpiry
from shardwire.cluster.periodic import run_periodically
from shardwire.context import ControlContext


def register_control(context: ControlContext, match_columns: MatchColumns) -> None:
    reads, writes, server = (
        ReadService(context),
        WriteService(context, match_columns),
        context.server,
    )
    server.register(messages.LIST_ARRAYS, reads.list_arrays, may_speculate=True)
    server.register(messages.OPEN_READ, reads.open_read, may_speculate=True)
    server.register(messages.PIN_READ, reads.pin_read)
    server.register(messages.CLOSE_READ, reads.close_read)
    server.register(messages.OPEN_INTENT, writes.open_intent, may_speculate=True)
    server.register(messages.OPEN_WRITE, writes.open_write)
    server.register(messages.RENEW_INTENT, writes.renew_intent)
    server.register(messages.RENEW_LEASE, writes.renew_lease)
    server.isolation_exemptions.add(messages.RENEW_LEASE.name)
    server.register(messages.ABORT_INTENT, writes.abort_intent)
    server.register(messages.SUMMARIZE_PINS, writes.summarize_pins)
    register_mutation(context, messages.COMMIT_WRITE, writes.commit_write)
    register_mutation(context, messages.APPEND_ROWS, writes.append_rows, lambda request: "")
    register_mutation(context, messages.DROP_ARRAY, writes.drop_array)

    expiry = ReceiptExpiry(context.catalog)
    call_expiry = CallExpiry(context.catalog)

    async def expire_receipts() -> None:
        if context.membership.is_leader():
            await expiry.expire_receipts()
            await call_expiry.expire_records()

    # The factor keeps the jittered interval above the ttl.
    context.start_task(run_periodically(expire_receipts, 1.3 * messages.RECEIPT_TTL_SECONDS))
