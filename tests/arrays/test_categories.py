"""Categories keep their values and order through appends and updates."""

import random

import pandas as pd
import polars as pl
import pytest

from shardwire import InvalidRequestError

with_append_paths = pytest.mark.parametrize("repeat_count", [1, 3000], ids=["inline", "staged"])


def build_ordered(values, categories):
    return {"x": pd.Categorical(list(values), list(categories), ordered=True)}


def build_enum(values, categories):
    return pl.DataFrame({"x": pl.Series(list(values), dtype=pl.Enum(list(categories)))})


def read_categories(client, name):
    return "".join(client.read(name).read_pandas()["x"].cat.categories)


def assert_enum_equals(client, name, values, categories):
    column = pl.DataFrame(client.read(name))["x"]
    assert (column.to_list(), column.dtype) == (list(values), pl.Enum(list(categories)))


@with_append_paths
def test_append_inserts_its_new_categories(lab, array_name, repeat_count):
    lab.write(array_name, build_ordered("az", "za"))
    lab.write(array_name, build_ordered("bm" * repeat_count, "zmacb"), mode="append")
    lab.update(array_name, {"x": "'a'"}, where="x = 'z'")
    assert read_categories(lab, array_name) == "zmacb"
    with pytest.raises(InvalidRequestError, match="column 'x' orders the category 'c' before 'b'"):
        lab.write(array_name, build_ordered("b" * repeat_count, "bc"), mode="append")


@pytest.mark.parametrize("method", ["write", "write_shards"])
def test_parts_of_one_write_need_one_order(lab, array_name, method):
    parts = [build_ordered("a", categories) for categories in ("za", "zma", "az")]
    with pytest.raises(InvalidRequestError, match="opposite order"):
        getattr(lab, method)(array_name, parts)
    getattr(lab, method)(array_name, [parts[0], *parts[:2]])
    assert read_categories(lab, array_name) == "zma"


def test_concurrent_appends_need_one_order(lab, array_name):
    lab.write(array_name, build_ordered("a", "a"))
    with lab.begin_write(array_name, lab.describe(array_name).schema, 1, mode="append") as write:
        result = lab.stage_shard(write.handle, 0, build_ordered("b", "abc"))
        lab.write(array_name, build_ordered("c", "acb"), mode="append")
        with pytest.raises(InvalidRequestError, match="opposite order"):
            write.commit([result])


def test_reader_has_one_order_for_values_that_were_appended_as_strings(lab, array_name):
    lab.write(array_name, build_ordered("z", "z"))
    shards = [{"x": pd.Categorical(list(values), list(values))} for values in ("ba", "ab", "cb")]
    lab.write_shards(array_name, shards, mode="append")
    lab.write(array_name, lab.read(array_name), mode="append")
    assert read_categories(lab, array_name) == "zbac"


@with_append_paths
def test_enum_gains_appended_and_assigned_values(lab, array_name, repeat_count):
    lab.write(array_name, build_enum("ba", "ba"))
    lab.write(array_name, {"x": ["é"] * repeat_count}, mode="append")
    lab.update(array_name, {"x": "';'"}, where="x = 'a'")
    assert_enum_equals(lab, array_name, "b;" + "é" * repeat_count, "baé;")


def test_computed_value_must_be_in_the_enum(lab, array_name):
    lab.write(array_name, build_enum("a", "a"))
    with pytest.raises(InvalidRequestError, match="column 'x' is a Polars Enum without the value"):
        lab.update(array_name, {"x": "upper(x)"})
    lab.write(array_name, build_enum("", "Aa"), mode="append")
    lab.update(array_name, {"x": "upper(x)"})
    assert_enum_equals(lab, array_name, "A", "Aa")
    lab.update(array_name, {"x": "NULL"})
    assert_enum_equals(lab, array_name, [None], "Aa")


def test_description_from_another_cluster_hides_enum_values(mother, lab, array_name):
    mother.write(array_name, build_enum("a", "a"))
    assert not lab.describe(array_name, cluster="mother").schema[0].metadata


@with_append_paths
def test_only_stated_orders_are_enforced(lab, array_name, repeat_count):
    lab.write(array_name, build_ordered("ac", "ac"))
    lab.write(array_name, build_ordered("ab" * repeat_count, "ab"), mode="append")
    assert not lab.describe(array_name).schema[0].metadata
    with pytest.raises(InvalidRequestError, match="'a' before 'b'"):
        lab.write(array_name, build_ordered("ab" * repeat_count, "ba"), mode="append")
    lab.write(array_name, build_ordered("bc" * repeat_count, "bc"), mode="append")
    assert read_categories(lab, array_name) == "abc"
    with pytest.raises(InvalidRequestError, match="'b' before 'c'"):
        lab.write(array_name, build_ordered("bc" * repeat_count, "cb"), mode="append")


def test_append_orders_an_assigned_enum_value(lab, array_name):
    lab.write(array_name, build_enum("lh", "lh"))
    lab.update(array_name, {"x": "'m'"}, where="x = 'l'")
    lab.write(array_name, build_enum("lmh", "lmh"), mode="append")
    assert_enum_equals(lab, array_name, "mhlmh", "lmh")


@pytest.mark.parametrize("seed", range(5))
def test_subsets_of_one_order_are_merged(lab, array_name, seed):
    rng, expected = random.Random(seed), "qwertyuiop"
    subsets = [sorted(rng.sample(expected, 3), key=expected.index) for _ in range(12)]
    lab.write(array_name, [build_ordered(each, each) for each in subsets[:6]])
    for each in [*subsets[6:], expected]:
        lab.write(array_name, build_ordered(each, each), mode="append")
    assert read_categories(lab, array_name) == expected
