"""Sequential refreshes through nodes whose wall clocks differ."""

import os
import shutil
import signal
import subprocess
import sys
from datetime import UTC, datetime

import pytest

import shardwire
from tests.support.cases import with_control
from tests.support.platforms import capture_error, wait_for_outcome, wait_until

CLOCK_SOURCE = """
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += OFFSET_SECONDS;
    return result;
}
"""


@pytest.mark.skipif(not shutil.which("cc"), reason="the clock offset needs a C compiler")
@with_control
def test_refresh_succeeds_after_a_pull_through_a_node_with_a_fast_clock(has_trigger, tmp_path):
    """YP1, T13: the wall clock of node 1 is 30 s ahead. In the control it has no offset."""
    library = tmp_path / "clock.so"
    command = ["cc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={30 * has_trigger}", "-xc", "-"]
    subprocess.run([*command, "-o", library], input=CLOCK_SOURCE.encode(), check=True)
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}, node_memory_bytes=64 << 20) as platform:
        platform.connect("mother").write("events", {"time": [datetime(2020, 1, 1, tzinfo=UTC)]})
        clients = [platform.connect("lab", addresses=[a]) for a in platform.get_addresses("lab")]
        node = platform.get_node("lab", 1)
        node.kill()
        process = subprocess.Popen(
            [sys.executable, "-m", "shardwire", "node", node.config_path],
            env=os.environ | {"LD_PRELOAD": str(library)},
            start_new_session=True,
        )
        try:
            assert wait_until(lambda: not capture_error(clients[1].list_arrays), 60)
            assert wait_until(lambda: all(n.is_alive for n in clients[1].get_status().nodes), 30)
            transfer = clients[1].pull("mother", "events", where="time <= now()")
            assert transfer.wait(30, replicated=True).coordinator == 1
            assert wait_for_outcome(clients[0].refresh("events"), 30) == "succeeded"
        finally:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
