"""Float16, duration, time, UUID, fixed-size binary, null and vector columns, through a client."""

import operator
from collections import Counter
from datetime import time, timedelta
from uuid import UUID

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
import pytest
from pyarrow import flight

from shardwire import CorruptDataError, InvalidRequestError, encoding
from shardwire.cli.main import main
from shardwire.encoding import decode_column, encode_column
from shardwire.maintenance.compaction.policy import MIN_TAIL_EXTENT_COUNT
from tests.cli.test_flight import build_options, read_endpoints, run_gateway
from tests.encoding.columns import list_exact_values
from tests.maintenance.test_compaction import count_extents
from tests.polling import wait_until

ROW_COUNT = 600
UUIDS = [UUID(int=index * (2**128 // 40) + index) for index in range(40)]
VECTOR_TYPE = pa.list_(pa.float32(), 3)
# Each column's type and ascending values, so that the bounds of shards and extents differ.
ORDERED_COLUMNS = {
    "half": (pa.float16(), sorted([-0.0, -65504.0, 2**-24, *np.arange(-5, 5, 0.25).tolist()])),
    "seconds": (pa.duration("s"), [timedelta(seconds=each) for each in range(-20, 20)]),
    "nanos": (pa.duration("ns"), [timedelta(seconds=each / 2) for each in range(-10, 30)]),
    "coarse": (pa.time32("s"), [time(each, 30) for each in range(24)]),
    "fine": (pa.time64("ns"), [time(each, 30, 0, each % 2) for each in range(24)]),
    "uuid": (pa.uuid(), UUIDS),
    "code": (pa.binary(16), [b"%016d" % each for each in range(40)]),
}
OPERATORS = {
    "=": operator.eq,
    "<>": operator.ne,
    "<": operator.lt,
    "<=": operator.le,
    ">": operator.gt,
    ">=": operator.ge,
}


def build_column(data_type, values):
    rows = [values[index * len(values) // ROW_COUNT] for index in range(ROW_COUNT)]
    rows[3::7] = [None] * len(rows[3::7])
    return pa.array(rows, data_type)


TABLE = pa.table(
    {
        "id": range(ROW_COUNT),
        **{name: build_column(*column) for name, column in ORDERED_COLUMNS.items()},
        "empty": pa.nulls(ROW_COUNT),
        "vector": build_column(VECTOR_TYPE, [[i, -0.0, i % 9 or None] for i in range(ROW_COUNT)]),
    }
)


def format_literal(value):
    if isinstance(value, timedelta):
        return f"INTERVAL '{value // timedelta(milliseconds=1)}' MILLISECOND"
    if isinstance(value, bytes):
        return f"'{value.decode()}'"
    return repr(value) if isinstance(value, float) else f"'{value}'"


def assert_identical(actual, expected):
    assert actual.schema == expected.schema
    for name in expected.column_names:
        actual_values, expected_values = (
            list_exact_values(table[name].combine_chunks()) for table in (actual, expected)
        )
        assert actual_values == expected_values, name


def list_matches(column, predicate):
    values = enumerate(TABLE[column].to_pylist())
    return [index for index, value in values if value is not None and predicate(value)]


@pytest.fixture(scope="module")
def client(lab):
    lab.write_shards("typed", [TABLE[:200], TABLE[200:400], TABLE[400:]])
    return lab


def read_ids(client, **selection):
    return client.read("typed", columns=["id"], **selection).read_all()["id"].to_pylist()


@pytest.mark.parametrize(
    "data_type", [pa.float16(), pa.uuid(), pa.binary(5), pa.list_(pa.float32(), 768)], ids=str
)
def test_block_has_no_bytes_per_row_beyond_the_values(data_type):
    element_type, length = getattr(data_type, "value_type", data_type), 4096
    count = length * getattr(data_type, "list_size", 1)
    data = pa.py_buffer(np.random.default_rng(0).bytes(count * element_type.byte_width))
    array = pa.Array.from_buffers(element_type, count, [None, data])
    if count > length:
        array = pa.FixedSizeListArray.from_arrays(array, type=data_type)
    assert len(encode_column(array)) < data.size + length // 8


@pytest.mark.parametrize("effort", range(1, encoding.MAX_EFFORT + 1))
@pytest.mark.parametrize("length", [3, 767])
def test_vectors_compress_like_their_elements(effort, length):
    elements = pa.array(np.random.default_rng(0).standard_normal(767 * 303, np.float32))
    block = encode_column(pa.FixedSizeListArray.from_arrays(elements, length))
    payload, element_payload = (
        encoding.compress_chunk(encoding.borrow_table([[each]]), effort)
        for each in (block, encode_column(elements))
    )
    assert len(payload) < 1.02 * len(element_payload)
    restored = np.zeros_like(block)
    encoding.decompress_chunk(payload, encoding.borrow_table([[restored]]))
    assert np.array_equal(restored, block)
    for size in range(0, len(payload), len(payload) // 20):
        with pytest.raises(CorruptDataError):
            encoding.decompress_chunk(payload[:size], encoding.borrow_table([[restored]]))


@pytest.mark.parametrize("lengths", [(12, 11), (14, 13), (11, 14)])
def test_values_of_the_wrong_size_do_not_decode(lengths):
    with pytest.raises(CorruptDataError, match="fixed_size_list"):
        decode_column(encode_column(pa.array(map(bytes, lengths))), VECTOR_TYPE)


def test_rows_survive_appends_compaction_pulls_and_backups(mother, lab, array_name):
    lab.write(array_name, TABLE)
    expected = TABLE
    while count_extents(lab, array_name) < 2 * MIN_TAIL_EXTENT_COUNT:
        rows = TABLE.slice(len(expected) % ROW_COUNT, 2)
        lab.write(array_name, rows, mode="append")
        expected = pa.concat_tables([expected, rows])
    wait_until(lambda: count_extents(lab, array_name) < 4 + MIN_TAIL_EXTENT_COUNT)
    assert_identical(lab.read(array_name).read_all(), expected)
    assert_identical(lab.query(f"SELECT * FROM {array_name}"), expected)

    ids = expected["id"].to_numpy()
    mother.pull("lab", array_name, where="id % 3 > 0").wait()
    assert_identical(mother.read(array_name).read_all(), expected.filter(ids % 3 > 0))
    lab.delete(array_name, where="id % 3 = 1")
    mother.refresh(array_name).wait()
    assert_identical(mother.read(array_name).read_all(), expected.filter(ids % 3 == 2))

    lab.create_backup(array_name)
    lab.drop(array_name)
    lab.restore_backup(array_name)
    assert_identical(lab.read(array_name).read_all(), expected.filter(ids % 3 != 1))


def test_every_float16_bit_pattern_is_kept_and_filtered(lab, array_name):
    ids = np.arange(1 << 16, dtype=np.uint16)
    halves = ids.view(np.float16)
    lab.write(array_name, table := pa.table({"id": ids, "half": halves}))
    lab.update(array_name, {"half": "0"}, where="id = 0")
    assert_identical(lab.query(f"SELECT * FROM {array_name}"), table)
    values = table["half"].cast(pa.float32()).to_numpy()
    for where, mask in {
        "half > 0.1": values > np.float32(0.1),
        "NOT half <= -1e-9": ~(values <= -1e-9),
        "half <> 0": values != 0,
        "half > 70000": values == np.inf,
        "isnan(half)": np.isnan(values),
    }.items():
        assert_identical(lab.read(array_name, where=where).read_all(), table.filter(mask))


@pytest.mark.parametrize("column", ORDERED_COLUMNS)
@pytest.mark.parametrize("template", ["{}", "coalesce({}, NULL)"])
def test_comparisons_match_python(client, column, template):
    values, operand = ORDERED_COLUMNS[column][1], template.format(column)
    for value in (values[0], values[7], values[21], values[-1]):
        for symbol, compare in OPERATORS.items():
            where = f"{operand} {symbol} {format_literal(value)}"
            matches = {each for each in values if compare(each, value)}
            assert read_ids(client, where=where) == list_matches(column, matches.__contains__)
    for members in (values[:2], values[2:22]):
        where = f"{operand} IN ({', '.join(map(format_literal, members))})"
        assert read_ids(client, where=where) == list_matches(column, members.__contains__)
    assert read_ids(client, where=f"{operand} IS NULL") == list(range(3, ROW_COUNT, 7))


@pytest.mark.parametrize(("left", "right"), [("seconds", "nanos"), ("coarse", "fine")])
def test_columns_with_different_units_compare(client, left, right):
    rows = [row for row in TABLE.to_pylist() if row[left] is not None]
    for symbol, compare in OPERATORS.items():
        expected = [row["id"] for row in rows if compare(row[left], row[right])]
        assert read_ids(client, where=f"{left} {symbol} {right}") == expected
    expected = list_matches(left, set(TABLE[right].to_pylist()).__contains__)
    assert read_ids(client, keys={left: TABLE[right]}) == expected


@pytest.mark.parametrize("column", ORDERED_COLUMNS)
def test_keys_match_python(client, column):
    data_type, values = ORDERED_COLUMNS[column]
    members = [*values[::3], None]
    expected = list_matches(column, members.__contains__)
    assert read_ids(client, keys={column: members}) == expected
    assert read_ids(client, keys={column: pa.array(members, data_type)}) == expected
    assert read_ids(client, keys={column: []}) == []
    pairs = TABLE.select(["id", column]).take(expected[::2])
    assert read_ids(client, keys=pairs) == expected[::2]
    terms = [
        f"(id = {row['id']} AND {column} = {format_literal(row[column])})"
        for row in pairs.to_pylist()
    ]
    assert read_ids(client, where=" OR ".join(terms)) == expected[::2]


def test_keys_that_a_column_cannot_hold_match_nothing(client):
    assert read_ids(client, keys={"half": [1.0001, 1e-30, -65505, np.nan]}) == []
    assert read_ids(client, keys={"empty": [None]}) == []
    for keys in (TABLE.select(["vector"]), {"uuid": [str(UUIDS[0])]}, {"seconds": [1]}):
        with pytest.raises(InvalidRequestError, match="cannot be compared"):
            read_ids(client, keys=keys)


@pytest.mark.parametrize("column", [*ORDERED_COLUMNS, "empty"])
@pytest.mark.parametrize("template", ["{}", "coalesce({}, NULL)"])
def test_aggregates_and_order_match_python(client, column, template):
    def list_rows(sql):
        result = client.query(sql.format(template.format(column)))
        return list(zip(*(each.to_pylist() for each in result.columns), strict=True))

    def summarize_values(rows):
        valid = [each for each in rows if each is not None]
        return min(valid, default=None), max(valid, default=None), len(valid)

    values = TABLE[column].to_pylist()
    select = "SELECT min({0}), max({0}), count({0}) FROM typed"
    assert list_rows(select) == [summarize_values(values)]
    assert list_rows(f"{select} WHERE id < 100") == [summarize_values(values[:100])]
    assert list_rows(f"{select} GROUP BY id ORDER BY id") == [summarize_values([v]) for v in values]
    assert list_rows(f"{select} GROUP BY id % 2 ORDER BY id % 2") == [
        summarize_values(values[start::2]) for start in range(2)
    ]
    assert list_rows("SELECT count(DISTINCT {0}) FROM typed") == [(len(set(values) - {None}),)]
    assert dict(list_rows("SELECT {0}, count(*) FROM typed GROUP BY 1")) == Counter(values)
    expected = sorted((each for each in values if each is not None), reverse=True) + [None] * 50
    assert list_rows("SELECT {0} FROM typed ORDER BY 1 DESC LIMIT 50") == list(zip(expected[:50]))


def test_vectors_can_be_selected_counted_and_tested_for_null(client):
    assert read_ids(client, where="vector IS NULL AND empty IS NULL") == [*range(3, ROW_COUNT, 7)]
    assert read_ids(client, where="empty = 1 OR empty IS NOT NULL") == []
    counts = client.query("SELECT count(vector) FROM typed")[0].to_pylist()
    assert counts == [len(TABLE["vector"].drop_null())]
    assert_identical(client.query("SELECT * FROM typed ORDER BY id DESC LIMIT 9"), TABLE[:-10:-1])
    assert_identical(client.query("SELECT * FROM typed WHERE id < 0"), TABLE[:0])


@pytest.mark.parametrize(
    ("sql", "message"),
    [
        ("SELECT id FROM typed WHERE vector = vector", "vectors cannot be compared"),
        ("SELECT id FROM typed ORDER BY vector", "vectors cannot be compared"),
        ("SELECT DISTINCT vector FROM typed", "vectors cannot be compared"),
        ("SELECT max(vector) FROM typed", "vectors cannot be compared"),
        ("SELECT least(vector, vector) FROM typed", "vectors cannot be compared"),
        ("SELECT vector + 1 FROM typed", "type mismatch"),
        ("SELECT vector::TEXT FROM typed", "type mismatch"),
        ("SELECT lower(vector) FROM typed", "type mismatch"),
        ("SELECT id FROM typed WHERE uuid = 'abc'", "invalid UUID"),
        ("SELECT id FROM typed WHERE uuid LIKE '0%'", "type mismatch"),
        ("SELECT id FROM typed WHERE coarse > '25:00'", "invalid time of day"),
        ("SELECT id FROM typed WHERE coarse > DATE '1970-01-01'", "type mismatch"),
        ("SELECT id FROM typed WHERE seconds > 5", "type mismatch"),
        ("SELECT year(fine) FROM typed", "type mismatch"),
    ],
)
def test_undefined_operation_is_refused(client, sql, message):
    with pytest.raises(InvalidRequestError, match=message):
        client.query(sql)


def test_update_assigns_each_type(lab, array_name):
    lab.write(array_name, TABLE)
    values = {name: column[1][5] for name, column in ORDERED_COLUMNS.items()}
    assignments = {name: format_literal(value) for name, value in values.items()}
    assignments["coarse"] = f"TIME {assignments['coarse']}"
    assignments["uuid"] += "::UUID"
    assignments["seconds"] += " + INTERVAL 1 HOUR - INTERVAL 60 MINUTE"
    lab.update(array_name, assignments | {"vector": "NULL", "empty": "NULL"}, where="id % 2 = 0")
    rows = TABLE.to_pylist()
    rows[::2] = [row | values | {"vector": None} for row in rows[::2]]
    invalid = {"half": "70000", "code": "'abc'", "coarse": "'01:00:00.5'", "empty": "1"}
    for name, text in (invalid | {"vector": "1", "seconds": "nanos"}).items():
        with pytest.raises(InvalidRequestError, match=f"column '{name}'"):
            lab.update(array_name, {name: text})
    assert_identical(lab.read(array_name).read_all(), pa.Table.from_pylist(rows, TABLE.schema))


@pytest.mark.parametrize(
    "matrix",
    [
        np.arange(12, dtype=np.float16).reshape(4, 3),
        np.arange(12, dtype=">i4").reshape(3, 4).T,
        np.ma.masked_less(np.arange(6.0).reshape(3, 2), 3),
        np.empty((0, 5), np.uint8),
    ],
)
def test_matrix_becomes_a_vector_column(lab, array_name, matrix):
    lab.write(array_name, {"vector": matrix})
    column = lab.read(array_name).read_all()["vector"]
    assert column.type == pa.list_(pa.from_numpy_dtype(matrix.dtype), matrix.shape[1])
    assert column.to_pylist() == matrix.tolist()


@pytest.mark.parametrize("values", [np.zeros((2, 0)), np.zeros((2, 2, 2)), np.full((2, 2), {1})])
def test_other_multidimensional_arrays_are_refused(lab, array_name, values):
    with pytest.raises(InvalidRequestError, match="column 'cube'"):
        lab.write(array_name, {"cube": values})


def test_data_frames_and_relations_are_accepted(lab, array_name):
    columns = ["half", "nanos", "fine", "empty", "vector"]
    lab.write(array_name, pl.from_arrow(TABLE.select(columns)))
    assert_identical(lab.read(array_name).read_all(), TABLE.select(columns))
    expected = TABLE.select(["half", "nanos", "uuid", "empty", "vector"])
    lab.write(array_name, expected.to_pandas(), mode="replace")
    # `to_pandas` has turned the null elements into NaN.
    rows = expected["vector"].to_pylist()
    rows = [row and [np.nan if value is None else value for value in row] for row in rows]
    expected = expected.set_column(4, "vector", pa.array(rows, expected["vector"].type))
    assert_identical(lab.read(array_name).read_all(), expected)
    assert lab.read(array_name).read_pandas()["vector"][1].tolist() == [1, 0, 1]
    relation = duckdb.sql("SELECT [1, 2, NULL]::FLOAT[3] AS vector, TIME '01:02' AS time")
    lab.write(array_name, relation, mode="replace")
    lab.write(array_name, {"vector": np.ones((1, 3), "f4"), "time": [time(3)]}, mode="append")
    assert lab.read(array_name).read_all().to_pydict() == {
        "vector": [[1, 2, None], [1, 1, 1]],
        "time": [time(1, 2), time(3)],
    }


def test_flight_gateway_serves_each_type(platform, client):
    options = build_options(platform.get_credentials("lab").token)
    with run_gateway(platform) as uri, flight.connect(uri) as gateway:
        info = gateway.get_flight_info(flight.FlightDescriptor.for_path("typed"), options)
        assert_identical(pa.concat_tables(read_endpoints(gateway, info, options)), TABLE)


@pytest.fixture
def run_command(platform):
    return lambda *arguments: main(
        [*map(str, (*arguments, "-p", platform.get_profile_path("lab")))]
    )


@pytest.mark.parametrize("suffix", ["parquet", "arrow", "arrows", "csv"])
def test_export_loads_again(lab, array_name, tmp_path, run_command, suffix):
    table, path = TABLE.drop(["vector"] * (suffix == "csv")), tmp_path / f"rows.{suffix}"
    lab.write(array_name, table)
    assert run_command("export", array_name, path) == 0
    assert run_command("load", array_name, path, "--mode", "append") == 0
    assert_identical(lab.read(array_name).read_all(), pa.concat_tables([table, table]))
    assert run_command("load", array_name, path, "--mode", "replace") == 0
    assert lab.describe(array_name).row_count == ROW_COUNT


@pytest.mark.parametrize(
    "values", [TABLE["vector"], pa.array([b"\xff"], pa.binary(1)), pa.array([86_400], "time32[s]")]
)
def test_csv_export_names_the_column_that_it_cannot_hold(
    lab, array_name, tmp_path, run_command, capsys, values
):
    lab.write(array_name, {"payload": values})
    assert run_command("export", array_name, tmp_path / "rows.csv") != 0
    assert "column 'payload'" in capsys.readouterr().err


@pytest.mark.parametrize("options", [[], ["--json"]])
def test_query_command_prints_each_type(client, run_command, capsys, options):
    assert run_command("query", "SELECT * FROM typed", *options) == 0
    assert str(UUIDS[-1]) in capsys.readouterr().out
