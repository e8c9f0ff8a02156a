"""Runs the examples in the documentation and in examples/, as a user would."""

import re
import subprocess
import sys
from collections import Counter
from importlib.metadata import version
from pathlib import Path

import pytest

import shardwire
from shardwire.sample_data import generate_events

ROOT = Path(__file__).parents[2]


def run_python(*arguments):
    return subprocess.run([sys.executable, *arguments], capture_output=True, text=True, timeout=240)


@pytest.mark.parametrize(
    "page",
    [
        "README.md",
        "docs/tutorial.md",
        "docs/api.md",
        "docs/engines.md",
        "docs/refresh.md",
        "docs/changes.md",
        "docs/versions.md",
    ],
)
def test_documented_examples_run(page):
    blocks = re.findall(r"```python\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)
    result = run_python("-c", "\n".join(blocks))
    assert blocks
    assert result.returncode == 0, result.stderr


def test_tutorial_join_refuses_an_appended_array():
    blocks = re.findall(r"```python\n(.*?)```", (ROOT / "docs/tutorial.md").read_text(), re.DOTALL)
    [join] = [block for block in blocks if "colocate_with" in block]
    setup = """
import polars as pl
import shardwire
from shardwire.sample_data import generate_events
platform = shardwire.LocalPlatform({"mother": 1, "lab": 2})
mother, lab = platform.connect("mother"), platform.connect("lab")
"""
    append = """
lab.write("events", generate_events(seed=0, start_row=200_000, row_count=100), mode="append")
with platform:
    join_partitions()
"""
    result = run_python("-c", setup + join + append)

    assert "AssertionError: not partitioned" in result.stderr


def test_api_reference_covers_every_client_method():
    reference = (ROOT / "docs" / "api.md").read_text()
    names = [name for name in dir(shardwire.Client) if not name.startswith("_")]
    assert [name for name in names if f"`{name}(" not in reference] == []


def test_every_error_that_reaches_users_is_exported_and_documented():
    reference = (ROOT / "docs" / "api.md").read_text()
    names = {name for name in vars(shardwire.errors) if name.endswith("Error")}
    # Only coordinators see this one.
    names.remove("StaleEpochError")
    assert names <= set(shardwire.__all__)
    assert [name for name in names if f"`{name}`" not in reference] == []


def test_public_names_need_no_other_import():
    result = run_python("-c", "from shardwire import *; wait_with_progress; print(__version__)")
    assert result.stdout.strip() == version("shardwire"), result.stderr


def test_dask_example():
    events = generate_events(0, 0, 200_000)
    site_counts = Counter(events.filter(events["is_alarm"])["site"].to_pylist())

    result = run_python(ROOT / "examples" / "dask_analysis.py")

    expected = [f"{site} {count}" for site, count in site_counts.most_common(3)]
    assert result.stdout.splitlines() == expected, result.stderr
