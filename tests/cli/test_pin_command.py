"""`pin --run` waits for its command."""

import os
import signal
import subprocess
import sys
from contextlib import suppress

import pytest

from tests.support.cases import with_control
from tests.support.commands import COMMAND

pytestmark = pytest.mark.clusters(lab=3)

INTERRUPT_HANDLER_SCRIPT = """
import signal, time

signal.signal(signal.SIGINT, lambda *_: None)
print("ready", flush=True)
time.sleep(3)
print("finished", flush=True)
raise SystemExit(42)
"""


@with_control
def test_pin_run_waits_for_command_that_handles_interrupt(client, array_name, has_trigger):
    """C5: a shell, IPython or a job that saves a checkpoint continues after Ctrl-C."""
    client.write(array_name, {"x": [1]})
    command = [*COMMAND, "pin", array_name, "--run", sys.executable, "-c", INTERRUPT_HANDLER_SCRIPT]
    # A background job inherits an ignored SIGINT, which `env` resets.
    with subprocess.Popen(
        ["env", "--default-signal=INT", *command],
        stdout=subprocess.PIPE,
        text=True,
        start_new_session=True,
    ) as process:
        try:
            assert process.stdout.readline() == "ready\n"
            if has_trigger:
                os.killpg(process.pid, signal.SIGINT)
            assert (process.wait(30), process.stdout.read()) == (42, "finished\n")
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
