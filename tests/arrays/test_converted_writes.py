"""Appends, upserts, files and keys convert a value if and only if it stays equal."""

from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from uuid import UUID

import duckdb
import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardwire import InvalidRequestError
from shardwire.cli.main import main
from tests.support.cases import list_cases

pytestmark = pytest.mark.clusters(lab=2)

MONEY_TYPE = pa.decimal128(15, 2)
INSTANT = datetime(2013, 1, 1, 10, tzinfo=UTC)


class ArrowStream:
    def __init__(self, table):
        self.__arrow_c_stream__ = table.__arrow_c_stream__


def run_main(*arguments):
    return main(list(map(str, arguments)))


def read_column(client, name, column="value"):
    return client.read(name).read_all()[column].to_pylist()


@pytest.fixture
def writers(client, array_name, tmp_path, capsys):
    """Each function adds a table's rows through one interface."""

    def write_file(table, *arguments):
        pq.write_table(table, path := tmp_path / "rows.parquet")
        if code := run_main(arguments[0], array_name, path, *arguments[1:]):
            assert code == 2
            raise InvalidRequestError(capsys.readouterr().err)

    def stage_table(table):
        schema = client.describe(array_name).schema
        with client.begin_write(array_name, schema, 1, mode="append") as write:
            write.commit([client.stage_shard(write.handle, 0, table)])

    def append_data(data):
        client.write(array_name, data, mode="append")

    def build_dict(table):
        return dict(zip(table.column_names, table.columns, strict=True))

    return [
        append_data,
        lambda table: append_data(build_dict(table)),
        lambda table: append_data(table.to_pandas(types_mapper=pd.ArrowDtype)),
        lambda table: append_data(ArrowStream(table)),
        lambda table: append_data([table[:0], table]),
        lambda table: client.write_shards(array_name, iter([table[:0], table]), mode="append"),
        stage_table,
        lambda table: client.upsert(array_name, table, on="id"),
        lambda table: client.upsert(array_name, build_dict(table), on="id"),
        lambda table: client.upsert(array_name, ArrowStream(table), on="id"),
        lambda table: write_file(table, "load", "--mode", "append"),
        lambda table: write_file(table, "upsert", "--on", "id"),
    ]


def create_array(client, name, value_type):
    client.write(name, pa.schema({"id": pa.int64(), "value": value_type}).empty_table())


EXACT_CASES = {
    "AN1": (pa.array([Decimal("0.35")], MONEY_TYPE), pa.float64(), [0.35]),
    "AN2": ([711.56, 12.1], MONEY_TYPE, [Decimal("711.56"), Decimal("12.1")]),
    "AN4-float64-to-int64": ([517.0, None], pa.int64(), None),
    "AN4-int64-to-int32": ([517], pa.int32(), None),
    "AN4-int64-to-float64": ([517], pa.float64(), None),
    "AN4-int64-to-decimal": ([517], MONEY_TYPE, None),
    "AN5-zone": (
        pa.array([INSTANT], pa.timestamp("us", "Etc/UTC")),
        pa.timestamp("s", "UTC"),
        None,
    ),
    "AN5-midnight": ([datetime(2013, 1, 1)], pa.date32(), [date(2013, 1, 1)]),
    "AN5-date": ([date(2013, 1, 1)], pa.timestamp("us"), [datetime(2013, 1, 1)]),
    "AN7": ([[5, 6], [7, 8]], pa.list_(pa.int32()), None),
    "only-nulls": (pa.nulls(1, pa.float64()), pa.dictionary(pa.int8(), pa.string()), None),
}


@pytest.mark.parametrize(("values", "data_type", "expected"), EXACT_CASES.values(), ids=EXACT_CASES)
def test_unchanged_value_is_stored(client, array_name, writers, values, data_type, expected):
    create_array(client, array_name, data_type)
    values = pa.array(values)
    for index, write_table in enumerate(writers):
        write_table(pa.table({"id": range(10 * index, 10 * index + len(values)), "value": values}))
    assert read_column(client, array_name) == len(writers) * (expected or values.to_pylist())


INEXACT_CASES = {
    "AN2": ([0.35000000000000003], MONEY_TYPE, "0.35000000000000003"),
    "AR3": ([Decimal("131072.1")], pa.float32(), "131072.1"),
    "EN4-nanoseconds": (
        pa.array([[1_234]], pa.list_(pa.time64("ns"))),
        pa.list_(pa.time64("us")),
        "00:00:00.000001234",
    ),
    "EN4-booleans": ([[True]], pa.list_(pa.float64()), "True"),
    "no-zone": ([datetime(2013, 1, 1)], pa.timestamp("us", "UTC"), "2013-01-01"),
}


