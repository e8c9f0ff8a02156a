import subprocess
import sys

from shardwire import encoding
from shardwire.encoding import jit

COUNT_COMPILATIONS = """
from shardwire.encoding import jit
jit.warm_up()
print(sum(len(entry._dispatcher.stats.cache_misses) for entry in jit._KERNELS))
"""


def test_second_process_compiles_nothing():
    encoding.warm_up()
    assert int(subprocess.check_output([sys.executable, "-c", COUNT_COMPILATIONS])) == 0


def test_cache_falls_back_when_a_directory_is_not_writable(tmp_path, monkeypatch):
    (tmp_path / "file").touch()
    monkeypatch.setenv("NUMBA_CACHE_DIR", str(tmp_path / "file"))
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    assert jit._find_cache_directory.__wrapped__().parent == tmp_path / "cache"
