import os
import subprocess
import time

from benchmarks.processes import CpuMeter, read_peak_memory, reset_peak_memory


def test_measurements_omit_a_process_that_has_exited():
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process:
        meter = CpuMeter([os.getpid(), process.pid])
    end_seconds = time.process_time() + 0.02
    while time.process_time() < end_seconds:
        pass

    assert meter.read_seconds() >= 0.02
    reset_peak_memory([process.pid])
    assert read_peak_memory([process.pid]) == 0
