"""The admission and the takeover of a long queue make a bounded number of catalog calls."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

from shardwire.arrays.pins import PIN_PREFIX, Pin, list_pins
from shardwire.catalog import Catalog, Entry, encode_record
from shardwire.catalog.factory import create_backend
from shardwire.config import CatalogConfig
from shardwire.transfer.admission import admit_pin, get_pin_prefix
from shardwire.transfer.coordinator.takeover import Supervisor
from shardwire.transfer.messages import TransferStatistics
from shardwire.transfer.records import ActiveRecord, Checkpoint


def build_queued_pin(index):
    return Pin(
        id=f"{get_pin_prefix('lab')}{index}",
        array="events",
        version_id="version",
        ttl=60.0,
        holder="lab",
        transfer_id=str(index),
        phase="queued",
        arrival_revision=index,
    )


def test_concurrent_admissions_share_transactions(tmp_path):
    async def admit_queue():
        backend = create_backend(CatalogConfig(sqlite_path=str(tmp_path / "catalog")), "test")
        catalog = await Catalog.open(backend, tmp_path)
        pins = list(map(build_queued_pin, range(100)))
        await catalog.transact({}, {PIN_PREFIX + pin.id: encode_record(pin) for pin in pins})
        catalog.transact = AsyncMock(wraps=catalog.transact)
        positions = await asyncio.gather(*(admit_pin(catalog, pin, 80) for pin in pins))
        stored_pins = await list_pins(catalog)
        await catalog.close()
        return positions, stored_pins, catalog.transact.call_count

    positions, pins, transaction_count = asyncio.run(admit_queue())
    assert positions == [0] * 80 + list(range(1, 21))
    assert {pin.arrival_revision for pin in pins if pin.phase == "sending"} == set(range(80))
    assert transaction_count == 2


def test_queued_pulls_are_taken_over_in_order_and_four_at_a_time():
    entries, started, running, running_counts = [], [], set(), []
    for position in reversed(range(20)):
        checkpoint = Checkpoint(statistics=TransferStatistics(queue_position=position))
        entries.append(Entry(str(position), encode_record(ActiveRecord(0, checkpoint)), 1))

    async def record_takeover(entry):
        started.append(int(entry.key))
        running.add(entry)
        running_counts.append(len(running))
        await asyncio.sleep(0)
        running.remove(entry)

    catalog = SimpleNamespace(list_prefix=AsyncMock(return_value=entries))
    supervisor = Supervisor(SimpleNamespace(catalog=catalog, config=SimpleNamespace(node=0)))
    supervisor._take_over = record_takeover
    asyncio.run(supervisor.resume_own_transfers())
    assert started == list(range(20))
    assert max(running_counts) == 4
