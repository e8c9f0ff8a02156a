"""GU3, GU5: a null vector is stored in a byte at most, but has its full size in Arrow."""

import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

import shardwire
from shardwire.encoding.nested import measure_nulls, pack_nested
from tests.support.cases import with_control
from tests.support.resource_limits import MIB, connect_admin, limit_memory_growth

VECTOR_TYPE = pa.list_(pa.float32(), 4096)
ROW_COUNT = 500_000


@pytest.fixture
def platform():
    with shardwire.LocalPlatform({"lab": 1}, node_memory_bytes=512 * MIB) as platform:
        yield platform


@pytest.fixture
def client(platform):
    with connect_admin(platform, "lab", 20) as client:
        yield client


@pytest.fixture
def node(platform):
    return platform.get_node("lab", 0)


def count_rows(client, where):
    return client.query(f"SELECT count(*) AS n FROM documents WHERE {where}")["n"][0].as_py()


@with_control
def test_subscript_of_absent_vectors_takes_bounded_memory(client, node, has_trigger):
    column_type = pa.list_(VECTOR_TYPE) if has_trigger else VECTOR_TYPE
    client.write("documents", {"id": np.arange(ROW_COUNT)})
    client.add_columns("documents", [pa.field("v", column_type)])
    with limit_memory_growth(node):
        assert count_rows(client, "v[1] IS NULL") == ROW_COUNT


def test_lookup_of_absent_vectors_is_bounded_in_every_request(client, node):
    row_count, map_type = ROW_COUNT // 2, pa.map_(pa.string(), VECTOR_TYPE)
    client.write("documents", {"id": np.arange(row_count)})
    client.add_columns("documents", [pa.field("m", map_type), pa.field("v", VECTOR_TYPE)])
    with limit_memory_growth(node):
        rows = client.read("documents", columns=["id"], where="m['k'] IS NULL").read_all()
        assert rows.num_rows == row_count
        client.pull("lab", "documents", name="copy", columns={"v": "m['k']"}).wait()
        assert client.query("SELECT count(v) AS n FROM copy")["n"].to_pylist() == [0]
        assert client.query("SELECT count(m['k']) AS n FROM documents")["n"].to_pylist() == [0]
        with pytest.raises(shardwire.InsufficientMemoryError):
            client.query("SELECT m['k'] FROM documents")


@with_control
def test_widening_of_null_field_takes_bounded_memory(client, node, has_trigger):
    nulls = pa.nulls(ROW_COUNT)
    column = pa.StructArray.from_arrays([nulls], ["embedding"]) if has_trigger else nulls
    new_type = pa.struct([("embedding", VECTOR_TYPE)]) if has_trigger else VECTOR_TYPE
    client.write("documents", {"id": np.arange(ROW_COUNT), "v": column})
    with limit_memory_growth(node):
        client.alter_column("documents", "v", type=new_type)
        field = "v.embedding" if has_trigger else "v"
        assert count_rows(client, f"{field} IS NULL") == ROW_COUNT


def test_widening_of_null_elements_keeps_distinct_rows(client, node):
    """The last tenth of the rows has 4 GB of null vectors."""
    ids = np.arange(20_000)
    offsets = np.append(0, np.cumsum(np.where(ids < 18_000, 0, 120 + ids % 3)))
    lists = pa.ListArray.from_arrays(offsets.astype(np.int32), pa.nulls(offsets[-1]))
    client.write("documents", {"id": ids, "s": pa.StructArray.from_arrays([ids, lists], "nv")})
    client.delete("documents", where="id = 7")
    with limit_memory_growth(node):
        new_type = pa.struct({"n": pa.int64(), "v": pa.list_(VECTOR_TYPE)})
        client.alter_column("documents", "s", type=new_type)
        assert count_rows(client, "s.n = id AND length(s.v) = 120 + id % 3") == 2000


def test_row_with_too_many_null_vectors_is_refused(client, node):
    client.write("documents", {"v": pa.ListArray.from_arrays([0, ROW_COUNT], pa.nulls(ROW_COUNT))})
    with limit_memory_growth(node), pytest.raises(shardwire.InsufficientMemoryError, match="8,192"):
        client.alter_column("documents", "v", type=pa.list_(VECTOR_TYPE))


def test_null_constants_of_a_large_vector_are_not_built_by_the_compiler(client, node):
    client.write("documents", {"id": [1]})
    client.add_columns("documents", [pa.field("v", pa.list_(pa.int8(), 32 * MIB))])
    branches = " ".join(f"WHEN id = {index} THEN NULL" for index in range(100))
    with limit_memory_growth(node):
        assert count_rows(client, f"CASE {branches} ELSE v END IS NULL") == 1


