"""Runs a command, and prints the machine's threads, processes, free memory and busy cores.

It ends the command before memory runs out, and prints the nodes' most frequent warnings.
"""

import contextlib
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil

MIN_AVAILABLE_BYTES = 3e9
SAMPLE_SECONDS = 0.5
SAMPLES_PER_LINE = 40
PROBLEM = r"(?i)warning|error"


def summarize_line(line):
    """Return the innermost two functions of Shardwire in a traceback, and the line's end."""
    functions = re.findall(r'shardwire/(\S+)\.py\\?", line \d+, in (\w+)', line)[-2:]
    text = re.sub(r"\b[0-9a-f]*\d[0-9a-f]*\b", "N", line[-90:])
    return " ".join([*map(":".join, functions), text])


def read_warnings(logs):
    for path in Path(tempfile.gettempdir()).glob("shardwire-*/*/node-*.log"):
        with contextlib.suppress(OSError):
            lines = path.read_text().splitlines()
            logs[path] = [summarize_line(line) for line in lines if re.search(PROBLEM, line)]


def main():
    start_time, samples, logs = time.monotonic(), [], {}
    with subprocess.Popen(sys.argv[1:]) as process:
        while process.poll() is None:
            time.sleep(SAMPLE_SECONDS)
            thread_count = int(Path("/proc/loadavg").read_text().split()[3].split("/")[1])
            available_bytes = psutil.virtual_memory().available
            samples.append((thread_count, len(psutil.pids()), available_bytes))
            if available_bytes < MIN_AVAILABLE_BYTES:
                process.kill()
            if len(samples) == SAMPLES_PER_LINE or process.poll() is not None:
                threads, processes, available = zip(*samples, strict=True)
                print(
                    f"[{time.monotonic() - start_time:.0f} s {max(threads)} threads "
                    f"{max(processes)} processes {min(available) / 1e9:.0f} GB free "
                    f"{psutil.cpu_percent():.0f}%]",
                    flush=True,
                )
                samples.clear()
                read_warnings(logs)
    for line, count in sum(map(Counter, logs.values()), Counter()).most_common(10):
        print(count, line)
    sys.exit(process.returncode)


if __name__ == "__main__":
    main()
