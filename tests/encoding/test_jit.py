import errno
import fcntl
import os
import resource
import subprocess
import sys

import pytest

from shardwire import encoding
from shardwire.encoding import jit

COUNT_COMPILATIONS = """
from shardwire.encoding import jit
jit.warm_up()
print(sum(len(entry._dispatcher.stats.cache_misses) for entry in jit._KERNELS))
"""
RUN_ONE_KERNEL = """
from shardwire import encoding
print(encoding.count_selected_rows(encoding.select_all_rows([7]))[0])
"""


def test_second_process_compiles_nothing():
    encoding.warm_up()
    assert int(subprocess.check_output([sys.executable, "-c", COUNT_COMPILATIONS])) == 0


def test_cache_of_another_processor_type_is_cold():
    encoding.warm_up()
    script = "from shardwire.encoding import jit; print(jit._KERNELS[-1].list_cache_files())"
    outputs = [
        subprocess.check_output([sys.executable, "-c", script], env=os.environ | variables).strip()
        for variables in ({}, {"NUMBA_CPU_NAME": "generic"})
    ]
    assert outputs[0] != b"[]"
    assert outputs[1] == b"[]"


def test_program_that_has_used_numba_compiles_for_its_own_target(tmp_path, monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path))
    script = f"import numba; numba.njit(lambda: 0)()\n{RUN_ONE_KERNEL}"
    assert int(subprocess.check_output([sys.executable, "-c", script])) == run_one_kernel() == 7
    # warm_up looks for a kernel's files, so a directory must not have those of another target.
    assert len(list(tmp_path.rglob("*.nbi"))) == len(list(tmp_path.rglob("*.nbc")))


@pytest.mark.parametrize("error_number", [errno.ENOLCK, errno.ENOSYS], ids=errno.errorcode.get)
def test_kernels_load_on_a_file_system_without_flock(monkeypatch, error_number):
    def fail_flock(file, operation):
        raise OSError(error_number, os.strerror(error_number))

    monkeypatch.setattr(fcntl, "flock", fail_flock)
    jit.warm_up()
    assert all(entry._entry_point for entry in jit._KERNELS)


def test_cache_falls_back_when_a_directory_is_not_writable(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "file"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    assert jit._find_cache_root.__wrapped__().parent == tmp_path / "cache"


def run_one_kernel(**options):
    return int(subprocess.check_output([sys.executable, "-B", "-c", RUN_ONE_KERNEL], **options))


def test_truncated_cache_files_are_replaced(tmp_path, monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path))
    assert run_one_kernel() == 7
    for pattern, size in [("*.nbc", 0), ("*.nbi", 40)]:
        [path] = tmp_path.rglob(pattern)
        path.write_bytes(path.read_bytes()[:size])
        assert run_one_kernel() == 7
        assert path.stat().st_size > size


def test_kernel_runs_when_its_cache_file_cannot_be_written(tmp_path, monkeypatch):
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path))
    assert (
        run_one_kernel(preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (64, 64))) == 7
    )
    assert list(tmp_path.rglob("*.nbc")) == []


def test_non_blocking_lock_does_not_wait_for_its_holder(tmp_path, monkeypatch):
    monkeypatch.setattr(jit.time, "sleep", lambda seconds: pytest.fail("waited for the lock"))
    path = tmp_path / "kernel.lock"
    with (
        jit._lock_file(path, fcntl.LOCK_EX),
        pytest.raises(BlockingIOError),
        jit._lock_file(path, fcntl.LOCK_EX | fcntl.LOCK_NB, timeout=60),
    ):
        pass
