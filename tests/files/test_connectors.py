"""Defects of the client, the connectors, the file commands and the SQL parser.

Each test asserts the right behavior. Its `control` parameter omits the trigger and passes.
"""

import json
import os
import signal
import subprocess
import sys
import textwrap
import time
import uuid
from contextlib import suppress
from datetime import UTC, date, datetime
from decimal import Decimal

import duckdb
import numpy as np
import pandas as pd
import polars as pl
import psutil
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import shardwire

COMMAND = [sys.executable, "-m", "shardwire"]
LEVELS = ["low", "medium", "high", "unused"]

with_control = pytest.mark.parametrize("has_trigger", [True, False], ids=["trigger", "control"])


def list_cases(argument_names, control, **triggers):
    """Return a parametrization with the IDs `trigger_<keyword>` and `control`."""
    cases = {f"trigger_{key}": value for key, value in triggers.items()} | {"control": control}
    return pytest.mark.parametrize(argument_names, cases.values(), ids=list(cases))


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


def read_column(client, name, column):
    return client.read(name).read_all()[column].to_pylist()


def is_write_refused(client, name, data, **options):
    try:
        client.write(name, data, **options)
    except shardwire.InvalidRequestError:
        return True
    return False


def write_script(directory, source):
    path = directory / "script.py"
    path.write_text(textwrap.dedent(source))
    return path


@with_control
def test_polars_object_column_is_stored_or_refused(client, name, has_trigger):
    """A5: Polars gives a list of UUIDs the Object type, and exports it as memory addresses."""
    identifiers = [uuid.UUID(int=1), uuid.UUID(int=2)]
    frame = (pl.DataFrame if has_trigger else pd.DataFrame)({"id": identifiers})
    if is_write_refused(client, name, frame) and has_trigger:
        return
    assert read_column(client, name, "id") == identifiers


@list_cases("part", control="5 inch pipe", inch_mark='5" pipe')
def test_single_column_csv_gets_no_extra_row(client, name, tmp_path, part):
    """C6, A5: a quote inside an unquoted value is an ordinary character."""
    path = tmp_path / "rows.csv"
    path.write_text(f"part\nbolt\n{part}\nnut\n")
    check_command("load", name, path)
    assert read_column(client, name, "part") == ["bolt", part, "nut"]


@list_cases(
    "operand",
    control="level",
    coalesce="coalesce(level, 'low')",
    case="CASE WHEN id >= 0 THEN level END",
)
def test_ordered_dictionary_is_never_compared_as_text(client, name, operand):
    """Q6: only a cast to VARCHAR asks for alphabetical order, in which 'high' < 'medium'."""
    levels = pd.Categorical(["low", "medium", "high"], LEVELS, ordered=True)
    client.write(name, pd.DataFrame({"level": levels, "id": range(3)}))
    with suppress(shardwire.InvalidRequestError):
        client.delete(name, where=f"{operand} < 'medium'")
    assert "high" in read_column(client, name, "level")


@list_cases(
    "bound",
    control="'2026-01-02'",
    least="least('2026-01-02', now())",
    cast="date(time)::TIMESTAMPTZ",
)
def test_time_without_offset_is_refused_beside_local_zone(client, name, bound):
    """Q8: 05:00 in Tokyo is not before that day's midnight."""
    times = pa.array([datetime(2026, 1, 1, 20, tzinfo=UTC)], pa.timestamp("us", "Asia/Tokyo"))
    client.write(name, {"time": times})
    with suppress(shardwire.InvalidRequestError):
        assert client.delete(name, where=f"time < {bound}") == 0


@with_control
def test_staged_write_keeps_order_of_categories(client, name, has_trigger):
    """A6: `begin_write` keeps the order and the unused values of a dictionary, as `write` does."""
    levels = pd.Categorical(["high", "low", "medium"] * 10, LEVELS, ordered=True)
    table = pa.table(pd.DataFrame({"level": levels, "id": np.arange(30)}))
    if has_trigger:
        with client.begin_write(name, table.schema, shard_count=3) as write:
            write.commit([client.stage_shard(write.handle, index, table) for index in range(3)])
    else:
        client.write(name, [table] * 3)
    client.update(name, {"level": "'high'"}, where="id = 1")
    column = client.read(name).read_pandas()["level"]
    assert (column.max(), list(column.cat.categories)) == ("high", LEVELS)


