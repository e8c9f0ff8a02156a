"""AX1: Arrow reads out of bounds if the scale of decimal text is far from that of the type."""

from decimal import Decimal

import pyarrow as pa
import pytest

import shardwire
from shardwire.expressions.rounding import parse_numbers
from shardwire.files.formats import CsvOptions
from shardwire.files.reader import open_files
from shardwire.files.text_values import parse_keys
from tests.support.cases import with_control

TYPES = [pa.decimal32(5, 2), pa.decimal64(12, 2), pa.decimal128(10, 2), pa.decimal256(60, 2)]
INEXACT_TEXTS = {
    "exponent": "1e-999999999",
    "small exponent": "1E-41",
    "hexadecimal exponent": "1e0xF0000000",
    "two signs": "1e+-999999999",
    "long exponent": "1e-" + "9" * 5000,
    "overflow": "1e999999999",
    "fraction": "0." + "0" * 3_000_000 + "1",
}


@pytest.mark.parametrize("data_type", TYPES, ids=str)
@pytest.mark.parametrize("kind", INEXACT_TEXTS)
def test_text_that_the_type_cannot_hold_is_refused(kind, data_type):
    with pytest.raises(pa.ArrowInvalid, match=r"cannot convert|data loss"):
        parse_numbers(pa.array(["1", None, INEXACT_TEXTS[kind]]), data_type)


@pytest.mark.parametrize("data_type", TYPES, ids=str)
def test_exact_text_of_any_scale_is_parsed(data_type):
    texts = ["0e-999999999", "2.5", "-1.25" + "0" * 200, "0e999999999", "7" + "0" * 90 + "e-91"]
    values = parse_numbers(pa.array(["1", *texts, None])[1:], data_type)
    assert values.to_pylist() == [*map(Decimal, texts), None]


@pytest.mark.parametrize("data_type", TYPES, ids=str)
def test_text_with_any_padding_is_parsed(data_type):
    for count in range(90):
        zeros = "0" * count
        texts = [f"123.5{zeros}", f"-{zeros}123.5", f"123{zeros}e-{count}", f"0.{zeros}1e{count}"]
        assert parse_numbers(pa.array(texts), data_type).to_pylist() == list(map(Decimal, texts))


@pytest.mark.parametrize("scale", [-100, 100])
def test_type_with_extreme_scale_is_parsed(scale):
    values = parse_numbers(pa.array([f"12e{-scale}", "0", None]), pa.decimal128(10, scale))
    assert values.view(pa.decimal128(10, 0)).to_pylist() == [12, 0, None]


def test_key_with_large_exponent_matches_no_row():
    data_type = pa.decimal128(10, 2)
    assert parse_keys(pa.array(["1e-9999", "1"]), data_type).to_pylist() == [None, 1]
    with pytest.raises(ValueError, match=r"cannot convert|data loss"):
        parse_keys(pa.array(["1e-999999999"]), data_type)


@pytest.mark.parametrize("is_partition", [False, True])
def test_file_with_large_exponent_is_refused(tmp_path, is_partition):
    texts = ["1", "1e-999999999"]
    (directory := tmp_path / f"key={texts[is_partition]}").mkdir()
    (directory / "input.csv").write_text(f"x\n{texts[not is_partition]}\n")
    schema = pa.schema(dict.fromkeys(["x", "key"], pa.decimal128(10, 2)))
    with pytest.raises(shardwire.InvalidRequestError, match="cannot convert '1e-999999999'"):
        open_files([tmp_path], None, CsvOptions(), array_schema=schema).read_all()


@with_control
def test_text_with_large_exponent_crashes_no_process(has_trigger):
    text = "1e-999999999" if has_trigger else "1e-3"
    where = f"x > '{text}'::DECIMAL(10, 2)"
    with shardwire.LocalPlatform({"source": 3, "lab": 1}, node_memory_bytes=256 << 20) as platform:
        source, lab = (platform.connect(name) for name in ("source", "lab"))
        source.write("t", {"x": [1], "s": [text]})
        for send_request in (
            lambda: source.read("t", where=where).read_all(),
            lambda: lab.pull("source", "t", where=where).wait(),
            lambda: source.query(f"SELECT count(*) FROM t WHERE {where}"),
            lambda: source.query("SELECT count(*) FROM t WHERE s::DECIMAL(10, 2) > 0"),
        ):
            with pytest.raises(shardwire.InvalidRequestError, match=r"cannot convert|data loss"):
                send_request()
        for node in platform.list_nodes("source"):
            assert "Segmentation fault" not in node.read_log()
