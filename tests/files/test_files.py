import bz2
import datetime
import gzip
import random
from decimal import Decimal

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardwire import DataUnavailableError, InvalidRequestError
from shardwire.files import csv_reader, parquet_reader, writer
from shardwire.files.csv_reader import BLOCK_BYTES
from shardwire.files.formats import CsvOptions, infer_format
from shardwire.files.reader import measure_files, open_files
from shardwire.files.writer import write_file
from shardwire.sample_data import generate_events


def read_file(path, **options):
    return open_files([path], None, CsvOptions(**options)).read_all()


def write_table(table, path):
    write_file(table.to_reader(), path, infer_format(path))


@pytest.fixture
def read_csv(tmp_path):
    def read_content(content, **options):
        path = tmp_path / "input.csv"
        path.write_bytes(content if isinstance(content, bytes) else content.encode())
        return read_file(path, **options).to_pydict()

    return read_content


@pytest.mark.parametrize("suffix", ["parquet", "arrow", "arrows", "csv", "tsv", "csv.gz"])
@pytest.mark.parametrize("row_count", [0, 5000])
def test_round_trip_preserves_rows(tmp_path, suffix, row_count):
    table = pa.table(generate_events(1, 0, 5000)).slice(0, row_count)
    path = tmp_path / f"events.{suffix}"
    write_table(table, path)
    column_types = {field.name: str(field.type) for field in table.schema}
    assert read_file(path, column_types=column_types) == table


@pytest.mark.parametrize("suffix", ["parquet", "arrow", "arrows", "csv"])
def test_views_and_changing_dictionaries_are_exported(tmp_path, suffix):
    chunks = [["a", None], ["", 'line\n"two"']]
    table = pa.table(
        {
            "view": pa.chunked_array(chunks, pa.string_view()),
            "dictionary": pa.chunked_array(pa.array(chunk).dictionary_encode() for chunk in chunks),
        }
    )
    path = tmp_path / f"strings.{suffix}"
    write_table(table, path)
    assert read_file(path).to_pydict() == table.to_pydict()


def test_single_column_csv_keeps_null_rows(tmp_path):
    table = pa.table({"number": [1, None, 3, None]})
    write_table(table, tmp_path / "numbers.csv")
    assert read_file(tmp_path / "numbers.csv") == table


def test_failed_export_keeps_the_previous_file(tmp_path):
    batch = pa.record_batch({"number": [1]})

    def generate_batches():
        yield batch
        raise DataUnavailableError("rows 1 to 2")

    path = tmp_path / "numbers.csv"
    path.write_text("previous")
    reader = pa.RecordBatchReader.from_batches(batch.schema, generate_batches())
    with pytest.raises(DataUnavailableError):
        write_file(reader, path, infer_format(path))
    assert path.read_text() == "previous"
    assert list(tmp_path.iterdir()) == [path]


def test_export_names_a_missing_directory(tmp_path):
    with pytest.raises(InvalidRequestError, match="absent is not a directory"):
        write_table(pa.table({"number": [1]}), tmp_path / "absent" / "numbers.csv")


def test_inference_does_not_alter_identifiers(read_csv):
    assert read_csv("zip,serial,country,time,count\n01234,12345678901234567890,NA,12:30,0\n") == {
        "zip": ["01234"],
        "serial": ["12345678901234567890"],
        "country": ["NA"],
        "time": ["12:30"],
        "count": [0],
    }


def test_options_read_a_regional_spreadsheet_export(read_csv):
    actual = read_csv(
        "Bericht\nort;preis;tag\nMünchen;1,50;01.02.2024\nKöln;NA;NA\n".encode("cp1252"),
        delimiter=";",
        encoding="cp1252",
        skip_rows=1,
        decimal_point=",",
        null_values=["NA"],
        column_types={"preis": "decimal(6,2)"},
        timestamp_formats=["%d.%m.%Y"],
    )
    assert actual == {
        "ort": ["München", "Köln"],
        "preis": [Decimal("1.50"), None],
        "tag": [datetime.datetime(2024, 2, 1), None],
    }


