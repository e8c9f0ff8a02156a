"""The MPI and Spark examples, as a user would run them."""

import os
import shutil
import subprocess
import sys
from collections import Counter
from importlib.util import find_spec
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from shardwire.sample_data import generate_events

EXAMPLES = Path(__file__).parents[2] / "examples"
EVENTS = pa.table(generate_events(0, 0, 50_000))


@pytest.fixture
def run_example(platform, lab, array_name, tmp_path):
    def run_example(launcher, file_name, **variables):
        lab.write(array_name, EVENTS)
        variables["SHARDWIRE_PROFILE"] = str(platform.get_profile_path("lab"))
        command = [*launcher, sys.executable, EXAMPLES / file_name, array_name, f"{array_name}_out"]
        result = subprocess.run(
            command, env=os.environ | variables, cwd=tmp_path, capture_output=True, timeout=240
        )
        assert result.returncode == 0, result.stderr.decode()[-3000:]
        return lab.read(f"{array_name}_out").read_all()

    return run_example


@pytest.mark.skipif(
    not (find_spec("mpi4py") and shutil.which("mpirun")), reason="needs mpi4py and mpirun"
)
def test_mpi_example(run_example):
    # Open MPI reads these variables, and MPICH ignores them.
    result = run_example(
        ["mpirun", "-n", "3"],
        "mpi_analysis.py",
        OMPI_ALLOW_RUN_AS_ROOT="1",
        OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1",
        OMPI_MCA_rmaps_base_oversubscribe="1",
        OMPI_MCA_hwloc_base_binding_policy="none",
        OMPI_MCA_btl="self,vader",
        OMPI_MCA_oob_tcp_if_include="lo",
    )

    assert result["event_id"] == EVENTS["event_id"]
    expected = pc.subtract(EVENTS["value"], pc.mean(EVENTS["value"]))
    np.testing.assert_allclose(result["value"], expected, atol=1e-9)


@pytest.mark.skipif(
    not (find_spec("pyspark") and shutil.which("java")), reason="needs pyspark and Java 17"
)
def test_spark_example(run_example):
    result = run_example(
        [], "spark_analysis.py", PYSPARK_PYTHON=sys.executable, SPARK_LOCAL_IP="127.0.0.1"
    )

    expected = Counter(EVENTS.filter(EVENTS["is_alarm"])["site"].to_pylist())
    assert sorted(zip(*result.to_pydict().values(), strict=True)) == sorted(expected.items())
