import os
import signal
import stat

import pytest

from shardwire.files.output_file import open_output
from shardwire.system.private_files import write_private_file


def write_output(path, text):
    with open_output(path, None) as sink:
        sink.write(text.encode())


@pytest.mark.parametrize("write_text", [write_output, write_private_file])
def test_content_is_synced_before_the_rename_and_the_directory_after(
    tmp_path, monkeypatch, write_text
):
    path, calls = tmp_path / ("x" * 255), []

    def record_sync(descriptor):
        status = os.fstat(descriptor)
        calls.append((None if stat.S_ISDIR(status.st_mode) else status.st_size, path.exists()))

    monkeypatch.setattr(os, "fsync", record_sync)
    write_text(path, "rows")
    assert calls == [(4, False), (None, True)]


@pytest.mark.parametrize("mode", [0o600, 0o640, 0o664, 0o400])
def test_partial_file_has_the_permissions_of_the_replaced_file(tmp_path, mode):
    path = tmp_path / "rows.csv"
    path.touch()
    path.chmod(mode)
    owner = (12345, 12346) if os.geteuid() == 0 else (os.geteuid(), os.getegid())
    os.chown(path, *owner)
    with open_output(path, None):
        [partial_status] = [each.stat() for each in tmp_path.glob(".*.partial")]
    for status in (partial_status, path.stat()):
        assert (stat.S_IMODE(status.st_mode), status.st_uid, status.st_gid) == (mode, *owner)


def test_descriptor_in_append_mode_keeps_its_content(tmp_path):
    path = tmp_path / "log"
    path.write_text("first\n")
    with path.open("a") as file:
        (link := tmp_path / "link").symlink_to(f"/dev/fd/{file.fileno()}")
        write_output(link, "second\n")
    assert path.read_text() == "first\nsecond\n"


def test_ignored_sighup_stays_ignored(tmp_path):
    previous = signal.signal(signal.SIGHUP, signal.SIG_IGN)
    try:
        with open_output(tmp_path / "rows.csv", None):
            assert signal.getsignal(signal.SIGHUP) == signal.SIG_IGN
    finally:
        signal.signal(signal.SIGHUP, previous)
