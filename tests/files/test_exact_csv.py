"""Every byte of a CSV file loads exactly, or causes an error that names the cause."""

import csv
import io
import random
from datetime import UTC, date, datetime

import numpy as np
import pyarrow as pa
import pytest

from shardwire import InvalidRequestError
from shardwire.files import csv_chunks, csv_reader, time_parser, writer
from shardwire.files.formats import CsvOptions, infer_format
from shardwire.files.reader import open_files


@pytest.fixture
def read_csv(tmp_path):
    def read_content(content, **options):
        (path := tmp_path / "input.csv").write_bytes(content.encode())
        return open_files([path], None, CsvOptions(**options)).read_all().to_pydict()

    return read_content


def export_and_read(table, path):
    writer.write_file(table.to_reader(), path, infer_format(path))
    return open_files([path], None, CsvOptions(), array_schema=table.schema).read_all()


@pytest.mark.parametrize("column_count", [1, 2])
@pytest.mark.parametrize("has_quoting", [True, False])
def test_random_text_agrees_with_a_strict_parser(read_csv, monkeypatch, column_count, has_quoting):
    rng, names = random.Random(0), list("ab"[:column_count])
    values = ["x", "", '5" x', '"x\r\n,"', '"\r"', '"""\n"', "\ufeff", "x\0", '"', '"x"y']
    options = {"column_types": dict.fromkeys(names, "string"), "null_values": [""]}
    for _ in range(200):
        monkeypatch.setattr(csv_reader, "BLOCK_BYTES", rng.choice([1, 2, 7, 16, 4096]))
        line_end = rng.choice(["\n", "\r\n", "\r"])
        lines = [",".join(rng.choices(values, [9] * 8 + [2, 2], k=column_count)) for _ in range(6)]
        text = line_end.join(lines) + rng.choice([line_end, ""])
        content = line_end.join(['\ufeff"title', "", ",".join(names), text])
        quoting = csv.QUOTE_MINIMAL if has_quoting else csv.QUOTE_NONE
        try:
            rows = list(csv.reader(io.StringIO(text, newline=""), strict=True, quoting=quoting))
            rows = [row or [""] for row in rows if row or column_count == 1]
        except csv.Error:
            rows = [[]]
        if any(len(row) != column_count for row in rows):
            with pytest.raises(InvalidRequestError):
                read_csv(content, skip_rows=1, has_quoting=has_quoting, **options)
            continue
        expected = {name: [row[index] or None for row in rows] for index, name in enumerate(names)}
        assert read_csv(content, skip_rows=1, has_quoting=has_quoting, **options) == expected


@pytest.mark.parametrize("block_bytes", [1, 5, 4096])
def test_escapes_are_independent_of_chunks(read_csv, monkeypatch, block_bytes):
    monkeypatch.setattr(csv_reader, "BLOCK_BYTES", block_bytes)
    values = {r"\N": None, r"C:\data": r"C:\data", r'"a\"\\b"': r'a"\b', "a\\\nb\\,": "a\nb,"}
    content = "text,id\n" + "".join(f"{text},1\n" for text in values)
    actual = read_csv(content, escape_character="\\", null_values=[r"\N"])
    assert actual["text"] == list(values.values())


def test_quote_as_escape_character_means_doubled_quotes(read_csv):
    assert read_csv('a,b\n"x""y","z"\n', escape_character='"') == {"a": ['x"y'], "b": ["z"]}


def test_error_has_the_row_number_in_the_file(read_csv, monkeypatch):
    monkeypatch.setattr(csv_reader, "BLOCK_BYTES", 64)
    with pytest.raises(InvalidRequestError, match="Row #103"):
        read_csv("title\na,b\n" + "1,2\n" * 100 + "1\n", skip_rows=1)


