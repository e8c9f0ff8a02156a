"""A pytest plugin that adds the tails of the nodes' logs to the report of each failure."""

from contextlib import suppress
from pathlib import Path
from unittest.mock import patch

import pytest

from shardwire import LocalPlatform

MAX_TAIL_BYTES = 4_000
MAX_LOG_COUNT = 24

open_directories: set[Path] = set()
# From the platforms that the current test has closed, which deletes their logs.
saved_tails: dict[Path, str] = {}


def read_log_tails(directory):
    tails = {}
    # Nodes create and delete files meanwhile.
    with suppress(OSError):
        for path in sorted(directory.rglob("*.log")):
            # The segments of a commit log are binary.
            if not path.parent.name.startswith("catalog-"):
                with path.open("rb") as file:
                    file.seek(max(0, path.stat().st_size - MAX_TAIL_BYTES))
                    tails[path] = file.read().decode(errors="replace")
    return tails


def save_log_tails(directory):
    open_directories.discard(directory)
    saved_tails.update(read_log_tails(directory))


def pytest_configure(config):
    start_infrastructure = LocalPlatform._start_infrastructure

    def start_and_register(platform, *arguments):
        start_infrastructure(platform, *arguments)
        open_directories.add(platform.directory)
        platform._resources.callback(save_log_tails, platform.directory)

    patcher = patch.object(LocalPlatform, "_start_infrastructure", start_and_register)
    patcher.start()
    config.add_cleanup(patcher.stop)


def pytest_runtest_logstart():
    saved_tails.clear()


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item):
    report = yield
    if report.failed:
        # The nodes that tests start by hand have their logs in tmp_path.
        tmp_path = (getattr(item, "funcargs", None) or {}).get("tmp_path")
        tails = dict(saved_tails)
        for directory in filter(None, [tmp_path, *open_directories]):
            tails |= read_log_tails(directory)
        # The logs of etcd and of the clients come last.
        paths = sorted(filter(tails.get, tails), key=lambda path: "node" not in path.name)
        report.sections += [(f"Tail of {path}", tails[path]) for path in paths[:MAX_LOG_COUNT]]
    return report
