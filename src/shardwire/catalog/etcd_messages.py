"""Transactions as etcd's JSON gateway spells them: bytes in base64, and no zero-valued fields."""

from collections.abc import Sequence

from msgspec import Struct, json

from shardwire.catalog.backend import Entry, KeyRange, ReadResult, Transaction, build_count_entry

TRANSACTION_PATH = "kv/txn"
# etcd's default --max-txn-ops. It bounds the sum of the list lengths along each nested path.
_MAX_OPERATION_COUNT = 128
_NESTED_OPERATION_COUNT = 32


class Header(Struct):
    revision: int = 0
    member_id: int = 0
    raft_term: int = 0


class _KeyValue(Struct, gc=False):
    key: bytes
    mod_revision: int
    value: bytes = b""


class _RangeResponse(Struct):
    kvs: tuple[_KeyValue, ...] = ()
    count: int = 0


class _OperationResponse(Struct):
    response_range: _RangeResponse | None = None


class TransactionResponse(Struct):
    header: Header
    succeeded: bool = False
    responses: tuple[_OperationResponse, ...] = ()

    def build_snapshot(self, requested: Sequence[KeyRange] = ()) -> ReadResult:
        """The result has a list of entries for each read in the branch that ran."""
        results = [
            each.response_range for each in self.responses if each.response_range is not None
        ]
        ranges = [
            [Entry(item.key.decode(), item.value, item.mod_revision) for item in result.kvs]
            for result in results
        ]
        for index, key_range in enumerate(requested):
            if key_range.counts_keys:
                ranges[index] = [build_count_entry(key_range, results[index].count)]
        return ReadResult(self.header.revision, ranges)


# strict=False accepts 64-bit integers, which the gateway sends as strings.
decode_response = json.Decoder(TransactionResponse, strict=False).decode


def encode_read(ranges: Sequence[KeyRange]) -> bytes:
    return json.encode({"success": [_build_read(key_range) for key_range in ranges]})


def encode_transaction(transaction: Transaction, read_on_failure: str) -> bytes:
    comparisons = [
        {"target": "MOD", "key": key.encode(), "mod_revision": revision}
        for key, revision in transaction.expected.items()
    ]
    writes: Sequence[object] = [
        {"request_put": {"key": key.encode(), "value": value}}
        for key, value in transaction.puts.items()
    ] + [{"request_delete_range": {"key": key.encode()}} for key in transaction.deletes]
    if len(writes) > _MAX_OPERATION_COUNT:
        writes = _nest_operations(_nest_operations(writes))
    failure = [_build_read(KeyRange(read_on_failure))]
    return json.encode({"compare": comparisons, "success": writes, "failure": failure})


def _nest_operations(operations: Sequence[object]) -> list[object]:
    return [
        {"request_txn": {"success": operations[start : start + _NESTED_OPERATION_COUNT]}}
        for start in range(0, len(operations), _NESTED_OPERATION_COUNT)
    ]


def _build_read(key_range: KeyRange) -> object:
    fields = {
        "key": key_range.start.encode() or b"\0",
        "range_end": key_range.stop and key_range.stop.encode(),
        "limit": key_range.limit,
        "sort_order": key_range.newest_first and "DESCEND",
        "sort_target": key_range.newest_first and "MOD",
        "keys_only": key_range.keys_only,
        "count_only": key_range.counts_keys,
        "revision": key_range.revision,
        "min_mod_revision": key_range.min_revision,
    }
    return {"request_range": {name: value for name, value in fields.items() if value}}
