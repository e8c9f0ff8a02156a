"""Defects of the client, the command line and the file formats.

Each test asserts the documented behavior. Its `control` parameter omits the trigger and passes.
"""

import os
import shutil
import signal
import stat
import subprocess
import sys
import time
import uuid
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import numpy as np
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shardwire

COMPACTION_SECONDS = 30
COMMAND = [sys.executable, "-m", "shardwire"]

with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


@pytest.fixture(scope="module")
def platform():
    with shardwire.LocalPlatform({"lab": 3}) as platform:
        yield platform


@pytest.fixture
def client(platform, monkeypatch):
    monkeypatch.setenv("SHARDWIRE_PROFILE", str(platform.get_profile_path("lab")))
    with shardwire.connect() as client:
        yield client


@pytest.fixture
def name():
    return f"array_{uuid.uuid4().hex}"


def run_command(*arguments):
    command = [*COMMAND, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, check=False)


def check_command(*arguments):
    result = run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result


@with_control
@pytest.mark.parametrize("container", ["numpy", "pandas"])
def test_stream_with_reused_buffer_keeps_each_batch(client, name, container, has_trigger):
    """A5: a stream's batch has the values that it had when the producer yielded it."""

    def generate_arrays():
        buffer = np.empty(1000)
        for index in range(5):
            buffer[:] = index
            yield {"x": buffer if has_trigger else buffer.copy()}

    def generate_frames():
        frame = pd.DataFrame({"x": np.zeros(1000), "y": np.arange(1000)})
        for index in range(5):
            frame.loc[:, "x"] = float(index)
            yield frame if has_trigger else frame.copy()

    client.write(name, generate_arrays() if container == "numpy" else generate_frames())
    assert client.read(name).read_all()["x"].unique().to_pylist() == [0, 1, 2, 3, 4]


@with_control
def test_load_keeps_int96_timestamps_outside_nanosecond_range(client, name, tmp_path, has_trigger):
    """A5, C6: Spark, Hive and Impala write INT96. The load must be exact or fail."""
    values = list(map(datetime.fromisoformat, ["9999-12-31", "0001-01-01", "2020-01-01"]))
    path = tmp_path / "part-00000.parquet"
    pq.write_table(
        pa.table({"valid_to": values}),
        path,
        use_deprecated_int96_timestamps=has_trigger,
        store_schema=False,
    )
    if run_command("load", name, path).returncode == 2 and has_trigger:
        return
    assert client.read(name).read_all()["valid_to"].to_pylist() == values


@with_control
def test_pinned_version_is_readable_by_keys_after_compaction(client, name, has_trigger):
    """A10, A15: compaction changes no version ID, and a pinned version stays readable."""
    client.write(name, {"id": np.arange(1_000_000)})
    client.delete(name, where="id % 2 = 1")
    for index in range(100):
        client.write(name, {"id": [-1 - index]}, mode="append")
    time.sleep(COMPACTION_SECONDS)
    selection = {"keys": {"id": [2, 4]}} if has_trigger else {"where": "id IN (2, 4)"}
    with client.pin_version(name) as pinned:
        reader = client.read(name, version=pinned.version, **selection)
        assert reader.read_all()["id"].to_pylist() == [2, 4]


def create_nanosecond_frame():
    times = [1_700_000_000_000_000_000 + offset for offset in (0, 1, 2, 1001)]
    return pl.DataFrame({"t": pl.Series(times, dtype=pl.Datetime("ns")), "id": range(4)})


@with_control
def test_dict_of_polars_series_keeps_nanoseconds(client, name, has_trigger):
    """A5: the error for a single column tells the user to pass {'column_name': data}."""
    frame = create_nanosecond_frame()
    client.write(name, {"t": frame["t"]} if has_trigger else frame.select("t"))
    assert client.read(name).read_all()["t"].combine_chunks().equals(frame["t"].to_arrow())


@with_control
def test_polars_series_keys_select_their_own_rows(client, name, has_trigger):
    """A14: keys compare exactly."""
    frame = create_nanosecond_frame()
    client.write(name, frame)
    keys = {"t": frame["t"][2:]} if has_trigger else frame.select("t")[2:]
    assert client.read(name, keys=keys).read_all()["id"].to_pylist() == [2, 3]


@with_control
def test_appended_enum_value_reads_back_in_polars(client, name, has_trigger):
    """A5, A6: values that the first dictionary lacks follow its own."""
    categories = ["a", "b", "c"]
    first_type = pl.Enum(categories[:2] if has_trigger else categories)
    client.write(name, pl.DataFrame({"s": pl.Series(["a", "b"], dtype=first_type)}))
    appended = pl.DataFrame({"s": pl.Series(["c", "a"], dtype=pl.Enum(categories))})
    client.write(name, appended, mode="append")
    assert pl.DataFrame(client.read(name))["s"].to_list() == ["a", "b", "c", "a"]


