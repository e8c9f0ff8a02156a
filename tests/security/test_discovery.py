from dataclasses import replace

import pytest
from msgspec import structs

import shardwire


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
