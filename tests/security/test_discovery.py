from dataclasses import replace

import pyarrow as pa
import pytest
from msgspec import structs

import shardwire
from shardwire.arrays import messages
from shardwire.model.schema import deserialize_schema


def test_user_sees_exactly_what_the_cluster_may_pull(platform, mother, lab):
    for name in ("shared.events", "secret"):
        mother.write(name, {"x": range(1000)})
    lab.write("private", {"x": [1]})
    mother.revoke_access("read", "*", cluster="lab")
    mother.grant_access("read", "shared.*", cluster="lab")

    credentials = replace(platform.get_credentials("lab"), token=lab.create_user("analyst"))
    with shardwire.Client(structs.replace(lab.profile, credentials=credentials)) as analyst:
        assert analyst.list_arrays(cluster="mother") == ["shared.events"]
        assert analyst.describe("shared.events", cluster="mother") == mother.describe(
            "shared.events"
        )
        assert analyst.list_arrays(cluster="lab") == []
        for cluster, name in [("mother", "secret"), ("mother", "secrets"), ("lab", "private")]:
            with pytest.raises(shardwire.PermissionDeniedError):
                analyst.describe(name, cluster=cluster)
        with pytest.raises(shardwire.ArrayNotFoundError, match=r"did you mean 'shared\.events'"):
            analyst.describe("shared.event", cluster="mother")
        with pytest.raises(shardwire.InvalidRequestError, match="moter"):
            analyst.list_arrays(cluster="moter")
    with pytest.raises(shardwire.PermissionDeniedError):
        lab.pull("mother", "secret", keys={"x": [1]})


def test_description_of_a_source_array_has_no_row_values(platform, mother, lab, array_name):
    diagnoses = pa.array(["diabetes", "asthma"]).dictionary_encode()
    mother.write(array_name, pa.table({"salary": [123_456_789, 2], "diagnosis": diagnoses}))
    mother.grant_access("read", array_name, cluster="lab")
    request = messages.SourceArrayRequest("mother", array_name)

    version = lab._session.control.call(messages.DESCRIBE_SOURCE_ARRAY, request)

    assert not any(shard.bounds for shard in version.shards)
    assert b"diabetes" not in deserialize_schema(version.schema).serialize().to_pybytes()
    assert lab.describe(array_name, cluster="mother") == mother.describe(array_name)


@pytest.mark.parametrize("method", ["pull", "plan_pull"])
def test_same_cluster_pull_suggests_no_unreadable_name(platform, lab, method):
    lab.write(f"hr.{method}_2027", {"x": [1]})
    credentials = replace(platform.get_credentials("lab"), token=lab.create_user(method))
    lab.grant_access("write", "own.*", user=method)
    lab.grant_access("read", "own.*", user=method)
    with (
        shardwire.Client(structs.replace(lab.profile, credentials=credentials)) as user,
        pytest.raises(shardwire.ArrayNotFoundError) as raised,
    ):
        getattr(user, method)("lab", f"own.{method}_2026", name="own.copy")
    assert "hr." not in str(raised.value)
