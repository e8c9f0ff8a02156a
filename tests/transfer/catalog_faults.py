"""Preloaded into nodes: catalog faults that a transfer ID triggers, each once per platform.

The cancellation of "ambiguous_cancel" applies, but raises OutcomeUnknownError. The first node that
tries to commit "catalog_cut" loses its catalog until it restarts.
"""

from shardwire.catalog import Catalog, decode_record
from shardwire.errors import CatalogUnavailableError, OutcomeUnknownError
from shardwire.transfer.records import RECORD_PREFIX, TransferRecord
from tests.transfer.fault_points import get_marker_path

commit, read = Catalog.commit, Catalog.read
cut_catalogs = set()


def trigger_fault(catalog, transaction, transfer_id, state):
    value = transaction.puts.get(RECORD_PREFIX + transfer_id)
    if value is None or decode_record(value, TransferRecord).status.state != state:
        return False
    marker = get_marker_path(catalog, transfer_id)
    is_first = not marker.exists()
    marker.touch()
    return is_first


def require_connection(catalog):
    if catalog in cut_catalogs:
        raise CatalogUnavailableError("the test cut this node from the catalog")


async def commit_with_fault(catalog, transaction):
    if trigger_fault(catalog, transaction, "catalog_cut", "committed"):
        cut_catalogs.add(catalog)
    require_connection(catalog)
    revision = await commit(catalog, transaction)
    if revision and trigger_fault(catalog, transaction, "ambiguous_cancel", "cancelled"):
        raise OutcomeUnknownError("the test dropped the catalog's response")
    return revision


async def read_with_fault(catalog, *arguments, **options):
    require_connection(catalog)
    return await read(catalog, *arguments, **options)


Catalog.commit, Catalog.read = commit_with_fault, read_with_fault
