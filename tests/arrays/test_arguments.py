"""An argument of the wrong type raises InvalidRequestError, which names it."""

import numpy as np
import pyarrow as pa
import pytest

import shardwire

TABLE = pa.table({"id": [1, 2]})
NAN = float("nan")


@pytest.mark.parametrize(
    ("method", "arguments", "invalid_argument"),
    [
        ("read", ["name"], {"columns": 5}),
        ("read", ["name"], {"columns": [5]}),
        ("read", ["name"], {"where": NAN}),
        ("read", ["name"], {"shard": "0"}),
        ("read", ["name"], {"version": 1}),
        ("write", ["name", TABLE], {"replicas": float("inf")}),
        ("begin_write", ["name", TABLE.schema], {"shard_count": 1.5}),
        ("begin_write", ["name"], {"schema": ["id"], "shard_count": 1}),
        ("stage_shard", [], {"handle": None, "index": 0, "data": TABLE}),
        ("pull", ["mother", "name"], {"deadline": NAN}),
        ("pull", ["mother", "name"], {"columns": "\ud800"}),
        ("drain_node", [99], {"timeout": "1"}),
        ("recover_catalog", [], {"timeout": -1}),
        ("create_user", [], {"user": b"name"}),
        ("grant_access", ["read"], {"pattern": None, "user": "admin"}),
        ("read_audit_log", [], {"array": b"name"}),
    ],
)
def test_client_call_names_the_invalid_argument(lab, method, arguments, invalid_argument):
    with pytest.raises(shardwire.InvalidRequestError, match=next(iter(invalid_argument))):
        getattr(lab, method)(*arguments, **invalid_argument)


@pytest.mark.parametrize("parameter", ["profile", "addresses", "credentials", "timeout"])
def test_connect_names_the_invalid_argument(platform, parameter):
    with pytest.raises(shardwire.InvalidRequestError, match=parameter):
        shardwire.connect(**{"profile": platform.get_profile_path("lab"), parameter: [5]})


def test_write_of_a_single_column_names_the_remedy(lab):
    with pytest.raises(shardwire.InvalidRequestError, match=r"single column.*'column_name': data"):
        lab.write("name", TABLE["id"])


def test_numpy_values_and_iterators_are_accepted(lab, array_name):
    lab.write_shards(array_name, [TABLE] * 3, replicas=np.int8(1))
    for columns in (np.array(["id"]), iter(["id"]), {"id": 0}.keys()):
        assert lab.read(array_name, columns=columns, shard=np.int64(1)).read_all() == TABLE
