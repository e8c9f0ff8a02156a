"""CSV files load exactly, or are refused."""

from datetime import UTC, datetime
from decimal import Decimal

import pyarrow as pa
import pytest

from tests.support.cases import list_cases, with_control
from tests.support.commands import check_command, run_command, write_text
from tests.support.rows import read_column

pytestmark = pytest.mark.clusters(lab=3)


@list_cases("part", control="5 inch pipe", inch_mark='5" pipe')
def test_single_column_csv_gets_no_extra_row(client, array_name, tmp_path, part):
    """C6, A5: a quote inside an unquoted value is an ordinary character."""
    path = tmp_path / "rows.csv"
    path.write_text(f"part\nbolt\n{part}\nnut\n")
    check_command("load", array_name, path)
    assert read_column(client, array_name, "part") == ["bolt", part, "nut"]


@list_cases(
    ("time_format", "text", "expected"),
    control=("%d/%m/%Y %H:%M %z", "01/02/2024 10:00 -0500", "2024-02-01 15:00"),
    zone_name=("%d/%m/%Y %H:%M %Z", "01/02/2024 10:00 EST", "2024-02-01 15:00"),
    iso_week=("%G-W%V-%u", "2024-W05-3", "2024-01-31"),
    day_before_month=("%Y-%d-%m", "2024-03-04", "2024-04-03"),
)
def test_timestamp_format_applies_or_fails(
    client, array_name, tmp_path, time_format, text, expected
):
    """C8: a time is never silently misread."""
    path = tmp_path / "rows.csv"
    path.write_text(f"id,time\n1,{text}\n")
    result = run_command("load", array_name, path, "--timestamp-format", time_format)
    if result.returncode == 0 and not result.stderr:
        column = client.read(array_name).read_all()["time"].cast(pa.timestamp("s", "UTC"))
        assert column[0].as_py() == datetime.fromisoformat(expected).replace(tzinfo=UTC)


@list_cases(
    ("text", "mode"),
    control=("0.12345678901234567890123", "replace"),
    append=("9007199254740993", "append"),
    zero_fraction=("123456789012345678.00", "replace"),
    cents=("99999999999999.99", "replace"),
    exponent=("1.2345678901234567890123e5", "replace"),
)
def test_load_warns_about_rounded_numbers(client, array_name, tmp_path, text, mode):
    """C8: `load` warns about numbers with more digits than float64 holds."""
    client.write(array_name, {"id": [0], "x": [0.5]})
    path = tmp_path / "rows.csv"
    path.write_text(f"id,x\n1,{text}\n")
    result = run_command("load", array_name, path, "--mode", mode)
    if not result.stderr:
        assert Decimal(str(read_column(client, array_name, "x")[-1])) == Decimal(text)


@list_cases("first_text", control="0.5", restart="100")
def test_restarted_load_warns_about_rounded_numbers(client, array_name, tmp_path, first_text):
    """C8: the second attempt of `load` has the warnings of a first one."""
    path = tmp_path / "rows.csv"
    path.write_text("id,x\n" + f"1,{first_text}\n" * 1_000_000 + "2,0.12345678901234567890123\n")
    assert "rounds" in check_command("load", array_name, path).stderr


@list_cases("part", control="5 inch pipe", inch_mark='5" pipe')
def test_text_after_closing_quote_fails(client, array_name, tmp_path, part):
    """C8: the inch mark puts a chunk boundary inside the next value."""
    path = tmp_path / "rows.csv"
    path.write_text(f'id,part\n1,{part}\n2,"two\nlines"\n3,"large" nut\n')
    assert run_command("load", array_name, path).returncode == 2


@with_control
def test_load_refuses_unclosed_quote_before_last_chunk(client, array_name, tmp_path, has_trigger):
    """C8: a quote that is never closed is an error. The trigger puts it before byte 4 MiB."""
    path = tmp_path / "rows.csv"
    leading_row_count = 1_000_000 if has_trigger else 1_100_000
    path.write_text("a,b\n" + "x,y\n" * leading_row_count + 'x,"abc\n' + "x,y\n" * 100_000)
    result = run_command("load", array_name, path)
    assert result.returncode == 2, result.stdout


@list_cases("postcode", control=110099, like_month=110001)
def test_timestamp_format_keeps_other_integer_columns(client, array_name, tmp_path, postcode):
    """FV2."""
    path = write_text(tmp_path / "rows.csv", f"month,postcode\n202401,{postcode}\n")
    check_command(
        "load", array_name, path, "--timestamp-format", "%Y%m", "--type", "month=timestamp[s]"
    )
    assert read_column(client, array_name, "postcode") == [postcode]


@list_cases(
    ("text", "time_format"),
    control=("2 Jan 2024", "%d %b %Y"),
    full_name=("2 January 2024", "%d %b %Y"),
    short_name=("2 Jan 2024", "%d %B %Y"),
)
def test_month_directive_matches_both_name_forms(client, array_name, tmp_path, text, time_format):
    """FV6."""
    path = write_text(tmp_path / "rows.csv", f"x\n{text}\n")
    check_command("load", array_name, path, "--timestamp-format", time_format)
    assert read_column(client, array_name, "x") == [datetime(2024, 1, 2)]


@list_cases("suffix", control="UTC", directive="%Z")
def test_utc_text_appends_to_the_type_of_earlier_loads(client, array_name, tmp_path, suffix):
    """FV6: 0.4.0 created timestamp[s] from this file and format."""
    client.write(array_name, {"x": pa.array([0], pa.timestamp("s"))})
    path = write_text(tmp_path / "rows.csv", "x\n2024-01-02 03:04:05 UTC\n")
    check_command(
        "load", array_name, path, "--mode", "append", "--timestamp-format", f"%F %T {suffix}"
    )


@list_cases("header", control="a b", quoted='"a" "b"')
def test_space_delimited_file_loads(client, array_name, tmp_path, header):
    """FV14: the default format of R's write.table."""
    path = write_text(tmp_path / "rows.csv", f'{header}\n"x y" 1\n')
    check_command("load", array_name, path, "--delimiter", " ")
    assert read_column(client, array_name, "a") == ["x y"]


@with_control
def test_day_of_year_beyond_the_year_is_refused(client, array_name, tmp_path, has_trigger):
    """XL8 (C8). strptime turns day 366 of 2026 into 2027-01-01."""
    (path := tmp_path / "days.csv").write_text(f"day\n2026-{366 if has_trigger else 367}\n")

    result = run_command(
        "load", array_name, path, "--timestamp-format", "%Y-%j", "--type", "day=date32"
    )

    assert result.returncode == 2


@with_control
def test_first_day_of_year_2366_is_loaded(client, array_name, tmp_path, has_trigger):
    """YI5 (C8). The check for day 366 also replaces the digits of the year."""
    (path := tmp_path / "days.csv").write_text(f"day\n{2366 if has_trigger else 2367}-001\n")

    check_command(
        "load", array_name, path, "--timestamp-format", "%Y-%j", "--type", "day=timestamp[us]"
    )

    assert client.read(array_name).read_all()["day"][0].as_py().timetuple().tm_yday == 1
