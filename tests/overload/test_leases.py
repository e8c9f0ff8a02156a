import ctypes
import subprocess
import sys

import pyarrow as pa
import pytest

import shardwire
from tests.polling import wait_until

TABLE = pa.table({"id": range(100)})
PIN_SCRIPT = """
import shardwire, sys
with shardwire.connect(sys.argv[1]).pin_version(sys.argv[2]):
    print(flush=True)
    sys.stdin.read()
"""


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"lab": 2}, preload=["tests.overload.short_leases"]) as result:
        yield result


def test_pin_and_write_survive_a_call_that_holds_the_gil(lab, array_name):
    lab.write(array_name, TABLE)
    with lab.pin_version(array_name) as pinned, lab.begin_write("staged", TABLE.schema, 1) as write:
        lab.drop(array_name)
        # PyDLL does not release the GIL.
        ctypes.PyDLL(None).sleep(7)

        assert lab.read(array_name, version=pinned.version).read_all() == TABLE
        write.commit([lab.stage_shard(write.handle, 0, TABLE)])


def test_pin_of_a_killed_client_expires(platform, lab, array_name):
    lab.write(array_name, TABLE)
    command = [sys.executable, "-c", PIN_SCRIPT, platform.get_profile_path("lab"), array_name]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        assert lab.get_status().pin_count == 1
        process.kill()
    wait_until(lambda: lab.get_status().pin_count == 0)
