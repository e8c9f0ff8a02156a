import datetime
from decimal import Decimal

import polars as pl
import pyarrow as pa
import pytest

from shardwire import DataUnavailableError, InvalidRequestError
from shardwire.files.csv_reader import BLOCK_BYTES
from shardwire.files.formats import CsvOptions, infer_format
from shardwire.files.reader import open_files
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