@pytest.mark.parametrize(("values", "data_type", "text"), INEXACT_CASES.values(), ids=INEXACT_CASES)
def test_changed_value_is_refused(client, array_name, writers, values, data_type, text):
    create_array(client, array_name, data_type)
    for write_table in writers:
        with pytest.raises(InvalidRequestError, match=f"column 'value'.* the value {text}"):
            write_table(pa.table({"id": [1], "value": values}))
    assert read_column(client, array_name) == []


@list_cases("constant", trigger="0.3", control="0.3::DOUBLE")
def test_upsert_stores_a_decimal_as_the_nearest_float(client, array_name, constant):
    """EN11. DuckDB's constant 0.3 is a DECIMAL."""
    client.write(array_name, {"id": [1], "value": [0.5]})
    client.upsert(array_name, duckdb.sql(f"SELECT 1 AS id, {constant} AS value"), on="id")
    assert client.read(array_name, where="value = 0.3").read_all()["value"].to_pylist() == [0.3]


@pytest.mark.parametrize("step", [1, -1])
def test_decimal_and_float_keys_match_in_every_call(client, array_name, step):
    """AN1, EN11."""
    decimals = [Decimal(count) / 100 for count in range(1000)]
    stored, given = [list(map(float, decimals)), decimals][::step]
    client.write(array_name, {"rate": stored, "value": [1] * 1000})

    result = client.upsert(array_name, {"rate": given, "value": [2] * 1000}, on="rate")

    assert (result.updated_row_count, result.inserted_row_count) == (1000, 0)
    assert client.read(array_name, keys={"rate": given}).read_all()["rate"].to_pylist() == stored
    assert client.delete(array_name, keys={"rate": given[1:]}) == 999


def test_decimal_key_matches_no_float32_that_is_only_near(client, array_name):
    """AR3."""
    client.write(array_name, {"value": pa.array([0.1, 0.5], pa.float32())})
    with pytest.raises(InvalidRequestError, match=r"the value 0\.1"):
        client.upsert(array_name, {"value": [Decimal("0.1")]}, on="value")
    assert client.delete(array_name, keys={"value": [Decimal("0.1"), Decimal("0.5")]}) == 1


@list_cases("device_id", trigger=UUID(int=5), control="device-5")
def test_append_of_objects_fits_struct_with_uuid(client, array_name, device_id):
    """AR4."""
    first, second = {"id": device_id, "note": "new"}, {"id": device_id, "note": None}
    client.write(array_name, {"value": [first]})
    client.write(array_name, {"value": [second]}, mode="append")
    assert read_column(client, array_name) == [first, second]


def test_upsert_gives_null_column_of_first_batch_the_array_type(client, array_name):
    """AR9."""
    client.write(array_name, {"id": [1], "site": ["a"]})
    client.upsert(array_name, [{"id": [2], "site": [None]}, {"id": [3], "site": ["c"]}], on="id")
    assert read_column(client, array_name, "site") == ["a", None, "c"]


def test_later_batch_gets_the_array_type_and_not_that_of_the_first(client, array_name):
    create_array(client, array_name, pa.float64())
    client.upsert(
        array_name, iter([{"id": [1], "value": [1]}, {"id": [2], "value": [0.5]}]), on="id"
    )
    assert read_column(client, array_name) == [1, 0.5]


def test_append_follows_a_replaced_type(client, array_name):
    """The client remembers the types to which it converted the previous append."""
    for data_type, value in [(pa.int8(), 1.0), (pa.float32(), 0.5), (pa.float64(), 0.1)]:
        client.write(array_name, {"value": pa.array([], data_type)}, mode="replace")
        for _ in range(2):
            client.write(array_name, {"value": [value]}, mode="append")
        assert read_column(client, array_name) == [value, value]


def test_shards_may_reuse_the_dict_of_a_map(client, array_name):
    def generate_shards(labels):
        for labels["a"] in range(2):
            yield {"value": [labels]}

    create_array(client, array_name, pa.map_(pa.string(), pa.int8()))
    client.write_shards(array_name, generate_shards({}), mode="append")
    assert read_column(client, array_name) == [[("a", 0)], [("a", 1)]]


