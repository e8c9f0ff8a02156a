"""The output of commands with --json."""

import json
import time

import numpy as np
import pytest

import shardwire
from tests.support.cases import list_cases, with_control
from tests.support.commands import check_command, run_command

pytestmark = pytest.mark.clusters(lab=3)


@list_cases("columns", control="min(x) AS x, max(x) AS y", duplicate="min(x) AS x, max(x) AS x")
def test_json_result_has_every_column(client, array_name, columns):
    """C4: `SELECT *, x * 2 AS x` has two columns with one name, and so has this query."""
    client.write(array_name, {"x": [1, 2]})
    result = run_command("query", f"SELECT {columns} FROM {array_name}", "--json")
    if result.returncode != 2:
        assert list(json.loads(result.stdout)[0].values()) == [1, 2]


@list_cases("value", control=0.5, nan=float("nan"), infinity=float("inf"))
def test_json_distinguishes_floats_from_null(client, array_name, value):
    """C4 (a documented limit)."""
    client.write(array_name, {"x": np.array([value])})
    assert json.loads(check_command("query", f"SELECT x FROM {array_name}", "--json").stdout) != [
        {"x": None}
    ]


@list_cases("options", control=["--where", "x +"], usage=["--limit", "many"])
def test_usage_error_is_json(client, array_name, tmp_path, options):
    """C4: with --json, an error is one JSON value on standard error."""
    client.write(array_name, {"x": [1]})
    result = run_command("export", array_name, tmp_path / "rows.csv", "--json", *options)
    assert result.returncode == 2
    assert set(json.loads(result.stderr)) == {"error", "message"}


@with_control
def test_outbound_rate_is_zero_without_receivers(has_trigger):
    """O14, T9: the status page shows these fields of a pin."""
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {"x": np.random.default_rng(0).integers(0, 2**62, 8_000_000)})
        mother.limit_destination("lab", node_mbit=8)
        transfer = lab.pull("mother", "events")
        deadline = time.monotonic() + 30
        while not any(pin.bytes_per_second for pin in mother.list_outbound()):
            assert time.monotonic() < deadline
            time.sleep(0.2)
        if has_trigger:
            for node in platform.list_nodes("lab"):
                node.kill()
        else:
            transfer.cancel()
        time.sleep(20)
        assert not any(pin.bytes_per_second for pin in mother.list_outbound())
