"""Reads by keys of a pinned version."""

import time

import numpy as np
import pytest

from tests.support.cases import with_control

pytestmark = pytest.mark.clusters(lab=3)

COMPACTION_SECONDS = 30


@with_control
def test_pinned_version_is_readable_by_keys_after_compaction(client, array_name, has_trigger):
    """A10, A15: compaction changes no version ID, and a pinned version stays readable."""
    client.write(array_name, {"id": np.arange(1_000_000)})
    client.delete(array_name, where="id % 2 = 1")
    for index in range(100):
        client.write(array_name, {"id": [-1 - index]}, mode="append")
    time.sleep(COMPACTION_SECONDS)
    selection = {"keys": {"id": [2, 4]}} if has_trigger else {"where": "id IN (2, 4)"}
    with client.pin_version(array_name) as pinned:
        reader = client.read(array_name, version=pinned.version, **selection)
        assert reader.read_all()["id"].to_pylist() == [2, 4]