@pytest.mark.parametrize(
    ("time_format", "text", "expected"),
    [
        ("%Y-%d-%m", "2024-03-04", datetime(2024, 4, 3)),
        ("%Y%m%d", "20240304", datetime(2024, 3, 4)),
        ("%Y%m%d", "241112", 241112),
        ("%Y", "2024", 2024),
        ("%G-W%V-%u", "2024-W05-3", datetime(2024, 1, 31)),
        ("%Y/%j", "2024/060", datetime(2024, 2, 29)),
        ("%D %r", "03/04/24 01:02:03 PM", datetime(2024, 3, 4, 13, 2, 3)),
        ("%-d.%-m.%Y %T.%f", "4.3.2024 01:02:03.5", datetime(2024, 3, 4, 1, 2, 3, 500_000)),
        ("%d/%m/%Y %R %Z", "04/03/2024 10:00 UTC", datetime(2024, 3, 4, 10, tzinfo=UTC)),
        ("%d/%m/%Y %R %Z", "04/03/2024 10:00 EST", "04/03/2024 10:00 EST"),
        ("%d/%m/%Y %R%z", "04/03/2024 10:00+01", datetime(2024, 3, 4, 9, tzinfo=UTC)),
        ("%d/%m/%Y", "31/02/2024", "31/02/2024"),
        ("%d/%m/%Y", "2024-03-04", date(2024, 3, 4)),
    ],
)
def test_timestamp_format_applies_exactly(read_csv, time_format, text, expected):
    assert read_csv(f"x\n{text}\n", timestamp_formats=[time_format]) == {"x": [expected]}


def test_timestamp_format_applies_to_a_date_column(read_csv):
    options = {"timestamp_formats": ["%d/%m/%Y"], "column_types": {"x": "date32"}}
    assert read_csv("x\n04/03/2024\n2024-03-04\n", **options) == {"x": [date(2024, 3, 4)] * 2}


@pytest.mark.parametrize(
    ("formats", "text", "expected_message"),
    [
        (["%F %H %p"], "2024-03-04 01 PM", "%p needs %I"),
        (["%C%y"], "2024", "%C is not supported"),
        (["%d/%m/%Y"], "31/02/2024", "not a valid time"),
        (["%Y-%d-%m"], "2024-03-25", "not a valid time"),
        (["%d/%m/%Y", "%m/%d/%Y"], "03/04/2024", "ambiguous"),
        (["%d/%m/%Y %H"], "03/04/2024 10", "cannot hold"),
        (["%d/%m/%Y %z"], "03/04/2024 +0000", "zone offset"),
    ],
)
def test_inexact_time_is_refused(read_csv, formats, text, expected_message):
    with pytest.raises(InvalidRequestError, match=expected_message):
        read_csv(f"x\n{text}\n", timestamp_formats=formats, column_types={"x": "date32"})


@pytest.mark.parametrize(
    ("type_name", "text"),
    [
        ("float64", "9007199254740993"),
        ("float64", "-123456789012345678.00"),
        ("float64", "9.007199254740993e15"),
        ("float32", "16777217"),
        ("float16", "2049"),
    ],
)
def test_change_of_the_whole_part_is_refused(read_csv, type_name, text):
    with pytest.raises(InvalidRequestError, match=f"'x'.*would change the value '{text}'"):
        read_csv(f"x\n0.12345678901234567890123\n{text}\n", column_types={"x": type_name})


@pytest.mark.parametrize(
    ("type_name", "text", "is_rounded"),
    [
        ("float64", "99999999999999.99", True),
        ("float64", "1e-400", True),
        ("float64", "1e-999999999999", True),
        ("float64", f"{6.02214076e23:.18e}", True),
        ("float32", "0.123456789012", True),
        ("float16", "0.12345", True),
        ("float32", "149597870.7", True),
        ("float32", "149597871.0", True),
        ("float32", "6.02214076e23", True),
        ("float64", "1.2345678901234567891e+25", True),
        ("float64", "6.02214076e23", False),
        ("float64", "0.30000000000000004", False),
        ("float64", "0.50000000000000000000", False),
        ("float64", str(2**63), False),
        ("float32", "0.10000000149011612", False),
        ("float16", "0.1", False),
    ],
)
def test_rounded_number_gives_a_warning(read_csv, caplog, type_name, text, is_rounded):
    options = {"column_types": {"x": type_name}, "delimiter": ";", "decimal_point": ","}
    read_csv(f"x\n{text.replace('.', ',')}\n\nnan\n", **options)
    assert (f"{type_name}, which rounds" in caplog.text) == is_rounded