@with_control
def test_empty_first_shard_keeps_order_of_categories(client, name, has_trigger):
    """A6: shards may be empty, and `write` takes the dictionary of the first batch with rows."""
    table = pa.table({"level": pd.Categorical(["high", "low", "medium"], LEVELS, ordered=True)})
    shards = [table, table, table.schema.empty_table()]
    client.write_shards(name, shards[::-1] if has_trigger else shards)
    client.update(name, {"level": "'high'"}, where="level = 'high'")
    assert list(client.read(name).read_pandas()["level"].cat.categories) == LEVELS


@list_cases("new_value_count", control=8, overflow=9)
def test_new_values_keep_order_of_int8_categories(client, name, new_value_count):
    """A6: values that the first dictionary lacks follow its own. int8 has 128 indices."""
    categories = [f"level_{index:03}" for index in range(120)]
    levels = pd.Categorical(categories[::-1] * 3, categories, ordered=True)
    client.write(name, {"level": levels, "id": range(len(levels))})
    with suppress(shardwire.InvalidRequestError):
        client.update(name, {"level": "'new_' || id"}, where=f"id < {new_value_count}")
    column = client.read(name).read_pandas()["level"]
    assert list(column.cat.categories[: len(categories)]) == categories


@list_cases("source", control="strings", dictionary_reader="dictionaries", generator="generator")
def test_refused_write_consumes_no_rows(client, name, source):
    """A2: a `create` that raises ArrayExistsError has no effect, so an append can follow it."""
    values = pa.array(["a"] * 10)
    values = values.dictionary_encode() if source == "dictionaries" else values
    batches = [pa.record_batch({"x": values})] * 5
    client.write(name, batches[0])
    reader = pa.RecordBatchReader.from_batches(batches[0].schema, batches)
    data = (batch for batch in batches) if source == "generator" else reader
    with pytest.raises(shardwire.ArrayExistsError):
        client.write(name, data)
    if not is_write_refused(client, name, data, mode="append"):
        assert client.describe(name).row_count == 60


INTERRUPTED_CLIENT = """
    import faulthandler, random, signal, sys, time
    import shardwire

    name, has_trigger = sys.argv[1], sys.argv[2] == "True"
    client = shardwire.connect(timeout=2)
    # The timer raises KeyboardInterrupt through the handler that Python installs for SIGINT.
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    for interrupt_count in range(3000):
        faulthandler.dump_traceback_later(15, exit=True)
        print(interrupt_count, flush=True)
        # An interrupt closes its connection. These calls open one to each node.
        for _ in range(6):
            client.describe(name)
        try:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(0.0001, 0.002))
            end_time = time.monotonic() + 0.1
            while time.monotonic() < end_time:
                client.describe(name) if has_trigger else time.sleep(0.001)
        except KeyboardInterrupt:
            pass
"""


@with_control
def test_client_works_after_keyboard_interrupt(client, name, tmp_path, has_trigger):
    """C1: `timeout` bounds each request, also after Ctrl-C has interrupted an earlier one."""
    client.write(name, {"x": [1]})
    command = [sys.executable, write_script(tmp_path, INTERRUPTED_CLIENT), name, str(has_trigger)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200, check=False)
    interrupt_count = result.stdout.split()[-1]
    assert result.returncode == 0, f"after {interrupt_count} interrupts: {result.stderr[-900:]}"


BACKGROUND_WRITER = """
    import sys, threading, time
    import shardwire

    def write_rows():
        time.sleep(1)
        client.write(sys.argv[1], {"x": range(10)}, mode="replace")

    client = shardwire.connect()
    client.write(sys.argv[1], {"x": [0]})
    thread = threading.Thread(target=write_rows)
    thread.start()
    if sys.argv[2] == "False":
        thread.join()
"""


@with_control
def test_thread_writes_after_main_thread_has_returned(client, name, tmp_path, has_trigger):
    """C1, C3: Python waits for a thread that is not a daemon, and the script exits with 0."""
    command = [sys.executable, write_script(tmp_path, BACKGROUND_WRITER), name, str(has_trigger)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60, check=True)
    assert client.describe(name).row_count == 10, result.stderr[-200:]


