"""Each output of computed columns is a column of its own, whichever source column it repeats."""

import pyarrow as pa
import pytest

from tests.arrays.helpers import read_table

ROW_COUNT = 200


def list_values(client, name, column, where=None):
    return client.read(name, where=where).read_all()[column].to_pylist()


@pytest.mark.parametrize("method", ["pull", "create_array"])
def test_output_with_the_former_name_of_the_partition_key(mother, array_name, method):
    mother.write(array_name, {"old": range(ROW_COUNT)})
    mother.alter_column(array_name, "old", new_name="key")
    name, order = f"{array_name}.slice", {"partition_by": ["key"], "sort_by": ["key"]}
    if method == "pull":
        columns = {"old": "key + 1", "key": "key"}
        mother.pull("mother", array_name, name=name, columns=columns, **order).wait()
    else:
        mother.create_array(name, f"SELECT key + 1 AS old, key FROM {array_name}", **order)

    for key in range(10):
        assert list_values(mother, name, "key", f"old = {key + 1}") == [key]

    mother.drop_columns(name, ["key"])
    description = mother.describe(name)
    assert (description.partition_by, description.sort_by) == (None, None)


def test_two_outputs_of_one_added_column(mother, lab, array_name):
    mother.write(array_name, {"id": range(ROW_COUNT)})
    mother.add_columns(array_name, [pa.field("value", pa.int64())])
    mother.update(array_name, {"value": "id"})
    columns = {"first": "value", "second": "value"}
    lab.pull("mother", array_name, columns=columns, partition_by=["first"]).wait()
    lab.update(array_name, {"second": "-1"})
    assert lab.describe(array_name).partition_by == ["first"]

    name = f"{array_name}.first"
    mother.pull("lab", array_name, name=name, columns=["first"]).wait()
    lab.drop_columns(array_name, ["first"])
    lab.alter_column(array_name, "second", new_name="first")
    mother.refresh(name).wait()
    assert read_table(mother, name)["first"].to_pylist() == [-1] * ROW_COUNT
