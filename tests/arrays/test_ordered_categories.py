"""Ordered categories keep their order through writes, appends and queries."""

from contextlib import suppress

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import shardwire
from tests.support.cases import list_cases, with_control
from tests.support.platforms import append_tables
from tests.support.rows import is_write_refused, read_column

pytestmark = pytest.mark.clusters(lab=3)

LEVELS = ["low", "medium", "high", "unused"]


@list_cases(
    "operand",
    control="level",
    coalesce="coalesce(level, 'low')",
    case="CASE WHEN id >= 0 THEN level END",
)
def test_ordered_dictionary_is_never_compared_as_text(client, array_name, operand):
    """Q6: only a cast to VARCHAR asks for alphabetical order, in which 'high' < 'medium'."""
    levels = pd.Categorical(["low", "medium", "high"], LEVELS, ordered=True)
    client.write(array_name, pd.DataFrame({"level": levels, "id": range(3)}))
    with suppress(shardwire.InvalidRequestError):
        client.delete(array_name, where=f"{operand} < 'medium'")
    assert "high" in read_column(client, array_name, "level")


@with_control
def test_staged_write_keeps_order_of_categories(client, array_name, has_trigger):
    """A6: `begin_write` keeps the order and the unused values of a dictionary, as `write` does."""
    levels = pd.Categorical(["high", "low", "medium"] * 10, LEVELS, ordered=True)
    table = pa.table(pd.DataFrame({"level": levels, "id": np.arange(30)}))
    if has_trigger:
        with client.begin_write(array_name, table.schema, shard_count=3) as write:
            write.commit([client.stage_shard(write.handle, index, table) for index in range(3)])
    else:
        client.write(array_name, [table] * 3)
    client.update(array_name, {"level": "'high'"}, where="id = 1")
    column = client.read(array_name).read_pandas()["level"]
    assert (column.max(), list(column.cat.categories)) == ("high", LEVELS)


@with_control
def test_empty_first_shard_keeps_order_of_categories(client, array_name, has_trigger):
    """A6: shards may be empty, and `write` takes the dictionary of the first batch with rows."""
    table = pa.table({"level": pd.Categorical(["high", "low", "medium"], LEVELS, ordered=True)})
    shards = [table, table, table.schema.empty_table()]
    client.write_shards(array_name, shards[::-1] if has_trigger else shards)
    client.update(array_name, {"level": "'high'"}, where="level = 'high'")
    assert list(client.read(array_name).read_pandas()["level"].cat.categories) == LEVELS


@list_cases("new_value_count", control=8, overflow=9)
def test_new_values_keep_order_of_int8_categories(client, array_name, new_value_count):
    """A6: values that the first dictionary lacks follow its own. int8 has 128 indices."""
    categories = [f"level_{index:03}" for index in range(120)]
    levels = pd.Categorical(categories[::-1] * 3, categories, ordered=True)
    client.write(array_name, {"level": levels, "id": range(len(levels))})
    with suppress(shardwire.InvalidRequestError):
        client.update(array_name, {"level": "'new_' || id"}, where=f"id < {new_value_count}")
    column = client.read(array_name).read_pandas()["level"]
    assert list(column.cat.categories[: len(categories)]) == categories


@with_control
def test_append_with_another_order_is_refused(client, array_name, has_trigger):
    """A6 (a documented limit): the appended rows must not silently take the array's order."""
    client.write(array_name, {"level": pd.Categorical(["low", "high"], LEVELS, ordered=True)})
    levels = pd.Categorical(["low", "high"], LEVELS[:: -1 if has_trigger else 1], ordered=True)
    if not is_write_refused(client, array_name, {"level": levels}, mode="append"):
        assert (
            client.read(array_name, rows=range(2, 4)).read_pandas()["level"].max() == levels.max()
        )


def write_growing_categories(client, name, category_count):
    categories = [f"c{index:03}" for index in range(category_count)]
    rows = np.random.default_rng(0).choice(categories, 3000)
    client.write(name, pd.DataFrame({"x": pd.Categorical(categories[::3], ordered=True)}))
    frame = pd.DataFrame({"x": pd.Categorical(rows, categories, ordered=True)})
    client.write(name, frame, mode="append")
    return categories


@list_cases("category_count", control=120, above_int8=300)
def test_merged_categories_keep_their_order(client, array_name, category_count):
    """FV15."""
    categories = write_growing_categories(client, array_name, category_count)
    assert list(client.read(array_name).read_pandas()["x"].cat.categories) == categories


@list_cases("category_count", control=120, above_int8=300)
def test_array_with_merged_categories_can_be_copied(client, array_name, category_count):
    """FV15."""
    write_growing_categories(client, array_name, category_count)
    client.write(f"{array_name}_copy", client.read(array_name))


def build_chained_frames(values):
    """Each third of `values` has its predecessor as a category too, which states the order."""
    for part in np.split(np.arange(len(values)), 3):
        categories = values[max(part[0] - 1, 0) : part[-1] + 1]
        yield pd.DataFrame({"k": pd.Categorical(values[part], categories, ordered=True)})


@list_cases("categories_per_append", control=40, beyond_int8=100)
def test_few_rows_of_merged_categories_can_be_sorted(client, array_name, categories_per_append):
    """FW4."""
    values = np.array([f"v{index:03}" for index in range(3 * categories_per_append)])
    append_tables(client, array_name, (frame.assign(x=1) for frame in build_chained_frames(values)))
    assert client.read(array_name, limit=5).read_all().sort_by("x").num_rows == 5


def test_widened_categories_round_trip(client, array_name):
    values = np.array([f"v{index:03}" for index in range(300)])
    append_tables(client, array_name, build_chained_frames(values))
    table = client.read(array_name).read_all()
    assert table.schema == client.describe(array_name).schema
    client.write(array_name, table.combine_chunks(), mode="append")
    assert read_column(client, array_name, "k") == 2 * list(values)