@with_control
def test_parquet_load_has_bounded_memory(client, name, tmp_path, has_trigger):
    """C6: `load` uses about 1 GB, also if the first rows of a text column are null."""
    max_resident_bytes, text = 3 * 10**9, "x" * 8000
    table, path = pa.table({"text": [text] * 10_000}), tmp_path / "rows.parquet"
    with pq.ParquetWriter(path, table.schema) as writer:
        writer.write_table(pa.table({"text": [None if has_trigger else text] * 300}, table.schema))
        for _ in range(50):
            writer.write_table(table)
    process, resident_bytes = psutil.Popen([*COMMAND, "load", name, path]), 0
    while process.poll() is None and resident_bytes < max_resident_bytes:
        with suppress(psutil.Error):
            resident_bytes = max(resident_bytes, process.memory_info().rss)
        time.sleep(0.02)
    if process.poll() is None:
        process.kill()
    assert (process.wait(), resident_bytes < max_resident_bytes) == (0, True), resident_bytes


DASK_ANALYSIS = """
    import resource, sys
    from functools import partial
    import dask.dataframe as dd
    import distributed
    import shardwire

    def read_rows(client, name, version, closes_client, rows):
        frame = client.read(name, rows=rows, version=version).read_pandas()
        if closes_client:
            client.close()
        return frame

    if __name__ == "__main__":
        name, has_trigger = sys.argv[1], sys.argv[2] == "True"
        # The default soft limit of systemd services and login sessions.
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (1024, hard_limit))
        client = shardwire.connect(timeout=10)
        with (
            distributed.LocalCluster(
                n_workers=1, threads_per_worker=2, host="127.0.0.1", dashboard_address=None
            ) as cluster,
            distributed.Client(cluster),
            client.pin_version(name) as pinned,
        ):
            partitions = client.list_partitions(name, version=pinned.version, target_bytes=16_000)
            frame = dd.from_map(
                partial(read_rows, client, name, pinned.version, not has_trigger),
                [partition.rows for partition in partitions],
                meta=pinned.schema.empty_table().to_pandas(),
            )
            print(frame["x"].sum().compute())
"""


@with_control
def test_dask_worker_reads_a_thousand_partitions(client, name, tmp_path, has_trigger):
    """C1, C10: the pattern of examples/dask_analysis.py works on dask.distributed."""
    client.write(name, {"x": np.ones(2_000_000, np.int64)})
    command = [sys.executable, write_script(tmp_path, DASK_ANALYSIS), name, str(has_trigger)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=200, check=False)
    assert result.stdout == "2000000\n", result.stderr[-300:]


@list_cases(
    "values",
    control=[datetime(2026, 1, 1), datetime(2026, 1, 1, 8, 30)],
    date_and_timestamp=[date(2026, 1, 1), datetime(2026, 1, 1, 8, 30)],
    zones=[datetime(2026, 1, 1), pd.Timestamp("2026-01-01 08:30+09:00").to_pydatetime()],
    nanoseconds=[pd.Timestamp(1), pd.Timestamp(2)],
)
def test_pandas_index_keeps_times_or_is_refused(client, name, values):
    """A5: an index has the checks of a column."""
    frame = pd.DataFrame({"x": [1, 2]}, pd.Index(values, dtype=object, name="time"))
    if not is_write_refused(client, name, frame):
        assert read_column(client, name, "time") == values


@list_cases(
    ("expression", "expected"),
    control=("5::UHUGEINT", "5"),
    uhugeint=(f"{2**128 - 1}::UHUGEINT", str(2**128 - 1)),
    timetz=("'12:00:00+05'::TIMETZ", "12:00:00+05:00"),
)
def test_duckdb_values_are_stored_or_refused(client, name, expression, expected):
    """A5: DuckDB's default Arrow export changes these values."""
    if not is_write_refused(client, name, duckdb.sql(f"SELECT {expression} AS x")):
        assert str(read_column(client, name, "x")[0]) == expected


@list_cases("number_type", control=np.float32, float16=np.float16)
def test_list_of_numpy_floats_and_integers_keeps_fractions(client, name, number_type):
    """A5: for example `[value if is_valid else 0 for ...]`."""
    if not is_write_refused(client, name, {"x": [number_type(0.5), 0]}):
        assert read_column(client, name, "x") == [0.5, 0]


