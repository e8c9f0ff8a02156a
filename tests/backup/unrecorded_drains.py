"""Preloaded into nodes: a drain never copies backup files, and has no record, as up to 0.4.0."""

from shardwire.catalog import Transaction
from shardwire.management import decommission


async def delete_record(context, node):
    await context.catalog.commit(Transaction(deletes=[decommission._get_pending_key(node)]))
    return False


decommission._poll_backup_copy = delete_record
