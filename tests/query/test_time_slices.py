from contextlib import nullcontext
from types import SimpleNamespace

import numpy as np
import pytest

from shardwire.query import tasks

EXTENT_COUNT = 16


@pytest.mark.parametrize(("match_count", "expected_pending_count"), [(2, 0), (EXTENT_COUNT, 13)])
def test_two_slow_matches_do_not_end_an_interactive_slice(
    monkeypatch, match_count, expected_pending_count
):
    matches = []
    # Each match takes one second of CPU time.
    monkeypatch.setattr(tasks, "time", SimpleNamespace(thread_time=lambda: len(matches)))
    extents = [SimpleNamespace(id="extent", row_count=1)] * EXTENT_COUNT
    monkeypatch.setattr(tasks, "load_manifest", lambda context, shard: extents)
    scan = tasks._LocalScan(
        SimpleNamespace(store=SimpleNamespace(open=nullcontext)),
        SimpleNamespace(shard=None, start_row=0, statistics_columns=(), extent_indices=None),
        SimpleNamespace(select_rows=lambda *_: np.arange(int(len(matches) < match_count))),
        lambda match: matches.append(match) or True,
    )
    scan.run_time_slice(is_interactive=True)
    assert len(scan.pending) == expected_pending_count
