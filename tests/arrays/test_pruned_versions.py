"""Reads of a replaced version of which a pull retains only a slice."""

import time

import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import capture_error, generate_random_table

pytestmark = pytest.mark.clusters(mother=2, lab=1)


@with_control
@pytest.mark.parametrize("call", ["small_read", "large_read", "list_partitions"])
def test_version_that_only_a_pull_holds_is_not_found(platform, array_name, call, has_trigger):
    """UL3. The control has the same replacement, but no pull."""
    mother, lab = platform.connect("mother", timeout=8), platform.connect("lab")
    table = generate_random_table(1 if call == "small_read" else 8)
    table = table.append_column("id", pa.array(range(table.num_rows)))
    mother.write(array_name, table)
    version = mother.describe(array_name).version
    mother.limit_destination("lab", max_transfers=0)
    if has_trigger:
        lab.pull("mother", array_name, columns=["id"], where="id < 10")
    mother.write(array_name, table[:1], mode="replace")
    time.sleep(12)

    if call == "list_partitions":
        error = capture_error(lambda: mother.list_partitions(array_name, version=version))
    else:
        error = capture_error(lambda: mother.read(array_name, version=version).read_all())

    assert isinstance(error, shardwire.ArrayNotFoundError), repr(error)