@list_cases(
    ("vector", "expected"),
    control=(np.array([1.0, 2.0]), "[1.0, 2.0]"),
    nan=(np.array([1.0, np.nan]), "[1.0, nan]"),
    masked=(np.ma.array([1.0, 2.0], mask=[False, True]), "[1.0, None]"),
)
def test_pandas_vectors_keep_their_elements(client, name, vector, expected):
    """A5: the same rows as a 2-D array give `expected`."""
    client.write(name, {"x": vector.reshape(1, 2)})
    client.write(name, pd.DataFrame({"x": [vector]}), mode="append")
    assert list(map(str, read_column(client, name, "x"))) == [expected] * 2


@with_control
def test_load_refuses_invalid_utf8_in_parquet_strings(client, name, tmp_path, has_trigger):
    """A5, C7: one accepted row must not make the array unreadable in pandas."""
    client.write(name, {"city": ["Reno"]})
    text = "Orléans".encode("latin-1" if has_trigger else "utf-8")
    path = tmp_path / "rows.parquet"
    pq.write_table(pa.table({"city": pa.array([text]).view(pa.string())}), path)
    assert run_command("load", name, path, "--mode", "append").returncode in (0, 2)
    assert client.read(name).read_pandas()["city"].tolist() in (["Reno"], ["Reno", "Orléans"])


@list_cases(
    ("time_format", "text", "expected"),
    control=("%d/%m/%Y %H:%M %z", "01/02/2024 10:00 -0500", "2024-02-01 15:00"),
    zone_name=("%d/%m/%Y %H:%M %Z", "01/02/2024 10:00 EST", "2024-02-01 15:00"),
    iso_week=("%G-W%V-%u", "2024-W05-3", "2024-01-31"),
    day_before_month=("%Y-%d-%m", "2024-03-04", "2024-04-03"),
)
def test_timestamp_format_applies_or_fails(client, name, tmp_path, time_format, text, expected):
    """C8: a time is never silently misread."""
    path = tmp_path / "rows.csv"
    path.write_text(f"id,time\n1,{text}\n")
    result = run_command("load", name, path, "--timestamp-format", time_format)
    if result.returncode == 0 and not result.stderr:
        column = client.read(name).read_all()["time"].cast(pa.timestamp("s", "UTC"))
        assert column[0].as_py() == datetime.fromisoformat(expected).replace(tzinfo=UTC)


@list_cases(
    ("text", "mode"),
    control=("0.12345678901234567890123", "replace"),
    append=("9007199254740993", "append"),
    zero_fraction=("123456789012345678.00", "replace"),
    cents=("99999999999999.99", "replace"),
    exponent=("1.2345678901234567890123e5", "replace"),
)
def test_load_warns_about_rounded_numbers(client, name, tmp_path, text, mode):
    """C8: `load` warns about numbers with more digits than float64 holds."""
    client.write(name, {"id": [0], "x": [0.5]})
    path = tmp_path / "rows.csv"
    path.write_text(f"id,x\n1,{text}\n")
    result = run_command("load", name, path, "--mode", mode)
    if not result.stderr:
        assert Decimal(str(read_column(client, name, "x")[-1])) == Decimal(text)


@list_cases("first_text", control="0.5", restart="100")
def test_restarted_load_warns_about_rounded_numbers(client, name, tmp_path, first_text):
    """C8: the second attempt of `load` has the warnings of a first one."""
    path = tmp_path / "rows.csv"
    path.write_text("id,x\n" + f"1,{first_text}\n" * 1_000_000 + "2,0.12345678901234567890123\n")
    assert "rounds" in check_command("load", name, path).stderr


@with_control
def test_load_reads_or_refuses_concatenated_arrow_streams(client, name, tmp_path, has_trigger):
    """C6: `export - --format arrows >> FILE`, run twice, must not load as half of its rows."""
    client.write(name, {"x": [1, 2, 3]})
    paths = [tmp_path / "0.arrows", tmp_path / ("0.arrows" if has_trigger else "1.arrows")]
    for path in paths:
        with path.open("ab") as file:
            command = [*COMMAND, "export", name, "-", "--format", "arrows"]
            subprocess.run(command, stdout=file, timeout=60, check=True)
    if run_command("load", name, *set(paths), "--mode", "replace").returncode != 2:
        assert read_column(client, name, "x") == [1, 2, 3] * 2


