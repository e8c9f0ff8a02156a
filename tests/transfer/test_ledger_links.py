"""A restarted receiver of a refresh finds links among its transfer's objects."""

from types import SimpleNamespace

import msgspec

from shardwire.transfer.receiver.ledger import Ledger, LedgerEntry
from shardwire.transfer.receiver.messages import Stripe


def test_ledger_loads_beside_objects_with_other_metadata():
    entry, link = LedgerEntry("", 0, 10, "extent", 80, 80, 80), [[(0, 10, 0)], []]
    metadata = [b"", msgspec.msgpack.encode(link), msgspec.msgpack.encode(entry)]
    objects = [SimpleNamespace(metadata=each) for each in metadata]
    ledger = Ledger(SimpleNamespace(list_objects=lambda _: objects), "intent", 0)

    ledger.load_stripes([Stripe(0, 20, 160, (0,))])

    assert ledger.statuses[0].row_count == 10
