import json
import subprocess
import sys

import pyarrow as pa
import pytest

from benchmarks.oracle import WrongResultError
from benchmarks.processes import REPOSITORY_ROOT
from benchmarks.row_summary import combine_summaries, summarize_batch
from shardwire.sample_data import generate_events

EVENTS = generate_events(seed=1, start_row=0, row_count=500)


def test_summary_does_not_depend_on_batch_boundaries():
    batches = [EVENTS[:7], EVENTS[7:7], EVENTS[7:]]
    assert combine_summaries(map(summarize_batch, batches)) == summarize_batch(EVENTS)
    with pytest.raises(WrongResultError, match="follows"):
        combine_summaries(map(summarize_batch, batches[::-1]))


@pytest.mark.parametrize("index", range(1, EVENTS.num_columns))
def test_summary_detects_values_in_other_rows(index):
    rotated = pa.concat_arrays([EVENTS[index][1:], EVENTS[index][:1]])
    changed = EVENTS.set_column(index, EVENTS.schema.names[index], rotated)
    assert summarize_batch(changed) != summarize_batch(EVENTS)


def test_command_checks_shardwire_and_flight():
    options = (
        "--source-nodes 2 --destination-nodes 2 1 --node-gigabytes 0.005 --runs 0 "
        "--scenario idle together --flight flight-zstd-dict --flight-processes 1 1"
    )
    command = [sys.executable, "-m", "benchmarks.peak", *options.split()]
    output = subprocess.check_output(command, cwd=REPOSITORY_ROOT, timeout=240)

    load, *rounds = map(json.loads, output.splitlines())
    assert all(load["pulled_rows"])
    assert [each["scenario"] for each in rounds] == ["idle", "together", "flight-zstd-dict"]
    assert rounds[0]["errors"] == {}
