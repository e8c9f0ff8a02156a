import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from shardwire.maintenance.losses import control
from shardwire.maintenance.losses.messages import Losses
from shardwire.model.metadata import Shard


def test_description_has_the_losses_of_a_shard_that_repair_replaces_meanwhile(monkeypatch):
    old, new = (Mock(shards=[Mock(Shard, row_count=10)], pending_transfer=None) for _ in range(2))

    async def check_shards(context, version, hints):
        return {version.shards[0]: Losses([(0, 4)])}

    for name, value in {
        "authorize_array": AsyncMock(),
        "_load_hints": AsyncMock(),
        "load_whole_version": AsyncMock(side_effect=[old, new]),
        "find_version": AsyncMock(return_value=new),
        "_check_suspect_shards": check_shards,
        "replace": lambda version, **_: Losses(),
        "DescribedVersion": lambda **fields: fields,
        "asdict": lambda value: {"lost_ranges": value.lost_ranges} if value.lost_ranges else {},
    }.items():
        monkeypatch.setattr(control, name, value)

    description = asyncio.run(control.describe_array(Mock(), Mock(version_name=None), Mock()))

    assert description == {"lost_ranges": [(0, 4)]}


@pytest.mark.parametrize("is_dropped", [False, True])
def test_status_has_the_losses_of_a_shard_that_repair_replaces_meanwhile(monkeypatch, is_dropped):
    old, new = (
        Mock(array="events", shards=[Mock(Shard, row_count=10)], pending_transfer=None)
        for _ in range(2)
    )

    async def check_shards(context, version, hints):
        return {version.shards[0]: Losses([(0, 4)])}

    monkeypatch.setattr(control, "_load_hints", AsyncMock())
    monkeypatch.setattr(
        control, "find_version", AsyncMock(return_value=None if is_dropped else new)
    )
    monkeypatch.setattr(control, "_check_suspect_shards", check_shards)
    snapshot = Mock(records={"key": Mock(version=old)}, retired_keys=set())

    losses = asyncio.run(control.find_current_losses(Mock(), snapshot, []))

    assert list(losses["events"].lost_ranges) == ([] if is_dropped else [(0, 4)])
