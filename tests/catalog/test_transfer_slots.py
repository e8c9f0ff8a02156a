"""When the pin of a silent destination frees its max_transfers slot."""

from types import SimpleNamespace

import pytest

from shardwire.arrays.pins import Pin, save_pin
from shardwire.transfer.admission import admit_pin, get_pin_prefix
from shardwire.transfer.coordinator.pinning import _get_ttl
from tests.catalog.test_record_races import ManualExpiry, publish_version

STALL_TIMEOUT = 60.0
KEEPS_SLOT = pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="SX10: only the pin's expiry frees its slot"
)


async def save_transfer_pin(catalog, transfer_id, phase):
    ttl = _get_ttl(SimpleNamespace(stall_timeout=STALL_TIMEOUT, needs_copies=True), phase)
    pin_id = get_pin_prefix("lab") + transfer_id
    pin = Pin(pin_id, "events", "v1", ttl, "lab", transfer_id, phase=phase, slot_ttl=STALL_TIMEOUT)
    return (await save_pin(catalog, pin, None)).pin


@pytest.mark.parametrize(
    "phase",
    ["committing", *(pytest.param(each, marks=KEEPS_SLOT) for each in ("sending", "queued"))],
)
async def test_silent_pull_frees_its_slot_after_stall_timeout(catalog, phase):
    await publish_version(catalog, "v1")
    await save_transfer_pin(catalog, "silent", phase)

    await ManualExpiry(catalog).advance_time(STALL_TIMEOUT + 1)

    waiting_pin = await save_transfer_pin(catalog, "waiting", "queued")
    assert await admit_pin(catalog, waiting_pin, max_transfers=1) == 0
