"""Stages the rows of an upsert, or the keys of a delete, and commits the change."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial

import pyarrow as pa

from shardwire.arrays.compatibility import check_schemas_match
from shardwire.arrays.messages import MAX_INLINE_BYTES, Receipt
from shardwire.client.dictionaries import DictionaryRecorder
from shardwire.client.session import Session
from shardwire.client.sources import Source, align_types
from shardwire.client.splitting import measure_batches
from shardwire.client.stored_values import complete_categories
from shardwire.client.writing import OpenWrite, encode_inline_rows
from shardwire.errors import ErrorReason, InsufficientMemoryError, InvalidRequestError
from shardwire.limits import MAX_KEY_BYTES, MAX_KEY_COUNT, check_limit, validate_name
from shardwire.model.schema import deserialize_schema, serialize_schema
from shardwire.query import messages


def commit_rows(
    session: Session,
    name: str,
    source: Source,
    *,
    on: Sequence[str] | None = None,
    where: str | None = None,
    if_version: str | None,
) -> Receipt:
    """Upsert `source` by the columns `on`. Without `on`, delete the rows that have its keys."""
    validate_name("array", name)
    on = None if on is None else tuple(on)
    # The rows of an upsert get the array's types.
    given = source.schema if on is None else pa.schema((n, pa.null()) for n in source.schema.names)
    request = messages.OpenRowsRequest(name, serialize_schema(given), on, if_version)
    endpoint = messages.DELETE_KEYS if on is None else messages.UPSERT
    build_request = partial(
        messages.MutateRowsRequest,
        name,
        on=on or (),
        where=where,
        timeout=min(session.timeout, messages.MAX_TIMEOUT_SECONDS),
        if_version=if_version,
    )
    schema_key = name, request.schema, on
    schema = session.changes.get_row_schema(schema_key)
    if prepared := schema and _prepare_inline_rows(source, schema, converts_types=on is not None):
        recorded_schema, inline = prepared
        try:
            return session.run_mutation(
                name,
                endpoint,
                lambda intent_id: build_request(
                    intent_id, b"", None, recorded_schema, inline=inline
                ),
            )
        except InsufficientMemoryError:
            pass  # A staged change waits for memory to be freed.
        except InvalidRequestError as error:
            if error.reason != ErrorReason.STALE_SCHEMA:
                raise
    plan = session.control.call(messages.OPEN_ROWS, request)
    session.changes.set_row_schema(schema_key, plan.schema)
    with OpenWrite(session, plan, if_version) as write:
        if on is not None:
            source = _convert_rows(source, deserialize_schema(plan.schema))
        batches = _limit_rows(source.batches)
        # The size of a list is known, and is refused before any upload.
        recorded = write.record_batches(
            list(batches) if isinstance(source.batches, list) else batches
        )
        [shard] = write.stager.stage_shards(plan.owners[:1], [recorded])
        schema = serialize_schema(complete_categories(session, name, write.recorder))
        commit = build_request(plan.intent.intent_id, plan.ticket, shard, schema)
        receipt = session.commit_intent(endpoint, commit)
        write.stop_renewal()
        return receipt


def _prepare_inline_rows(
    source: Source, row_schema: bytes, converts_types: bool
) -> tuple[bytes, messages.InlineUpload] | None:
    """Return the schema with the rows' categories, and the rows, if one request can take them."""
    batches, schema = source.batches, deserialize_schema(row_schema)
    if not isinstance(batches, list) or measure_batches(batches) > MAX_INLINE_BYTES:
        return None
    recorder = DictionaryRecorder(schema, is_append=True)
    try:
        if converts_types:
            batches = list(_convert_rows(source, schema).batches)
        if (rows := encode_inline_rows(recorder.record_batches(batches))) is None:
            return None
    except InvalidRequestError:
        # `row_schema` may be stale.
        return None
    if recorder.list_first_recorded_indices():
        return None
    return serialize_schema(recorder.schema), messages.InlineUpload(row_schema, rows)


def delete_keys(
    session: Session, name: str, keys: pa.RecordBatch, where: str | None, if_version: str | None
) -> int:
    source = Source(keys.schema, [keys])
    return commit_rows(session, name, source, where=where, if_version=if_version).row_count


def _limit_rows(batches: Iterable[pa.RecordBatch]) -> Iterator[pa.RecordBatch]:
    row_count, byte_count = 0, 0.0
    for batch in batches:
        check_limit("row count of data", row_count := row_count + len(batch), MAX_KEY_COUNT)
        byte_count += measure_batches([batch])
        check_limit("byte count of data", int(byte_count), MAX_KEY_BYTES)
        yield batch


def _convert_rows(source: Source, expected: pa.Schema) -> Source:
    source = align_types(source, expected)
    check_schemas_match(expected, source.schema, "the array")
    return source
