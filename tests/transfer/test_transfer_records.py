"""Transfer records near the size limit of a transaction, and after a clock correction."""

import os
import re
from functools import partial

import pyarrow as pa

import shardwire
from tests.operations.small_clusters import CLUSTER, ROWS, SOURCE_CLUSTER, start_two_clusters
from tests.support.cases import with_control
from tests.support.platforms import capture_error, wait_for_outcome, wait_until


def write_wide_array(client, name_length):
    names = [f"sensor_{index:05}_".ljust(name_length, "m") for index in range(10_000)]
    client.write("wide", pa.table(dict.fromkeys(names, pa.array([1]))))
    return names


@with_control
def test_accepted_pull_fits_in_commit_transaction(has_trigger):
    """L1, P4.b: the commit holds the request twice, in a transaction of at most 1.4 MB."""
    with start_two_clusters() as platform:
        names = write_wide_array(platform.connect(SOURCE_CLUSTER), 75 if has_trigger else 50)
        try:
            transfer = platform.connect(CLUSTER).pull(SOURCE_CLUSTER, "wide", columns=names)
        except shardwire.InvalidRequestError:
            return
        assert wait_for_outcome(transfer, 30) == "succeeded"


@with_control
def test_pull_ends_although_its_record_nears_transaction_limit(has_trigger):
    """P4.a: the record of the failure is larger than the record of the accepted pull."""
    with start_two_clusters() as platform:
        names = write_wide_array(platform.connect(SOURCE_CLUSTER), 137)
        client = platform.connect(CLUSTER)

        def start_pull(space_count):
            where = f"{names[0]} >{' ' * space_count}0"
            return client.pull(SOURCE_CLUSTER, "wide", columns=names, where=where, stall_timeout=2)

        error = capture_error(partial(start_pull, 20_000))
        byte_count, limit = (int(n.replace(",", "")) for n in re.findall(r"\d[\d,]+", str(error)))
        for free_bytes in range(300, 500, 50) if has_trigger else [2000]:
            try:
                transfer = start_pull(20_000 - (byte_count - limit) - free_bytes)
            except shardwire.InvalidRequestError:
                continue
            assert wait_for_outcome(transfer, 15) != "pending", transfer.get_status().state


# Offsets the wall clock of the nodes only, and runs the 600 s expiry pass every second.
CLOCK_MODULE_SOURCE = """
import pathlib, time
from shardwire.transfer import service

offset_path, get_real_time = pathlib.Path(__file__).with_name("offset-seconds"), time.time
time.time = lambda: get_real_time() + float(offset_path.read_text() or 0)
service._EXPIRY_SECONDS = 1
"""


@with_control
def test_transfer_id_survives_clock_correction(tmp_path, monkeypatch, has_trigger):
    """P5.a, P5.d: a host accepts a pull before NTP has corrected its clock."""
    (tmp_path / "clock_offset.py").write_text(CLOCK_MODULE_SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.syspath_prepend(tmp_path)
    offset_path = tmp_path / "offset-seconds"
    offset_path.write_text(str(-(31 if has_trigger else 1) * 86_400))
    with start_two_clusters(preload=["clock_offset"]) as platform:
        platform.connect(SOURCE_CLUSTER).write("events", ROWS)
        client = platform.connect(CLUSTER)
        client.pull(SOURCE_CLUSTER, "events", transfer_id="nightly").wait(30, replicated=True)
        client.drop("events")
        offset_path.write_text("0")
        wait_until(lambda: not client.list_transfers(), 5)

        client.pull(SOURCE_CLUSTER, "events", transfer_id="nightly").wait(30)
        assert client.list_arrays() == [], "the repeated ID has revived the dropped array"