@list_cases("subdirectory", control="", subdirectory="HIVE_UNION_SUBDIR_1")
def test_partition_applies_to_files_in_subdirectories(client, name, tmp_path, subdirectory):
    """C7: Hive partition directories in the given paths become columns."""
    paths = [tmp_path / "year=2025/0.parquet", tmp_path / "year=2026" / subdirectory / "0.parquet"]
    for path in paths:
        path.parent.mkdir(parents=True)
        pq.write_table(pa.table({"x": [1]}), path)
    if run_command("load", name, *paths).returncode != 2:
        assert read_column(client, name, "year") == [2025, 2026]


@with_control
def test_load_verifies_parquet_page_checksums(client, name, tmp_path, has_trigger):
    """C6 (no explicit promise): a page that fails the file's own CRC must not load."""
    path, values = tmp_path / "rows.parquet", [1_000_001, 1_000_002, 1_000_003]
    options = {"compression": "none", "use_dictionary": False, "write_page_checksum": True}
    pq.write_table(pa.table({"x": values}), path, **options)
    content = bytearray(path.read_bytes())
    content[content.index(np.array(values).tobytes())] ^= 2 * has_trigger
    path.write_bytes(content)
    if run_command("load", name, path).returncode != 2 or not has_trigger:
        assert read_column(client, name, "x") == values


@with_control
def test_unrepresentable_key_in_file_matches_nothing(client, name, tmp_path, has_trigger):
    """A14: `--keys` selects the same rows as `keys=`, also if the file has all columns."""
    columns = {"time": pa.array([1, 2], pa.timestamp("s"))}
    client.write(name, columns if has_trigger else columns | {"id": [1, 2]})
    keys = pa.table({"time": pa.array([1000, 2500], pa.timestamp("ms"))})
    assert len(client.read(name, keys=keys).read_all()) == 1
    pq.write_table(keys, path := tmp_path / "keys.parquet")
    assert len(check_command("export", name, "-", "--keys", path).stdout.splitlines()) == 2


@with_control
def test_export_of_minimum_timestamp_can_be_appended(client, name, tmp_path, has_trigger):
    """C7: pd.Timestamp.min is a common sentinel."""
    client.write(name, {"time": [pd.Timestamp.min if has_trigger else pd.Timestamp.max]})
    if run_command("export", name, path := tmp_path / "rows.csv").returncode != 2:
        check_command("load", name, path, "--mode", "append")


@list_cases("signal_number", control=signal.SIGINT, sigterm=signal.SIGTERM, sighup=signal.SIGHUP)
def test_stopped_export_leaves_no_file(client, name, tmp_path, signal_number):
    """C6 (no explicit promise): `timeout`, Slurm and a closed terminal send these signals."""
    client.write(name, {"x": np.arange(20_000_000)})
    process = subprocess.Popen(
        [*COMMAND, "export", name, tmp_path / "rows.csv.gz"],
        preexec_fn=lambda: signal.signal(signal_number, signal.SIG_DFL),
    )
    while not os.listdir(tmp_path) and process.poll() is None:
        time.sleep(0.01)
    time.sleep(0.2)
    process.send_signal(signal_number)
    assert process.wait(60) != 0
    client.drop(name)
    assert os.listdir(tmp_path) == []


@list_cases("columns", control="min(x) AS x, max(x) AS y", duplicate="min(x) AS x, max(x) AS x")
def test_json_result_has_every_column(client, name, columns):
    """C4: `SELECT *, x * 2 AS x` has two columns with one name, and so has this query."""
    client.write(name, {"x": [1, 2]})
    result = run_command("query", f"SELECT {columns} FROM {name}", "--json")
    if result.returncode != 2:
        assert list(json.loads(result.stdout)[0].values()) == [1, 2]


@list_cases("options", control=["--where", "x +"], usage=["--limit", "many"])
def test_usage_error_is_json(client, name, tmp_path, options):
    """C4: with --json, an error is one JSON value on standard error."""
    client.write(name, {"x": [1]})
    result = run_command("export", name, tmp_path / "rows.csv", "--json", *options)
    assert result.returncode == 2
    assert set(json.loads(result.stderr)) == {"error", "message"}


