"""A revisioned key-value store with compare-and-swap transactions."""

from shardwire.catalog.backend import Entry, Transaction
from shardwire.catalog.catalog import Catalog
from shardwire.catalog.serialization import decode_record, encode_record

__all__ = ["Catalog", "Entry", "Transaction", "decode_record", "encode_record"]