def test_digits_among_booleans_stay_text(read_csv):
    assert read_csv("x\n1\ntrue\n") == {"x": ["1", "true"]}


@pytest.mark.parametrize("dtype", ["float16", "float32", "float64"])
def test_exported_floats_load_without_a_warning(tmp_path, caplog, dtype):
    values = np.frombuffer(np.random.default_rng(0).bytes(80_000), dtype)
    table = pa.table({"x": values[~np.isnan(values)]})
    assert export_and_read(table, tmp_path / "floats.csv") == table
    assert not caplog.text


def test_extreme_nanosecond_timestamps_load(tmp_path):
    ticks = [-(2**63), 1 - 2**63, 2**63 - 1, None]
    zones = [None, "UTC", "America/New_York", "Asia/Tokyo"]
    table = pa.table({str(zone): pa.array(ticks, pa.timestamp("ns", zone)) for zone in zones})
    assert export_and_read(table, tmp_path / "times.csv") == table


def test_row_that_is_longer_than_a_block_loads(tmp_path):
    table = pa.table({"text": ['"\r\n' * csv_reader.BLOCK_BYTES, "x"], "id": [1, 2]})
    assert export_and_read(table, tmp_path / "long.csv").equals(table)


def test_export_and_load_have_the_same_row_limit(read_csv, tmp_path, monkeypatch):
    monkeypatch.setattr(csv_reader, "BLOCK_BYTES", 16)
    for module in (csv_chunks, writer):
        monkeypatch.setattr(module, "MAX_CSV_ROW_BYTES", 100)
    table = pa.table({"text": ["x" * 97] * 3})
    assert export_and_read(table, tmp_path / "long.csv") == table
    with pytest.raises(InvalidRequestError, match=r"'text'.*over 100 bytes"):
        export_and_read(pa.table({"text": ["x", "x" * 98]}), tmp_path / "long.csv")
    with pytest.raises(InvalidRequestError, match="not closed within the row limit"):
        read_csv('text\n"' + "x\n" * 100)


def test_line_with_only_spaces_is_an_empty_line(read_csv):
    assert read_csv('a,b\n  \n1,"x\n \ny"\n\t') == {"a": [1], "b": ["x\n \ny"]}
    with pytest.raises(InvalidRequestError, match="got 1: x"):
        read_csv("a,b\n  \nx\n")


def test_wrong_delimiter_is_named_although_a_value_has_a_comma(read_csv):
    with pytest.raises(InvalidRequestError, match="pass --delimiter ';'"):
        read_csv("a;b\n1;2,5\n")


def test_times_inferred_from_integers_give_a_warning(read_csv, caplog):
    read_csv("x\n110001\n", timestamp_formats=["%Y%m"])
    assert "loads as times" in caplog.text


@pytest.mark.parametrize("time_format", ["%d/%m/%Y %H:%M:%S", "%Y%m%d%H", "%H.%M (%Y-%d-%m)"])
def test_padded_times_are_not_parsed_in_python(read_csv, monkeypatch, time_format):
    monkeypatch.delattr(time_parser.TimeParser, "_parse_time")
    expected = datetime(2024, 3, 4, 5)
    actual = read_csv(f"x\n{expected:{time_format}}\n\n", timestamp_formats=[time_format])
    assert actual == {"x": [expected, None]}


@pytest.mark.parametrize("text", ["29/02/2023 00", "01/01/2024 24", "01/01/9999 00"])
def test_padded_time_out_of_range_is_refused(read_csv, text):
    options = {"timestamp_formats": ["%d/%m/%Y %H"], "column_types": {"x": "timestamp[ns]"}}
    with pytest.raises(InvalidRequestError, match=text):
        read_csv(f"x\n{text}\n", **options)