@list_cases(
    "day",
    control="date_trunc('day', time AT TIME ZONE 'Asia/Tokyo') AT TIME ZONE 'Asia/Tokyo'",
    third_argument="date_trunc('day', time, 'Asia/Tokyo')",
)
def test_date_trunc_applies_or_refuses_time_zone(client, name, day):
    """Q1, Q12: the third argument is PostgreSQL's. Ignoring it deletes other rows."""
    times = [datetime(2026, 1, 1, hour, tzinfo=UTC) for hour in (1, 20)]
    client.write(name, {"time": times, "day_in_tokyo": [1, 2]})
    with suppress(shardwire.InvalidRequestError):
        client.delete(name, where=f"{day} < '2026-01-02 00:00+09:00'")
    assert 2 in read_column(client, name, "day_in_tokyo")


@list_cases(
    ("expression", "expected"),
    control=("CAST(DATE '2026-01-01' AS VARCHAR)", "2026-01-01"),
    offset=("DATE '2026-01-01 23:00:00-05:00'", date(2026, 1, 1)),
    cast=("DATE '2026-01-01'::VARCHAR", "2026-01-01"),
)
def test_typed_literal_equals_that_of_duckdb(client, name, expression, expected):
    """Q1: the syntax is DuckDB's."""
    assert duckdb.sql(f"SELECT {expression}").fetchall() == [(expected,)]
    client.write(name, {"x": [1]})
    with suppress(shardwire.InvalidRequestError):
        assert client.query(f"SELECT {expression} FROM {name}")[0].to_pylist() == [expected]


@list_cases(
    "clause",
    control="WHERE x BETWEEN 1",
    between="WHERE x BETWEEN 1 5",
    empty_item="WHERE x IN (7,,3)",
    case_without_then="WHERE CASE WHEN x = 1 TRUE END",
    extra_argument="WHERE mod(x, 2, 3) = 1",
    two_directions="ORDER BY x ASC DESC",
    clause_order="LIMIT 3 WHERE x > 1",
    empty_group_by="GROUP BY",
)
def test_malformed_sql_is_refused(client, name, clause):
    """Q1: unlisted syntax raises InvalidRequestError."""
    client.write(name, {"x": [1, 2, 3]})
    with pytest.raises(shardwire.InvalidRequestError):
        client.query(f"SELECT x FROM {name} {clause}")


@with_control
def test_outbound_rate_is_zero_without_receivers(has_trigger):
    """O14, T9: the status page shows these fields of a pin."""
    with shardwire.LocalPlatform({"mother": 1, "lab": 2}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", {"x": np.random.default_rng(0).integers(0, 2**62, 8_000_000)})
        mother.limit_destination("lab", node_mbit=8)
        transfer = lab.pull("mother", "events")
        deadline = time.monotonic() + 30
        while not any(pin.bytes_per_second for pin in mother.list_outbound()):
            assert time.monotonic() < deadline
            time.sleep(0.2)
        if has_trigger:
            for node in platform.list_nodes("lab"):
                node.kill()
        else:
            transfer.cancel()
        time.sleep(20)
        assert not any(pin.bytes_per_second for pin in mother.list_outbound())


@list_cases("part", control="5 inch pipe", inch_mark='5" pipe')
def test_text_after_closing_quote_fails(client, name, tmp_path, part):
    """C8: the inch mark puts a chunk boundary inside the next value."""
    path = tmp_path / "rows.csv"
    path.write_text(f'id,part\n1,{part}\n2,"two\nlines"\n3,"large" nut\n')
    assert run_command("load", name, path).returncode == 2


@with_control
def test_append_with_another_order_is_refused(client, name, has_trigger):
    """A6 (a documented limit): the appended rows must not silently take the array's order."""
    client.write(name, {"level": pd.Categorical(["low", "high"], LEVELS, ordered=True)})
    levels = pd.Categorical(["low", "high"], LEVELS[:: -1 if has_trigger else 1], ordered=True)
    if not is_write_refused(client, name, {"level": levels}, mode="append"):
        assert client.read(name, rows=range(2, 4)).read_pandas()["level"].max() == levels.max()


@list_cases("value", control=0.5, nan=float("nan"), infinity=float("inf"))
def test_json_distinguishes_floats_from_null(client, name, value):
    """C4 (a documented limit)."""
    client.write(name, {"x": np.array([value])})
    assert json.loads(check_command("query", f"SELECT x FROM {name}", "--json").stdout) != [
        {"x": None}
    ]
