import resource
import subprocess
import sys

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
