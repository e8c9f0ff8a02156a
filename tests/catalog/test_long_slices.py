"""AC2: a long filter or column list is written once, and is not read with listed records."""

import os

import pytest
from msgspec.structs import replace

from shardwire.arrays.pins import PIN_PREFIX, PIN_SLICE_PREFIX, Pin, release_pin, save_pin
from shardwire.catalog import encode_record
from shardwire.catalog.checkpoint import load_checkpoint, save_checkpoint
from shardwire.catalog.restore import Replay
from shardwire.errors import ArrayNotFoundError, InvalidRequestError
from shardwire.expressions.parsing import parse_sql
from shardwire.maintenance.snapshot import SnapshotReader
from shardwire.management.recovery.reconciliation import reconcile_arrays
from shardwire.model.subset import KeySet, Subset
from shardwire.transfer import records
from shardwire.transfer.messages import SliceSpec, TransferStatus
from tests.catalog.test_record_races import publish_version

NAMES = tuple(os.urandom(500).hex() for _ in range(64))
with_long_slice = pytest.mark.parametrize(
    "fields",
    [
        {"where": f"label IN {NAMES}"},
        {"columns": NAMES},
        {"columns": ("x",), "subset": Subset(keys=KeySet("0" * 64, NAMES))},
    ],
    ids=["where", "columns", "keys"],
)


def build_pin(fields):
    return Pin("pin", "events", "v1", 60, "lab", transfer_id="transfer", **fields)


def build_record(fields):
    spec = SliceSpec(source_cluster="mother", source_array="events", name="copy", **fields)
    return records.TransferRecord(
        status=TransferStatus(id="transfer", request=spec, owner="analyst"),
        creation_time=1,
        stall_timeout=60,
        deadline=None,
        replicas=1,
        call_ids=(),
        intent_id="intent",
    )


async def load_retained_slice(catalog):
    ((pin,),) = (await SnapshotReader(catalog).read_snapshot()).pins.values()
    return pin.retained_columns, pin.where


@with_long_slice
async def test_pin_stores_its_slice_once_and_only_for_a_retired_version(catalog, fields):
    pin = build_pin(fields)
    await publish_version(catalog, "v1")
    await save_pin(catalog, pin, None)
    await publish_version(catalog, "v2")
    assert await load_retained_slice(catalog) == (None, None)

    await save_pin(catalog, pin, None)
    (entry,) = await catalog.list_prefix(PIN_SLICE_PREFIX)
    await save_pin(catalog, pin, None)

    assert await catalog.list_prefix(PIN_SLICE_PREFIX) == [entry]
    assert len((await catalog.get(PIN_PREFIX + pin.id)).value) < 1000
    assert await load_retained_slice(catalog) == (pin.retained_columns, pin.where)
    await release_pin(catalog, pin.id)
    assert await catalog.list_prefix(PIN_SLICE_PREFIX) == []


@with_long_slice
@pytest.mark.parametrize("is_inline", [False, True], ids=["digest", "release_0.4.0"])
async def test_pin_accepts_and_covers_only_the_same_slice(catalog, fields, is_inline):
    pin = build_pin(fields)
    await publish_version(catalog, "v1")
    await save_pin(catalog, pin, None)
    if is_inline:
        await catalog.transact({}, {PIN_PREFIX + pin.id: encode_record(pin)})
    await publish_version(catalog, "v2")

    with pytest.raises(InvalidRequestError, match="different slice"):
        await save_pin(catalog, replace(pin, where="x > 0"), None)
    with pytest.raises(ArrayNotFoundError, match="no pin retains the slice"):
        await save_pin(catalog, replace(build_pin({}), id="other"), None)
    assert (await save_pin(catalog, replace(pin, id="retry"), None)).is_new
    assert not (await save_pin(catalog, pin, None)).is_new


@with_long_slice
async def test_transfer_stores_its_request_once(catalog, fields):
    record = await records.save_record(catalog, build_record(fields), records.Checkpoint())
    (entry,) = await catalog.list_prefix(records.REQUEST_PREFIX)
    record = await records.save_record(catalog, record, records.Checkpoint())
    records._requests.clear()

    assert await catalog.list_prefix(records.REQUEST_PREFIX) == [entry]
    assert len((await catalog.get(records.RECORD_PREFIX + "transfer")).value) < 2000
    assert await records.load_record(catalog, "transfer") == record
    assert await catalog.commit(records.build_delete_record(record))
    assert await catalog.list_prefix(records.REQUEST_PREFIX) == []


@with_long_slice
async def test_lost_request_is_invalid_until_recovery_restores_it(catalog, fields):
    record = await records.save_record(catalog, build_record(fields), records.Checkpoint())
    entry, request = await catalog.get_many(
        [records.RECORD_PREFIX + "transfer", record.request_key]
    )
    await catalog.transact({}, {}, [request.key])
    records._requests.clear()

    where = (await records.load_record(catalog, "transfer")).status.request.where
    with pytest.raises(InvalidRequestError):
        parse_sql(where, "filter", len(where))
    replay = Replay({entry.key: entry.value}, set(), earlier_values={request.key: [request.value]})
    assert reconcile_arrays(replay, [])[0][request.key] == request.value


async def test_checkpoint_reads_large_values_in_small_pages(catalog):
    values = {f"large/{index}": bytes(200_000) for index in range(30)} | {"a": b"", "z": b""}
    for key, value in values.items():
        await catalog.transact({}, {key: value})
    read, page_sizes = catalog.read, []

    async def measure_read(ranges):
        result = await read(ranges)
        page_sizes.extend(sum(len(entry.value) for entry in page) for page in result.ranges)
        return result

    catalog.read = measure_read
    await save_checkpoint(catalog, ["large/"])

    entries = (await load_checkpoint(catalog)).entries
    assert [(entry.key, entry.value) for entry in entries] == sorted(values.items())
    assert max(page_sizes) < 2_000_000
