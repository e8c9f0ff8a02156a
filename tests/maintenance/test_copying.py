from itertools import count
from types import SimpleNamespace

import pytest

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
