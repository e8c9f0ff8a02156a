"""OS6: a fork has the version IDs of its array, whose pins must not retain its versions."""

import pytest

from shardwire.arrays.expiry import _plan_deletions
from shardwire.arrays.pins import PIN_PREFIX, Pin
from shardwire.arrays.records import Retirement, get_retired_key, get_version_key
from shardwire.catalog import encode_record
from shardwire.catalog.backend import Entry


@pytest.mark.parametrize("array", ["events@fork-1", "events"])
def test_only_a_pin_of_the_same_array_retains_a_retired_version(array):
    pin = Entry(PIN_PREFIX + "tag", encode_record(Pin("tag", "events", "v1", None, "admin")), 1)
    retirement = Entry(get_retired_key(array, "v1"), encode_record(Retirement(array, "v1")), 2)

    deletions, _ = _plan_deletions({pin: 100.0, retirement: 100.0})

    is_deleted = any(get_version_key(array, "v1") in each.deletes for each in deletions)
    assert is_deleted == (array != "events")
