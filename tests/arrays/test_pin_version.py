import signal
import subprocess
import sys
import time

import pytest

from shardwire import ArrayNotFoundError
from shardwire.arrays.expiry import RETIREMENT_DELAY_SECONDS
from shardwire.cli.main import EXIT_INTERRUPTED, main
from tests.arrays.helpers import build_table, get_used_bytes, read_table
from tests.polling import wait_until

TABLE = build_table(3000)


def test_pinned_version_outlives_a_drop_until_the_pin_exits(platform, lab, array_name):
    lab.write(array_name, TABLE)
    with lab.pin_version(array_name) as pinned, platform.connect("lab") as other:
        lab.write(array_name, TABLE, mode="append")
        lab.drop(array_name)
        time.sleep(RETIREMENT_DELAY_SECONDS + 1.5)
        for index, shard in enumerate(pinned.shards):
            actual = read_table(other, array_name, version=pinned.version, shard=index)
            assert actual == TABLE[shard.start : shard.stop]

    wait_until(lambda: get_used_bytes(lab) == 0)
    with pytest.raises(ArrayNotFoundError), lab.pin_version(array_name):
        pass


def test_pin_command_lasts_for_a_program_or_until_a_signal(platform, lab, array_name, tmp_path):
    lab.write(array_name, TABLE)
    version, path = lab.describe(array_name).version, tmp_path / "version"
    arguments = ["pin", array_name, "-p", str(platform.get_profile_path("lab"))]

    assert main([*arguments, "--run", "sh", "-c", f"echo $SHARDWIRE_VERSION >{path}; exit 9"]) == 9
    assert path.read_text().strip() == version

    command = [sys.executable, "-m", "shardwire", *arguments]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline().strip() == version
            assert lab.get_status().pin_count == 1
        finally:
            process.send_signal(signal.SIGTERM)
    assert process.returncode == EXIT_INTERRUPTED
    assert lab.get_status().pin_count == 0
