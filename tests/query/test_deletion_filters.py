"""LM3: the conditions that a full node stores instead of deletion vectors."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

import shardwire
from shardwire.encoding import encode_column
from shardwire.errors import CorruptDataError
from shardwire.expressions import compile_filter
from shardwire.manifest.deletion_filters import DeletionFilter, describe_condition
from tests.arrays.helpers import get_used_bytes, read_table
from tests.polling import wait_until

ROW_COUNT = 500_000


@pytest.fixture(scope="module")
def platform():
    preload = ["tests.maintenance.suspended_compaction", "tests.query.forced_deletion_filters"]
    with shardwire.LocalPlatform({"mother": 2, "lab": 1}, preload=preload) as result:
        yield result


@pytest.fixture
def table(mother, array_name):
    """The live rows of an array with a vector, and two conditions after it."""
    values = np.random.default_rng(0).integers(-100, 100, (3, ROW_COUNT), np.int8)
    table = pa.table({"a": values[0], "b": values[1], "c": values[2]})
    mother.write(array_name, table)
    # No filter can hold keys of two columns.
    mother.delete(array_name, keys={"a": range(-100, 100), "c": [0] * 200})
    mother.delete(array_name, where="b < 0")
    # This overflows on the rows that are already deleted.
    mother.delete(array_name, where=f"{2**63 - 1} - b > 0 AND 100 // c = 1")
    yield table.filter((values[2] != 0) & (values[1] >= 0) & (values[2] <= 50))
    mother.drop(array_name)


def set_column(table, name, values):
    return table.set_column(table.schema.get_field_index(name), name, values)


@pytest.mark.parametrize(
    ("arguments", "select_rows"),
    [
        ({"where": "a % 2 = 0"}, lambda a, b: a % 2 == 0),
        ({"where": "exp(a) > 2"}, lambda a, b: a > 0),
        ({"where": "upper(label) = 'ODD'"}, lambda a, b: b % 2 == 1),
        ({"keys": {"a": range(-100, 100, 3)}}, lambda a, b: a % 3 == 2),
        ({"keys": {"label": ["even"]}}, lambda a, b: b % 2 == 0),
        ({"keys": {"day": pa.array([1, 2], pa.date32())}}, lambda a, b: np.isin(b % 4, [1, 2])),
        ({"keys": {"a": range(1, 100)}, "where": "b // a > 0"}, lambda a, b: (a > 0) & (b >= a)),
    ],
    ids=["operators", "power", "letter_case", "keys", "text_keys", "date_keys", "keys_and_where"],
)
def test_filter_takes_one_page_for_each_extent(mother, array_name, arguments, select_rows):
    a, b = np.random.default_rng(0).integers(-100, 100, (2, 100_000), np.int8)
    labels = pa.array(np.where(b % 2, "odd", "even")).dictionary_encode()
    days = pa.array((b % 4).astype(np.int32), pa.date32())
    mother.write(array_name, {"a": a, "b": b, "label": labels, "day": days})
    stored_bytes, is_deleted = mother.describe(array_name).stored_bytes, select_rows(a, b)

    assert mother.delete(array_name, **arguments) == is_deleted.sum()

    assert mother.describe(array_name).stored_bytes - stored_bytes < 4096
    assert np.array_equal(read_table(mother, array_name)["a"], a[~is_deleted])
    mother.drop(array_name)


def test_deleted_nulls_that_no_value_set_has_get_a_vector(mother, array_name):
    values = np.random.default_rng(0).integers(-100, 100, ROW_COUNT, np.int8)
    mother.write(array_name, {"a": pa.array(values, mask=values > 50)})

    mother.delete(array_name, where="exp(a) IS NULL")

    assert np.array_equal(read_table(mother, array_name)["a"], values[values <= 50])
    mother.drop(array_name)


def test_update_of_a_condition_column_changes_no_deleted_rows(mother, array_name, table):
    assert mother.update(array_name, {"b": "-b - 1"}, where="true") == len(table)

    negated = pa.array(-table["b"].to_numpy() - 1, pa.int8())
    assert read_table(mother, array_name) == set_column(table, "b", negated)


def test_upsert_of_a_condition_column_changes_no_deleted_rows(mother, array_name, table):
    mother.upsert(array_name, pa.table({"a": [np.int8(5)], "b": [np.int8(-1)]}), on="a")

    changed = pc.if_else(pc.equal(table["a"], 5), np.int8(-1), table["b"])
    assert read_table(mother, array_name) == set_column(table, "b", changed)


@pytest.mark.parametrize("name", ["a", "b"])
def test_dropped_column_changes_no_deleted_rows(mother, array_name, table, name):
    mother.drop_columns(array_name, [name])

    assert read_table(mother, array_name) == table.drop_columns(name)


def test_added_column_changes_no_deleted_rows(mother, array_name, table):
    mother.add_columns(array_name, [pa.field("d", pa.int8())])

    expected = table.append_column("d", pa.nulls(len(table), pa.int8()))
    assert read_table(mother, array_name) == expected


@pytest.mark.parametrize("data_type", [pa.int64(), pa.float64()], ids=str)
def test_widened_column_changes_no_deleted_rows(mother, array_name, table, data_type):
    mother.alter_column(array_name, "b", type=data_type)

    assert read_table(mother, array_name) == set_column(table, "b", table["b"].cast(data_type))


def test_conditions_keep_their_columns_after_a_rename(mother, array_name, table):
    mother.alter_column(array_name, "b", new_name="renamed")
    mother.alter_column(array_name, "a", new_name="b")
    mother.delete(array_name, where="b > 0")

    expected = table.filter(pc.field("a") <= 0).rename_columns(["b", "renamed", "c"])
    assert read_table(mother, array_name) == expected


def test_any_number_of_deletes_is_exact(mother, array_name, table):
    for value in range(20):
        mother.delete(array_name, where=f"a = {value}")

    expected = table.filter((pc.field("a") < 0) | (pc.field("a") >= 20))
    assert read_table(mother, array_name) == expected


def test_pull_of_a_pruned_version_keeps_the_condition_columns(mother, lab, array_name):
    wait_until(lambda: get_used_bytes(mother) == 0)
    values = np.random.default_rng(0).integers(0, 1 << 62, (3, 4 * ROW_COUNT))
    mother.write(array_name, {"pulled": values[0], "tested": values[1], "unused": values[2]})
    mother.delete(array_name, where="tested % 2 = 1")
    used_bytes = get_used_bytes(mother)
    mother.limit_destination("lab", node_mbit=1)
    transfer = lab.pull("mother", array_name, columns=["pulled"])
    mother.drop(array_name)
    wait_until(lambda: get_used_bytes(mother) < 0.7 * used_bytes)
    assert transfer.get_status().state != "committed"
    mother.limit_destination("lab")

    transfer.wait()

    assert np.array_equal(read_table(lab, array_name)["pulled"], values[0][values[1] % 2 == 0])


@pytest.mark.parametrize(
    "where", ["ln(x) > 1", "upper(s) = 'A'", "hour(local) = 1", "hour(t AT TIME ZONE 'CET') = 1"]
)
def test_condition_that_depends_on_the_host_is_not_stored(where):
    types = [pa.float64(), pa.string(), pa.timestamp("s", "Europe/Paris"), pa.timestamp("s", "UTC")]
    schema = pa.schema(zip(["x", "s", "local", "t"], types, strict=True))

    condition = describe_condition(where, compile_filter(where, schema), schema)

    assert condition is None or not condition.where


def test_filter_that_selects_other_rows_raises():
    schema, block = pa.schema({"x": pa.int8()}), encode_column(pa.array([1, 2], pa.int8()))
    condition = describe_condition("x = 1", compile_filter("x = 1", schema), schema)

    with pytest.raises(CorruptDataError, match="no longer select the deleted rows"):
        DeletionFilter((condition,), checksum=0).mark_rows(np.zeros(2, bool), lambda _: block)
