from itertools import count
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from shardwire.errors import CorruptDataError, DataUnavailableError
from shardwire.maintenance import copying
from shardwire.maintenance.messages import Copy


@pytest.mark.parametrize(("stored_bytes", "expected_seconds"), [(2_000, 0.001), (8_000_000, 2.0)])
def test_pause_after_a_background_copy_is_bounded_by_its_size(
    monkeypatch, stored_bytes, expected_seconds
):
    pauses = []
    clock = SimpleNamespace(monotonic=count().__next__, sleep=pauses.append)
    monkeypatch.setattr(copying, "time", clock)
    copier = copying.Copier(SimpleNamespace(config=SimpleNamespace(core_count=2)))
    copier.has_outbound_transfers = True

    with copier.acquire_slot(Copy("object", stored_bytes, (0, 1)), is_background=True):
        assert pauses == []

    assert pauses == [expected_seconds]


def test_a_corrupt_copy_is_repeated_without_compression():
    context = Mock(config=Mock(core_count=2))
    context.rpc.open_call.side_effect = CorruptDataError()
    copier = copying.Copier(context)
    for _ in range(2):
        with pytest.raises(DataUnavailableError):
            copier.fetch_object(Copy("object", 1000, (1,)), "intent", {})

    first, second = (call.args[2].effort for call in context.rpc.open_call.call_args_list)
    assert first > second == 0
