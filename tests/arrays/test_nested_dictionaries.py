"""The batches of a column can together have more values than their index type allows."""

import pyarrow as pa
import pyarrow.dataset as ds
import pytest

from shardwire import InvalidRequestError

pytestmark = pytest.mark.clusters(lab=1)

CONTAINERS = {
    "plain": lambda values: values,
    "list": lambda values: pa.ListArray.from_arrays(list(range(101)), values),
    "struct": lambda values: pa.StructArray.from_arrays([values], ["a"]),
    "map": lambda values: pa.MapArray.from_arrays(list(range(101)), ["k"] * 100, values),
}
with_containers = pytest.mark.parametrize("container", CONTAINERS)


def build_table(container, value_type="string"):
    indices = pa.array(range(100), pa.int8())
    dictionaries = (pa.array([f"{key}{i}" for i in range(100)], value_type) for key in "ab")
    chunks = [pa.DictionaryArray.from_arrays(indices, each) for each in dictionaries]
    return pa.table({"x": pa.chunked_array(list(map(CONTAINERS[container], chunks)))})


@with_containers
def test_write_accepts_nested_dictionaries_that_differ_by_batch(client, array_name, container):
    """EN9."""
    client.write(array_name, table := build_table(container))
    client.update(array_name, {"x": "x"})

    assert client.read(array_name).read_all().to_pylist() == table.to_pylist()
    assert len(client.read(array_name).read_pandas()) == 200


@with_containers
@pytest.mark.parametrize("value_type", ["string", "string_view"])
def test_union_reads_dictionaries_that_differ_by_batch(client, array_name, container, value_type):
    """EN8."""
    table = build_table(container, value_type)
    client.write(array_name, table[:100])
    client.write(array_name, table[100:], mode="append")

    with client.dataset(array_name) as dataset:
        assert ds.dataset([dataset]).to_table().to_pylist() == table.to_pylist()


@pytest.mark.parametrize("value_type", ["string", "string_view"])
@pytest.mark.parametrize("row_count", [50, 100, 70_000])
def test_union_reads_such_dictionaries_in_a_list_view(client, array_name, value_type, row_count):
    """EN8. With 50 rows, two appends fit in one dictionary."""
    indices, expected = pa.array([index % 100 for index in range(row_count)], pa.int8()), []
    for key in "abcde":
        values = pa.array([f"{key}{index}" for index in range(100)], value_type)
        chunk = pa.DictionaryArray.from_arrays(indices, values)
        lists = pa.ListViewArray.from_arrays(list(range(row_count)), [1] * row_count, chunk)
        client.write(array_name, {"x": lists}, mode="append" if expected else "create")
        expected += lists.to_pylist()

    with client.dataset(array_name) as dataset:
        assert ds.dataset([dataset]).to_table()["x"].to_pylist() == expected


def test_union_does_not_reorder_categories(client, array_name):
    levels = pa.DictionaryArray.from_arrays(pa.array([1, 0], pa.int8()), ["z", "a"], ordered=True)
    client.write(array_name, {"x": levels})
    client.write(array_name, {"x": list(map(str, range(200)))}, mode="append")

    with client.dataset(array_name) as dataset, pytest.raises(InvalidRequestError, match="widen"):
        ds.dataset([dataset]).to_table()
    client.alter_column(array_name, "x", type=pa.dictionary(pa.int16(), pa.string(), True))
    with client.dataset(array_name) as dataset:
        assert list(ds.dataset([dataset]).to_table().to_pandas()["x"].cat.categories[:2]) == [*"za"]


def test_each_row_must_fit_the_index_type(client, array_name):
    narrow = pa.nulls(2, pa.list_(pa.dictionary(pa.int8(), pa.string())))
    texts = [[None, *map(str, range(128))], list(map(str, range(129)))]
    client.write(array_name, {"id": [0, 1], "x": narrow, "texts": texts})

    client.update(array_name, {"x": "texts"}, where="id = 0")
    with pytest.raises(InvalidRequestError, match="a row has 129 distinct values"):
        client.update(array_name, {"x": "texts"})

    assert client.read(array_name).read_all()["x"].to_pylist() == [texts[0], None]