def test_choice_among_huge_null_vectors_copies_none(client, node):
    """Each takes 512 MiB."""
    client.write("documents", {"id": [1]})
    client.add_columns("documents", pa.schema(dict.fromkeys("abc", pa.list_(pa.int64(), 64 * MIB))))
    with limit_memory_growth(node, 500 * MIB):
        assert count_rows(client, "coalesce(a, b, c) IS NULL") == 1
        assert count_rows(client, "CASE WHEN id = 1 THEN a ELSE b END IS NULL") == 1
        with pytest.raises(shardwire.InsufficientMemoryError):
            client.query("SELECT coalesce(a, b, c) FROM documents")


PAIRS = st.none() | st.lists(st.none() | st.integers(0, 9), min_size=2, max_size=2)
ITEMS = st.none() | st.fixed_dictionaries(
    {"text": st.none() | st.text(max_size=300), "flag": st.booleans(), "pair": PAIRS}
)


@settings(max_examples=50)
@given(st.lists(st.none() | st.lists(st.tuples(st.text(), ITEMS), max_size=4), min_size=1))
def test_nulls_are_measured_for_each_row(rows):
    fields = {"text": pa.string(), "flag": pa.bool_(), "pair": pa.list_(pa.int32(), 2)}
    data_type = pa.map_(pa.string(), pa.struct(fields))
    expected = [
        sum(24 if item is None else 8 * (item["pair"] is None) for _, item in row or ())
        for row in rows
    ]
    packed = pack_nested(pa.array(rows, data_type))
    assert measure_nulls(packed, data_type, data_type).tolist() == expected


def test_extent_with_many_added_columns_is_decoded_in_parts(client, node):
    client.write("documents", {"id": np.arange(ROW_COUNT)})
    client.add_columns("documents", [pa.field(f"c{index}", pa.int64()) for index in range(200)])
    with limit_memory_growth(node, 600 * MIB), pytest.raises(shardwire.InsufficientMemoryError):
        client.query("SELECT * FROM documents")
    sizes = [(len(batch), batch.nbytes) for batch in client.read("documents")]
    assert sum(row_count for row_count, _ in sizes) == ROW_COUNT
    assert max(byte_count for _, byte_count in sizes) <= 128 * MIB


LARGE_BINARY, LARGE_VECTOR = pa.binary(131_072), pa.list_(pa.float32(), 32_768)


@pytest.mark.parametrize("data_type", [LARGE_BINARY, pa.struct({"e": LARGE_BINARY})], ids=str)
def test_result_of_null_fixed_size_binary_is_bounded(client, node, data_type):
    client.write("t", {"id": np.arange(60_000)})
    client.add_columns("t", pa.schema({"v": data_type}))
    statements = ["SELECT * FROM t", "SELECT * FROM t ORDER BY id LIMIT 50000"]
    if data_type == LARGE_BINARY:
        statements += ["SELECT DISTINCT id, v FROM t", "SELECT max(v) FROM t GROUP BY id"]
    with limit_memory_growth(node):
        for statement in statements:
            with pytest.raises(shardwire.InsufficientMemoryError):
                client.query(statement)
        assert client.query("SELECT v FROM t LIMIT 3")["v"].to_pylist() == [None] * 3


def test_conversion_of_appended_query_is_bounded(client, node):
    row_count = 60_000
    nulls = pa.nulls(row_count)
    structs = pa.StructArray.from_arrays([nulls], ["e"])
    conversions = [
        (pa.nulls(row_count, pa.binary()), LARGE_BINARY),
        (pa.nulls(row_count, pa.list_(pa.float32())), LARGE_VECTOR),
        (pa.nulls(row_count, structs.type), pa.struct({"e": LARGE_VECTOR})),
        (structs, pa.struct({"e": LARGE_VECTOR})),
        (structs, pa.struct({"e": pa.int8(), "absent": LARGE_VECTOR})),
        (pa.ListArray.from_arrays(range(row_count + 1), nulls), pa.list_(LARGE_VECTOR)),
    ]
    for values, target_type in conversions:
        client.write("s", {"id": np.arange(row_count), "v": values}, mode="replace")
        client.write("t", {"id": [1]}, mode="replace")
        client.add_columns("t", pa.schema({"v": target_type}))
        with limit_memory_growth(node), pytest.raises(shardwire.InsufficientMemoryError):
            client.create_array("t", "SELECT * FROM s", mode="append")
        # Together, these appends exceed the node's limit unless each releases its 52 MB.
        client.create_array("t", "SELECT * FROM s LIMIT 400", mode="append")
        assert client.query("SELECT count(*) AS n FROM t")["n"].to_pylist() == [401]


@pytest.mark.parametrize("is_nullable", [True, False])
def test_appended_null_vectors_do_not_repeat_a_large_element(client, node, is_nullable):
    rows = [[b"x" * 50_000]] + [None] * 59_999
    vector_type = pa.list_(pa.field("item", pa.large_binary(), is_nullable), 1)
    client.write("s", {"v": pa.array(rows, pa.list_(pa.large_binary()))})
    client.write("t", {"v": pa.array([[b"y"]], vector_type)})
    with limit_memory_growth(node):
        client.create_array("t", "SELECT * FROM s", mode="append")
    assert client.read("t").read_all()["v"].to_pylist() == [[b"y"], *rows]