@pytest.mark.parametrize(
    ("text", "expected"),
    [("517.0", 517), ("-0.00", 0), ("1e+16", 10**16), ("9007199254740993.0", 2**53 + 1)],
)
def test_csv_converts_whole_number(client, array_name, tmp_path, text, expected):
    """AN4: pandas writes 517 as `517.0` if the integer column has a null."""
    create_array(client, array_name, pa.int64())
    (path := tmp_path / "day.csv").write_text(f"id,value\n1,{text}\n2,\n")
    assert run_main("upsert", array_name, path, "--on", "id") == 0
    assert run_main("load", array_name, path, "--mode", "append") == 0
    assert read_column(client, array_name) == 2 * [expected, None]


@pytest.mark.parametrize("text", ["517.5", "1.0000000000000000001", "1e19", "5.0.0", "5 kg"])
def test_csv_refuses_other_number(client, array_name, tmp_path, capsys, text):
    create_array(client, array_name, pa.int64())
    (path := tmp_path / "day.csv").write_text(f"id,value\n1,1.0\n2,{text}\n")
    assert run_main("load", array_name, path, "--mode", "append") == 2
    assert "column 'value'" in capsys.readouterr().err
    assert read_column(client, array_name) == []


@pytest.mark.parametrize(
    ("data_type", "rows"),
    [
        (pa.list_(pa.timestamp("s", "UTC")), [[INSTANT], [INSTANT, INSTANT]]),
        (pa.struct({"t": pa.time32("s")}), [{"t": time(1)}, None]),
        (pa.map_(pa.string(), pa.timestamp("s")), [[("a", datetime(2026, 1, 1))]]),
        (pa.list_(pa.decimal128(5, -2)), [[Decimal(1200)]]),
    ],
    ids=str,
)
def test_parquet_export_of_nested_values_can_be_appended(
    client, array_name, tmp_path, data_type, rows
):
    """AN6, EN7: Parquet has no seconds and no negative scale."""
    client.write(array_name, pa.table({"value": pa.array(rows, data_type)}))
    assert run_main("export", array_name, path := tmp_path / "export.parquet") == 0
    assert run_main("load", array_name, path, "--mode", "append") == 0
    assert read_column(client, array_name) == rows + rows


FLAT_COLUMNS = {
    **{f"int{bits}": pa.array([-5, None, 100], f"int{bits}") for bits in (8, 32, 64)},
    "uint64": pa.array([2**40, None, 0], pa.uint64()),
    "float32": pa.array([0.1, None, 1e20], pa.float32()),
    "float64": pa.array([0.1 + 0.2, None, 1e-7]),
    "decimal": pa.array([Decimal("711.56"), None, Decimal("-0.35")], MONEY_TYPE),
    "boolean": pa.array([True, None, False]),
    "text": pa.array(["007", None, "a,b"]),
    "category": pa.array(["b", None, "a"]).dictionary_encode(),
    "date32": pa.array([date(2013, 1, 1), None, date(1969, 1, 1)]),
    "date64": pa.array([date(2013, 1, 1), None, date(1969, 1, 1)], pa.date64()),
    "seconds": pa.array([INSTANT, None, INSTANT], pa.timestamp("s", "UTC")),
    "zoned": pa.array([INSTANT, None, INSTANT], pa.timestamp("ms", "Asia/Tokyo")),
    "local": pa.array([1, None, 10**18], pa.timestamp("ns")),
    "time32": pa.array([time(1, 2, 3), None, time(0)], pa.time32("s")),
    "time64": pa.array([time(1, 2, 3, 4), None, time(0)], pa.time64("us")),
    "nothing": pa.nulls(3),
    "no_text": pa.nulls(3, pa.string()),
}
OTHER_COLUMNS = {
    "fixed": pa.array([b"ab", None, b"\xff\0"], pa.binary(2)),
    "uuid": pa.array([UUID(int=5), None, UUID(int=6)]),
    "vector": pa.array([[0.1, 2], [3, 4], [5, 6]], pa.list_(pa.float32(), 2)),
    "list": pa.array([[1, None], None, []], pa.list_(pa.int16())),
    "struct": pa.array(
        [{"n": 1, "t": INSTANT}, None, {"n": None, "t": None}],
        pa.struct({"n": pa.int8(), "t": pa.timestamp("s", "UTC")}),
    ),
}


