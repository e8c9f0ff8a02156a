"""Encodes etcd's TxnRequest and decodes its TxnResponse. The numbers are those of its rpc.proto."""

from collections.abc import Sequence
from typing import NamedTuple

from shardwire.catalog.backend import Entry, KeyRange, Snapshot, Transaction
from shardwire.catalog.protobuf import encode_bytes_field, encode_integer_field, iterate_fields

# TxnRequest and TxnResponse
_COMPARE, _SUCCESS, _FAILURE = 1, 2, 3
_HEADER, _SUCCEEDED, _RESPONSES, _HEADER_REVISION = 1, 2, 3, 3
# Compare
_COMPARE_TARGET, _COMPARE_KEY, _COMPARE_MOD_REVISION = 2, 3, 6
_TARGET_MOD = 2
# RequestOp and ResponseOp
_RANGE, _PUT, _DELETE_RANGE = 1, 2, 3
# RangeRequest, PutRequest and DeleteRangeRequest
_KEY, _PUT_VALUE = 1, 2
_RANGE_END, _LIMIT, _SORT_ORDER, _SORT_TARGET, _KEYS_ONLY, _MIN_MOD_REVISION = 2, 3, 5, 6, 8, 10
_ORDER_DESCEND, _SORT_BY_MOD = 2, 3
# RangeResponse and KeyValue
_KEY_VALUES, _MOD_REVISION, _VALUE = 2, 3, 5


class Response(NamedTuple):
    has_succeeded: bool
    # Has a list of entries for each read in the branch that ran.
    snapshot: Snapshot


def encode_read(ranges: Sequence[KeyRange]) -> bytes:
    return b"".join(_encode_operation(_SUCCESS, _RANGE, _encode_range(item)) for item in ranges)


def encode_transaction(transaction: Transaction, read_on_failure: str) -> bytes:
    fields = [_encode_comparison(*item) for item in transaction.expected.items()]
    for key, value in transaction.puts.items():
        put = _encode_key(key) + encode_bytes_field(_PUT_VALUE, value)
        fields.append(_encode_operation(_SUCCESS, _PUT, put))
    for key in transaction.deletes:
        fields.append(_encode_operation(_SUCCESS, _DELETE_RANGE, _encode_key(key)))
    fields.append(_encode_operation(_FAILURE, _RANGE, _encode_key(read_on_failure)))
    return b"".join(fields)


def decode_response(message: bytes) -> Response:
    fields = list(iterate_fields(message))
    ranges = [
        _decode_entries(result)
        for number, operation in fields
        if number == _RESPONSES
        for operation_type, result in iterate_fields(operation)
        if operation_type == _RANGE
    ]
    singular = dict(fields)
    revision = dict(iterate_fields(singular[_HEADER]))[_HEADER_REVISION]
    return Response(bool(singular.get(_SUCCEEDED)), Snapshot(revision, ranges))


def _encode_key(key: str) -> bytes:
    return encode_bytes_field(_KEY, key.encode() or b"\0")


def _encode_operation(branch: int, operation_type: int, request: bytes) -> bytes:
    return encode_bytes_field(branch, encode_bytes_field(operation_type, request))


def _encode_comparison(key: str, revision: int) -> bytes:
    return encode_bytes_field(
        _COMPARE,
        encode_integer_field(_COMPARE_TARGET, _TARGET_MOD)
        + encode_bytes_field(_COMPARE_KEY, key.encode())
        + encode_integer_field(_COMPARE_MOD_REVISION, revision),
    )


def _encode_range(key_range: KeyRange) -> bytes:
    if key_range.stop is None and not key_range.keys_only and not key_range.min_revision:
        return _encode_key(key_range.start)
    options = {
        _LIMIT: key_range.limit,
        _SORT_ORDER: key_range.newest_first and _ORDER_DESCEND,
        _SORT_TARGET: key_range.newest_first and _SORT_BY_MOD,
        _KEYS_ONLY: key_range.keys_only,
        _MIN_MOD_REVISION: key_range.min_revision,
    }
    return (
        _encode_key(key_range.start)
        + (encode_bytes_field(_RANGE_END, key_range.stop.encode()) if key_range.stop else b"")
        + b"".join(
            encode_integer_field(number, value) for number, value in options.items() if value
        )
    )


def _decode_entries(range_response: bytes) -> list[Entry]:
    key_values = [
        dict(iterate_fields(value))
        for number, value in iterate_fields(range_response)
        if number == _KEY_VALUES
    ]
    return [
        Entry(fields[_KEY].decode(), fields.get(_VALUE, b""), fields[_MOD_REVISION])
        for fields in key_values
    ]
