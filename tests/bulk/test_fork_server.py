"""The fork server keeps none of the worker's other descriptors."""

import subprocess
import sys

SCRIPT = """
import os
from shardwire.system.processes import close_descriptors

descriptors = [os.dup2(0, number) for number in (3, 5, 6, 900)]
# Without close_range, this function's time follows RLIMIT_NOFILE.
del os.closerange
close_descriptors({0, 1, 2, 5})
print([each for each in range(1000) if os.path.lexists(f"/proc/self/fd/{each}")])
"""


def test_descriptors_are_closed_without_trying_every_number():
    output = subprocess.check_output([sys.executable, "-c", SCRIPT], input="", text=True)

    assert output == "[0, 1, 2, 5]\n"