def save_rows(engine, reader, path):
    suffix = path.suffix[1:]
    if engine == "polars":
        getattr(pl.DataFrame(reader.read_all()), f"write_{suffix}")(path)
    elif engine == "duckdb":
        getattr(duckdb.from_arrow(reader.read_all()), f"write_{suffix}")(str(path))
    else:
        frame = reader.read_pandas() if engine == "pandas" else reader.read_all().to_pandas()
        getattr(frame, f"to_{suffix}")(path)


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize("engine", ["pandas", "arrow_to_pandas", "polars", "duckdb"])
def test_rows_that_an_engine_saved_return_to_their_array(
    client, array_name, tmp_path, engine, suffix
):
    table = pa.table({"id": range(3)} | FLAT_COLUMNS | (OTHER_COLUMNS if suffix != "csv" else {}))
    client.write(array_name, table)
    save_rows(engine, client.read(array_name), path := tmp_path / f"rows.{suffix}")

    assert run_main("upsert", array_name, path, "--on", "id") == 0
    assert run_main("load", array_name, path, "--mode", "append") == 0

    assert client.read(array_name).read_all().to_pylist() == 2 * table.to_pylist()


def check_return(client, name, path, values):
    """Upsert and append the file, which has the rows of the array."""
    assert run_main("upsert", name, path, "--on", "id") == 0
    assert run_main("load", name, path, "--mode", "append") == 0
    assert read_column(client, name) == 2 * values


BYTES = [b"a,b", b"a\0\xff", b"it'", b"'\"\\", b"\t\r\n", b"b''", None, b"abc", b"\xc3\xa9 "]


@pytest.mark.parametrize("engine", ["pandas", "duckdb"])
@pytest.mark.parametrize("data_type", [pa.binary(), pa.binary_view(), pa.binary(3)], ids=str)
def test_bytes_return_from_csv(client, array_name, tmp_path, engine, data_type):
    values = BYTES if data_type == pa.binary(3) else [*BYTES, rb"\x41", bytes(range(256)), b""]
    client.write(array_name, {"id": range(len(values)), "value": pa.array(values, data_type)})
    save_rows(engine, client.read(array_name), path := tmp_path / "rows.csv")

    check_return(client, array_name, path, values)


def test_exported_bytes_and_text_are_not_unescaped(client, array_name, tmp_path):
    values = [rb"\x41", b"b'a'"]
    texts = [each.decode() for each in values]
    client.write(array_name, {"id": [0, 1], "value": values, "text": texts})
    path = tmp_path / "rows.csv"
    assert run_main("export", array_name, path) == 0
    check_return(client, array_name, path, values)

    client.write(array_name, {"id": [0, 1], "value": values, "text": texts}, mode="replace")
    save_rows("pandas", client.read(array_name), path)
    check_return(client, array_name, path, values)
    assert client.read(array_name).read_all()["text"].to_pylist() == 2 * texts


def test_bytes_are_decoded_on_every_path(client, array_name, tmp_path):
    (path := tmp_path / "rows.csv").write_text("\"a,b\",value\n1,b'abc'\n2,\\xFF\n")

    assert run_main("load", array_name, path, "--type", "value=binary") == 0
    assert run_main("upsert", array_name, path, "--on", "value") == 0

    assert read_column(client, array_name) == [b"abc", b"\xff"]


def test_local_mean_time_returns_from_pandas_csv(client, array_name, tmp_path):
    values = pa.array([datetime(1850, 1, 1, tzinfo=UTC)], pa.timestamp("us", "America/New_York"))
    client.write(array_name, {"id": [0], "value": values})
    save_rows("pandas", client.read(array_name), path := tmp_path / "rows.csv")

    assert "-04:56:02" in path.read_text()
    check_return(client, array_name, path, values.to_pylist())


@pytest.mark.parametrize(
    ("data_type", "rows"),
    [
        (pa.map_(pa.string(), pa.string()), [[("a", "x"), ("b", None)], [], None]),
        (pa.map_(pa.int32(), pa.float64()), [None, [(1, 2.5), (3, 4.0)]]),
        (pa.struct({"m": pa.map_(pa.int8(), pa.int64())}), [{"m": [(1, 2)]}, None]),
    ],
    ids=["text", "numbers", "nested"],
)
def test_maps_return_from_pandas_parquet(client, array_name, tmp_path, data_type, rows):
    client.write(array_name, {"id": range(len(rows)), "value": pa.array(rows, data_type)})
    save_rows("pandas", client.read(array_name), path := tmp_path / "rows.parquet")

    check_return(client, array_name, path, rows)
    client.write(array_name, pq.read_table(path).to_reader(), mode="append")
    assert read_column(client, array_name) == 3 * rows


@pytest.mark.parametrize("entry", [["a"], ["a", "b", "c"], None, [None, "b"]], ids=str)
def test_map_refuses_a_list_that_is_no_entry(client, array_name, entry):
    create_array(client, array_name, pa.map_(pa.string(), pa.string()))
    values = pa.array([[["k", "v"], entry]])

    with pytest.raises(InvalidRequestError, match="cannot hold"):
        client.write(array_name, {"id": [1], "value": values}, mode="append")

    assert read_column(client, array_name) == []