@with_control
def test_load_refuses_unclosed_quote_before_last_chunk(client, name, tmp_path, has_trigger):
    """C8: a quote that is never closed is an error. The trigger puts it before byte 4 MiB."""
    path = tmp_path / "rows.csv"
    leading_row_count = 1_000_000 if has_trigger else 1_100_000
    path.write_text("a,b\n" + "x,y\n" * leading_row_count + 'x,"abc\n' + "x,y\n" * 100_000)
    result = run_command("load", name, path)
    assert result.returncode == 2, result.stdout


@with_control
def test_keys_file_selects_by_its_own_columns(client, name, tmp_path, has_trigger):
    """A13: --keys keeps the rows that equal a row of the file, wherever the file is."""
    client.write(name, {"id": [1, 1, 2], "day": ["mon", "tue", "mon"]})
    keys_path = tmp_path / ("day=mon" if has_trigger else "mon") / "keys.csv"
    keys_path.parent.mkdir()
    keys_path.write_text("id\n1\n")
    check_command("export", name, tmp_path / "rows.parquet", "--keys", keys_path)
    assert pq.read_table(tmp_path / "rows.parquet")["day"].to_pylist() == ["mon", "tue"]


@with_control
def test_failed_reader_never_reports_the_end_of_the_rows(client, name, has_trigger):
    """A9: a reader never returns fewer rows. `cast` returns a native pyarrow reader."""
    client.write(name, {"x": np.arange(3_000_000)})
    source = client.read(name)
    reader = source.cast(pa.schema([("x", pa.float64())])) if has_trigger else source
    reader.read_next_batch()
    source.close()
    for _ in range(2):
        with pytest.raises(shardwire.InvalidRequestError):
            reader.read_all()


def check_fork_script(script, name, directory):
    """Run script with a private kernel cache, and kill its process group afterward.

    A forked child can inherit a lock on the cache, which would block unrelated processes.
    """
    default_cache = Path(shardwire.__file__).parent / "encoding" / "__pycache__"
    for cache in Path(os.environ.get("NUMBA_CACHE_DIR", default_cache)).glob("shardwire-kernels-*"):
        shutil.copytree(cache, directory / cache.name)
    environment = os.environ | {"NUMBA_CACHE_DIR": str(directory)}
    command = [sys.executable, "-c", script, name]
    with subprocess.Popen(command, env=environment, start_new_session=True) as process:
        try:
            assert process.wait(60) == 0, "see the script's standard error"
        finally:
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


FORK_POOL_SCRIPT = """
import multiprocessing, os, subprocess, sys, threading, time
import shardwire

def read_rows():
    shardwire.connect().read(sys.argv[1]).read_all()

def has_open_lock_file():
    paths = [os.path.realpath(entry.path) for entry in os.scandir("/proc/self/fd")]
    return any(path.endswith(".lock") for path in paths)

thread = threading.Thread(target=read_rows, daemon=True)
thread.start()
while thread.is_alive():
    try:
        if {forks_during_read} and has_open_lock_file():
            break
    except FileNotFoundError:
        pass
    time.sleep(0.001)
# The worker stays idle, and never uses Shardwire.
with multiprocessing.get_context("fork").Pool(1):
    command = [sys.executable, "-m", "shardwire", "export", sys.argv[1], "-"]
    subprocess.run(command, stdout=subprocess.DEVNULL, timeout=20, check=True)
"""


@with_control
def test_fork_during_first_read_does_not_block_other_processes(client, name, tmp_path, has_trigger):
    """C1: a process pool starts while another thread loads a kernel for its first read."""
    client.write(name, {"x": np.arange(1000)})
    check_fork_script(FORK_POOL_SCRIPT.format(forks_during_read=has_trigger), name, tmp_path)


FORK_EXIT_SCRIPT = """
import os, sys, time
import shardwire

client, name = shardwire.connect(), sys.argv[1]
with client.pin_version(name) as pinned:
    if not (pid := os.fork()):
        {exit_function}(0)
    os.waitpid(pid, 0)
    client.drop(name)
    time.sleep(10)
    client.read(name, version=pinned.version).read_all()
"""