@pytest.mark.parametrize(
    ("content", "options", "expected_message"),
    [
        ("a;b\n1;2\n", {}, "--delimiter ';'"),
        ("Report,\na,b\n1,2\n", {}, "--skip-rows"),
        ("Report\na,b\n1,2\n", {}, "--skip-rows"),
        ("a,b\nKöln,2\n".encode("cp1252"), {}, "--encoding"),
        ("price\n1\n", {"column_types": {"prize": "int8"}}, "did you mean 'price'"),
        ("price\n1\n", {"column_types": {"price": "money"}}, "unknown type 'money'"),
        (b"PK\x03\x04\x14\x00", {}, "archive.*extract"),
        ("", {}, "Empty CSV"),
    ],
)
def test_invalid_csv_names_the_remedy(read_csv, content, options, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        read_csv(content, **options)


def test_type_change_after_the_first_block_names_the_column(read_csv):
    with pytest.raises(InvalidRequestError, match=r"'2\.5'.*--type price=TYPE"):
        read_csv("id,price\n" + "1,2\n" * (BLOCK_BYTES // 4) + "1,2.5\n")


def test_files_with_different_schemas_are_rejected(tmp_path):
    paths = [tmp_path / "first.parquet", tmp_path / "second.parquet"]
    write_table(pa.table({"value": [1]}), paths[0])
    write_table(pa.table({"value": [1.5]}), paths[1])
    with pytest.raises(InvalidRequestError, match=r"value: double.*value: int64"):
        open_files(paths, None, CsvOptions()).read_all()


def test_parquet_export_with_more_dictionary_values_than_the_index_type_holds(tmp_path):
    values = [f"value-{index}" for index in range(300)]
    data_type = pa.dictionary(pa.int8(), pa.string())
    chunks = [pa.array(values[start : start + 100], data_type) for start in (0, 100, 200)]
    path = tmp_path / "categories.parquet"

    write_table(pa.table({"kind": pa.chunked_array(chunks)}), path)

    column = read_file(path)["kind"]
    assert (column.type, column.to_pylist()) == (data_type, values)


@pytest.mark.parametrize("suffix", ["parquet", "arrow", "arrows", "csv"])
def test_export_of_a_polars_categorical(tmp_path, suffix):
    values = ["north", None, "a long name that is not inline"]
    frame = pl.DataFrame({"kind": pl.Series(values, dtype=pl.Categorical)})
    path = tmp_path / f"categories.{suffix}"
    write_table(pa.table(frame), path)
    assert read_file(path)["kind"].to_pylist() == values


@pytest.mark.parametrize(
    ("data_type", "expected_type"),
    [
        (pa.decimal128(5, -2), pa.decimal128(7, 0)),
        (pa.decimal32(9, -15), pa.decimal128(24, 0)),
        (pa.decimal64(18, -40), pa.decimal256(58, 0)),
        (pa.decimal128(38, -38), pa.decimal256(76, 0)),
        (pa.decimal128(2, 6), pa.decimal128(6, 6)),
    ],
)
def test_parquet_export_widens_a_decimal_with_an_unsupported_scale(
    tmp_path, data_type, expected_type
):
    unscaled = [10**data_type.precision - 1, 1 - 10**data_type.precision, 0]
    data = b"".join(n.to_bytes(data_type.byte_width, "little", signed=True) for n in unscaled)
    array = pa.Array.from_buffers(data_type, len(unscaled), [None, pa.py_buffer(data)])
    write_table(pa.table({"amount": array}), tmp_path / "amounts.parquet")
    column = read_file(tmp_path / "amounts.parquet")["amount"]
    expected = [Decimal(f"{value}e{-data_type.scale}") for value in unscaled]
    assert (column.type, column.to_pylist()) == (expected_type, expected)


def test_parquet_export_names_a_decimal_that_has_too_many_digits(tmp_path):
    table = pa.table({"amount": pa.nulls(1, pa.decimal256(76, -1))})
    with pytest.raises(InvalidRequestError, match=r"'amount'.*77 digits"):
        write_table(table, tmp_path / "amounts.parquet")


def test_concatenated_row_groups_equal_those_of_a_sequential_writer(tmp_path, monkeypatch):
    monkeypatch.setattr(writer, "_MAX_ROW_GROUP_BYTES", 1)
    events = generate_events(1, 0, 4000)
    # Thrift encodes lists of 15 or more columns or row groups differently.
    table = pa.table(events.columns * 2, [f"column_{i}" for i in range(2 * events.num_columns)])
    path, expected_path = tmp_path / "actual.parquet", tmp_path / "expected.parquet"
    write_file(table.to_reader(200), path, infer_format(path))
    pq.write_table(table, expected_path, row_group_size=200)
    assert path.read_bytes() == expected_path.read_bytes()


def test_parquet_parts_are_read_in_row_order(tmp_path, monkeypatch):
    monkeypatch.setattr(parquet_reader, "_MAX_BATCH_ROWS", 50)
    table = pa.table(generate_events(1, 0, 3000))
    paths = [tmp_path / f"{index}.parquet" for index in range(4)]
    for index, row_group_size in enumerate([7, 1000, 120, 1]):
        pq.write_table(table.slice(1000 * index, 1000), paths[index], row_group_size)
    assert open_files(paths, None, CsvOptions()).read_all() == table


def test_parquet_batches_are_bounded_by_their_decoded_size(tmp_path, monkeypatch):
    monkeypatch.setattr(parquet_reader, "_BATCH_BYTES", 100_000)
    pq.write_table(pa.table({"text": ["x" * 1000] * 5000}), tmp_path / "repeated.parquet")
    batches = list(open_files([tmp_path / "repeated.parquet"], None, CsvOptions()))
    assert max(batch.nbytes for batch in batches) < 110_000


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("column_count", [1, 3])
@pytest.mark.parametrize("rare_value", ["plain", '5" disk', "\ufeffmark"])
def test_csv_chunks_end_only_between_rows(
    read_csv, monkeypatch, line_end, column_count, rare_value
):
    monkeypatch.setattr(csv_reader, "BLOCK_BYTES", 128)
    values = {"a": "a", "": None, '"b\n,,\nc"': "b\n,,\nc", '"""\n"': '"\n', rare_value: rare_value}
    rng = random.Random(0)
    names = [f"column_{index}" for index in range(column_count)]
    rows = [rng.choices(list(values), [5, 5, 5, 5, 1], k=column_count) for _ in range(500)]
    actual = read_csv("".join(",".join(row) + line_end for row in [names, *rows]))
    assert actual == {name: [values[row[i]] for row in rows] for i, name in enumerate(names)}


def test_unclosed_quote_does_not_absorb_the_remaining_rows(read_csv):
    with pytest.raises(InvalidRequestError, match=r"quote before 'late.*never closed"):
        read_csv('id,note\n1,ok\n2,"late\n3,ok\n')


def test_pandas_index_and_trailing_delimiter_get_a_column_name(read_csv):
    assert read_csv("a,b,\n1,2,\n") == {"a": [1], "b": [2], "column_3": [None]}
    actual = read_csv(",a,b\n0,1,2\n", column_types={"column_1": "string"})
    assert actual == {"column_1": ["0"], "a": [1], "b": [2]}


@pytest.mark.parametrize(
    ("content", "options", "expected_text"),
    [
        ("price\n1.5\nn/a\n2\n", {}, "because of 'n/a'; see --null"),
        ("day\n01/02/2024\n", {}, "because of '01/02/2024'; see --timestamp-format"),
        ("day\nJan 1 2000\n2-Feb-2000\n", {}, "because of 'Jan 1 2000'; see --timestamp-format"),
        ("id, city\n1, Oslo\n", {}, "spaces around its name"),
        ("price\n1.5\nn/a\n2\n", {"column_types": {"price": "string"}}, None),
        ("zip,city\n01234,Oslo\n12345,Bonn\n", {}, None),
    ],
)
def test_probably_unintended_text_column_is_reported(
    read_csv, caplog, content, options, expected_text
):
    read_csv(content, **options)
    assert expected_text in caplog.text if expected_text else not caplog.text


@pytest.mark.parametrize(("suffix", "codec"), [("gz", gzip), ("bz2", bz2)])
def test_compressed_csv_with_many_members_is_one_file_to_other_readers(tmp_path, suffix, codec):
    table, path = pa.table({"number": range(1000)}), tmp_path / f"numbers.csv.{suffix}"
    write_file(table.to_reader(100), path, infer_format(path))
    assert codec.decompress(path.read_bytes()).decode().split()[1:] == list(map(str, range(1000)))
    assert read_file(path) == table
    if codec is gzip:
        assert duckdb.read_csv(str(path)).to_arrow_table() == pl.read_csv(path).to_arrow() == table


def test_utf16_file_is_transcoded_across_chunks(read_csv, monkeypatch):
    monkeypatch.setattr(csv_reader, "BLOCK_BYTES", 101)
    content = "title\r\nid,city\r\n" + "".join(f"{index},東京\r\n" for index in range(300))
    actual = read_csv(content.encode("utf-16"), encoding="utf-16", skip_rows=1)
    assert actual == {"id": list(range(300)), "city": ["東京"] * 300}


def test_size_estimate_is_low_by_at_most_a_factor_of_three(tmp_path):
    table = pa.table(generate_events(1, 0, 5000))
    paths = [tmp_path / "events.parquet", tmp_path / "events.csv"]
    for path in paths:
        write_table(table, path)
        assert table.nbytes / 3 < measure_files([path], None)[1] < table.nbytes
    assert [measure_files(paths[:count], None)[0] for count in (1, 2)] == [5000, None]


DAY_FIRST = {"timestamp_formats": ["%d/%m/%Y"]}
LEADING_QUOTE_CSV = 'id,note\n1,"approx\n2,ok\n3,5" pipe\n'
BACKSLASH_CSV = 'id,note\n1,"said \\"hi\\" ok"\n'


@pytest.mark.parametrize(
    ("content", "options", "expected_message"),
    [
        (LEADING_QUOTE_CSV, {}, "closing quote.*approx.*--no-quoting"),
        (BACKSLASH_CSV, {}, "closing quote.*--escape-character"),
        ("id;site;PM2,5\n1;a;21,5\n2;b;3,5\n", {}, "--delimiter ';'"),
        ("shipped\n04/03/26\n", DAY_FIRST, "'shipped'.*'04/03/26'"),
        ("n\n0xFFFFFFFF\n", {"column_types": {"n": "int32"}}, "'0xFFFFFFFF'"),
        ("n\n1e39\n", {"column_types": {"n": "float32"}}, "'1e39'"),
        ("n\n12345678901\n", {"column_types": {"n": "decimal(12,2)"}}, "column 'n'"),
        ("n\n350000000000000000000\n", {"column_types": {"n": "decimal(38,18)"}}, "column 'n'"),
        ("a,a\n1,2\n", {}, "duplicate column names"),
    ],
)
def test_text_that_arrow_would_misread_is_refused(read_csv, content, options, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        read_csv(content, **options)


@pytest.mark.parametrize(
    ("content", "options", "expected"),
    [
        (LEADING_QUOTE_CSV, {"has_quoting": False}, ['"approx', "ok", '5" pipe']),
        (BACKSLASH_CSV, {"escape_character": "\\"}, ['said "hi" ok']),
        ('"A" title\nid,note\n1,"x"\n', {"skip_rows": 1}, ["x"]),
        ("id,note\n1,+4915112345678\n", {}, ["+4915112345678"]),
        ("id,note\n1,+1.5\n", {}, [1.5]),
        ("id,note\n1,9999-12-31 23:59:59.999999\n", {}, [datetime.datetime.max]),
        ("a;b,note\n1,x\n", {}, ["x"]),
    ],
)
def test_unusual_csv_is_read_exactly(read_csv, content, options, expected):
    assert read_csv(content, **options)["note"] == expected


@pytest.mark.parametrize(
    ("content", "expected_text"),
    [
        ("id,site\n1,a\n,\n,\n", "2 load as rows of nulls"),
        ("1,S-017,21.5\n2,S-018,3.5\n", "--column-names"),
        ("time\n2026-03-04T08:15:00+02:00\n2026-03-04T08:15:00\n", "loads as text"),
        ('amount\n"1,234.5"\n$7\n', "without formatting"),
        ("amount\n12345678901234.567891\n", "which rounds"),
    ],
)
def test_probable_misreading_is_reported(read_csv, caplog, content, expected_text):
    read_csv(content)
    assert expected_text in caplog.text


def test_stray_quotes_are_refused_if_a_chunk_ends_between_two(read_csv, monkeypatch):
    monkeypatch.setattr(csv_reader, "BLOCK_BYTES", 128)
    with pytest.raises(InvalidRequestError, match="closing quote"):
        read_csv(LEADING_QUOTE_CSV + '4,6" pipe\n5,"about\n' + "6,ok\n" * 20 + '7,8" pipe\n')


def test_csv_export_refuses_a_year_that_load_cannot_read(tmp_path):
    with pytest.raises(InvalidRequestError, match="'day' has a year outside"):
        write_table(pa.table({"day": pa.array([2**30], pa.date32())}), tmp_path / "days.csv")