def test_nested_durations_return_from_duckdb_parquet(client, array_name, tmp_path):
    step, fields = timedelta(hours=25, milliseconds=1), {"bytes": pa.binary(12)}
    fields["steps"] = pa.map_(pa.string(), pa.list_(pa.duration("us")))
    rows = [None, {"bytes": 12 * b"a", "steps": [("a", [step, None]), ("b", [])]}]
    values = pa.array(rows, pa.struct(fields))
    client.write(array_name, {"id": [0, 1], "lists": [[[1]], []], "value": values})
    save_rows("duckdb", client.read(array_name), path := tmp_path / "rows.parquet")

    check_return(client, array_name, path, rows)


@pytest.mark.parametrize(
    "cast",
    [
        "::FLOAT[]",
        pytest.param("", marks=pytest.mark.xfail(strict=True, reason="RT2: the file is malformed")),
    ],
)
def test_null_vectors_return_from_duckdb_parquet(client, array_name, tmp_path, cast):
    rows = [[1.0, 2.0], None, [3.0, 4.0]]
    client.write(array_name, {"id": range(3), "value": pa.array(rows, pa.list_(pa.float32(), 2))})
    relation = duckdb.from_arrow(client.read(array_name).read_all())
    relation.select(f"id, value{cast} AS value").write_parquet(str(path := tmp_path / "a.parquet"))

    check_return(client, array_name, path, rows)


@pytest.mark.parametrize("row_count", [2, 200_000])
def test_null_vector_of_duckdb_is_refused_with_a_remedy(
    client, array_name, tmp_path, capsys, row_count
):
    vector = f"if(range = {row_count - 1}, NULL, [1, 2])::FLOAT[2]"
    relation = duckdb.sql(f"SELECT range AS id, {vector} AS value FROM range({row_count})")
    relation.write_parquet(str(path := tmp_path / "rows.parquet"))
    create_array(client, array_name, pa.list_(pa.float32(), 2))

    assert run_main("load", array_name, path, "--mode", "append") == 2

    assert "cast that column to a list" in capsys.readouterr().err
    assert read_column(client, array_name) == []


@pytest.mark.parametrize("engine", ["pandas", "duckdb"])
@pytest.mark.parametrize("step", [timedelta(days=1), timedelta(hours=25, microseconds=10)], ids=str)
def test_durations_return_from_csv(client, array_name, tmp_path, capsys, engine, step):
    values = [step, None, -step, 0 * step]
    client.write(array_name, {"id": range(4), "value": values})
    save_rows(engine, client.read(array_name), path := tmp_path / "rows.csv")
    path.write_text(f"{path.read_text()}{'4,' * (engine == 'pandas')}4,-7\n")

    assert run_main("load", array_name, path, "--mode", "append") == 0

    assert read_column(client, array_name) == [*values, *values, timedelta(microseconds=-7)]
    for text in ("00:00:00.0000001", "1 month", "1.5"):
        path.write_text(f"id,value\n1,{text}\n")
        assert run_main("load", array_name, path, "--mode", "append") == 2
        assert f"the value {text!r}" in capsys.readouterr().err


def test_durations_return_from_duckdb_parquet(client, array_name, tmp_path, capsys):
    values = [timedelta(hours=25, milliseconds=1), None]
    client.write(array_name, {"value": values})
    save_rows("duckdb", client.read(array_name), path := tmp_path / "rows.parquet")
    assert run_main("load", array_name, path, "--mode", "append") == 0
    for unit, expected_code in [("DAY", 0), ("MONTH", 2)]:
        duckdb.sql(f"SELECT INTERVAL 2 {unit} AS value").write_parquet(str(path))
        assert run_main("load", array_name, path, "--mode", "append") == expected_code
    assert "column 'value' has an interval of 2 months" in capsys.readouterr().err
    assert read_column(client, array_name) == [*values, *values, timedelta(days=2)]


@pytest.mark.parametrize("value", [7, 0.1, Decimal("0.35"), date(2013, 1, 1), True], ids=str)
def test_only_column_returns_from_pandas_csv_with_a_null(client, array_name, tmp_path, value):
    client.write(array_name, {"value": [None, value]})
    client.read(array_name).read_pandas().to_csv(path := tmp_path / "rows.csv", index=False)
    assert run_main("load", array_name, path, "--mode", "append") == 0
    assert read_column(client, array_name) == 2 * [None, value]