@with_control
def test_exit_of_forked_child_keeps_the_parents_pin(client, name, tmp_path, has_trigger):
    """C1, A10: the pin lasts until the parent leaves the block."""
    client.write(name, {"x": [1]})
    script = FORK_EXIT_SCRIPT.format(exit_function="sys.exit" if has_trigger else "os._exit")
    check_fork_script(script, name, tmp_path)


FORK_READER_SCRIPT = """
import multiprocessing, sys
import shardwire

def read_rows():
    try:
        reader.read_all()
    except shardwire.ShardwireError:
        pass

client = shardwire.connect(timeout=5)
# Load the kernels, so that the child inherits no lock on their cache.
client.read(sys.argv[1]).read_all()
reader = client.read(sys.argv[1])
if {is_started}:
    reader.read_next_batch()
child = multiprocessing.get_context("fork").Process(target=read_rows, daemon=True)
child.start()
child.join(20)
assert not child.is_alive(), "read_all() still blocks after 20 s with timeout=5"
"""


@with_control
def test_inherited_reader_finishes_or_fails(client, name, tmp_path, has_trigger):
    """C1: clients survive fork, and `timeout` bounds a read that makes no progress."""
    client.write(name, {"x": np.arange(30_000_000)})
    check_fork_script(FORK_READER_SCRIPT.format(is_started=has_trigger), name, tmp_path)


INTERRUPT_HANDLER_SCRIPT = """
import signal, time

signal.signal(signal.SIGINT, lambda *_: None)
print("ready", flush=True)
time.sleep(3)
print("finished", flush=True)
raise SystemExit(42)
"""


@with_control
def test_pin_run_waits_for_command_that_handles_interrupt(client, name, has_trigger):
    """C5: a shell, IPython or a job that saves a checkpoint continues after Ctrl-C."""
    client.write(name, {"x": [1]})
    command = [*COMMAND, "pin", name, "--run", sys.executable, "-c", INTERRUPT_HANDLER_SCRIPT]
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


@pytest.mark.parametrize("mode", [0o600, 0o644], ids=["trigger", "control"])
def test_export_keeps_mode_of_replaced_file(client, name, tmp_path, mode):
    """C6: replacing a private file must not make the rows readable by other users."""
    client.write(name, {"x": [1]})
    path = tmp_path / "rows.csv"
    path.touch()
    path.chmod(mode)
    subprocess.run([*COMMAND, "export", name, path], umask=0o022, timeout=60, check=True)
    assert oct(stat.S_IMODE(path.stat().st_mode)) == oct(mode)


@pytest.mark.parametrize("output_path", ["/dev/stdout", "-"], ids=["trigger", "control"])
def test_export_to_standard_output_has_only_rows(client, name, output_path):
    client.write(name, {"x": ["a"]})
    assert check_command("export", name, output_path, "--format", "csv").stdout == '"x"\n"a"\n'


@pytest.mark.parametrize(
    ("suffix", "column_name"),
    [
        ("parquet.gz", "city"),
        ("arrow.zst", "city"),
        ("tsv", "city, state"),
        pytest.param("tsv.gz", "city", id="control"),
    ],
)
def test_export_can_be_appended(client, name, tmp_path, suffix, column_name):
    """C7: an array's export can always be appended to it. Refusing the export is also right."""
    client.write(name, {column_name: ["Austin, TX", "Reno, NV"], "count": [1, 2]})
    path = tmp_path / f"rows.{suffix}"
    if run_command("export", name, path).returncode != 2:
        check_command("load", name, path, "--mode", "append")


@pytest.mark.parametrize(
    "values",
    [
        pytest.param(["2020-01-01 00:00:00", "2020-01-01 00:00:00.5"], id="fractional_second"),
        pytest.param(["A17", "17"], id="digits_after_text"),
        pytest.param(["1", "0.5"], id="control"),
    ],
)
def test_load_widens_types_across_files(client, name, tmp_path, values):
    """C8: the same rows load from one file."""
    paths = [tmp_path / f"{index}.csv" for index in range(len(values))]
    for path, value in zip(paths, values, strict=True):
        path.write_text(f"x,y\n{value},1\n")
    check_command("load", name, *paths)


@pytest.mark.parametrize("category_count", [300, 100], ids=["trigger", "control"])
def test_load_accepts_categoricals_of_different_sizes(client, name, tmp_path, category_count):
    """A5, C6: pandas chooses the index type of each file from its number of categories."""
    paths = [tmp_path / "0.parquet", tmp_path / "1.parquet"]
    for path, count in zip(paths, (3, category_count), strict=True):
        pd.DataFrame({"s": pd.Categorical([f"s{i}" for i in range(count)])}).to_parquet(path)
    check_command("load", name, *paths)
