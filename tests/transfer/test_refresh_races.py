"""Refreshes and replacing pulls beside later changes and corrupt copies."""

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import assert_readable, capture_error
from tests.support.rows import corrupt_values, generate_table


@with_control
@pytest.mark.parametrize("change", ["write", "filter"])
def test_running_refresh_keeps_later_change(change, has_trigger):
    """Both serial orders keep the change. The control waits for the refresh before the change."""
    table, written = generate_table(200_000), generate_table(5, 1_000_000)
    with shardwire.LocalPlatform({"mother": 2, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table[:1000])
        lab.pull("mother", "events").wait(replicated=True)
        mother.write("events", table[1000:], mode="append")
        mother.limit_destination("lab", node_mbit=4)

        transfer = lab.refresh("events")
        if not has_trigger:
            transfer.wait(replicated=True)
        if change == "write":
            lab.write("events", written, mode="replace")
        else:
            lab.refresh("events", where="id < 10").wait()
        capture_error(transfer.wait)

        expected = written if change == "write" else table[:10]
        actual = lab.read("events").read_all()
        assert actual.equals(expected), f"{actual.num_rows=}, {lab.describe('events').source=}"


@with_control
def test_refresh_keeps_rows_whose_reachable_copy_is_corrupt(has_trigger):
    """The control has the same corruption and restart, but no refresh."""
    values = np.random.default_rng(0).integers(0, 2**64, 3_000_000, np.uint64)
    # Blocks store offsets from their minimum, so this keeps the low 7 bytes unchanged.
    values[::1000], values[1::1000] = 0, 2**63
    table = pa.table({"x": values})
    with shardwire.LocalPlatform({"mother": 1, "lab": 4}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table)
        lab.pull("mother", "events").wait(replicated=True)
        assert corrupt_values(platform.get_node("lab", 0), values[500::20_000]), "setup"
        platform.get_node("lab", 3).kill()
        if has_trigger:
            lab.refresh("events").wait()
        platform.get_node("lab", 3).start()

        assert_readable(lab, "events", table, 15)


def test_replacing_pull_with_one_replica_keeps_no_corrupt_copy():
    values = np.random.default_rng(0).integers(0, 2**64, 3_000_000, np.uint64)
    values[::1000], values[1::1000] = 0, 2**63
    table = pa.table({"x": values})
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table)
        lab.pull("mother", "events").wait(replicated=True)
        assert corrupt_values(platform.get_node("lab", 0), values[500::200_000]), "setup"

        lab.pull("mother", "events", replace=True, replicas=1).wait(60, replicated=True)

        assert lab.read("events").read_all().equals(table)


@with_control
def test_running_refresh_keeps_rows_of_later_refresh(has_trigger):
    """A1, T13: the control waits for the first refresh before the source changes."""
    table = generate_table(200_000)
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table[:1000])
        lab.pull("mother", "events").wait(replicated=True)
        mother.write("events", table[1000:], mode="append")
        mother.limit_destination("lab", node_mbit=3)
        first = lab.refresh("events")
        if not has_trigger:
            first.wait(replicated=True)
        mother.write("events", table[:5], mode="replace")

        lab.refresh("events").wait()
        assert lab.describe("events").row_count == 5
        capture_error(first.wait)

        assert lab.describe("events").row_count == 5


@with_control
def test_replacing_pull_retries_refresh_that_found_local_changes(has_trigger):
    """P5.c: the error advises pull(replace=True). The control uses a new transfer ID."""
    table = generate_table(200_000)
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", table[:1000])
        lab.pull("mother", "events").wait(replicated=True)
        mother.write("events", table[1000:], mode="append")
        mother.limit_destination("lab", max_transfers=0)
        refresh = lab.refresh("events", transfer_id="nightly")
        lab.write("events", table[:1], mode="append")
        mother.limit_destination("lab", max_transfers=1)
        assert capture_error(refresh.wait)

        transfer_id = "nightly" if has_trigger else "other"
        lab.pull("mother", "events", replace=True, transfer_id=transfer_id).wait()
