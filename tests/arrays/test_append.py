from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from shardwire import ArrayNotFoundError, InvalidRequestError
from shardwire.arrays import messages
from shardwire.arrays.layout import MAX_SHARDS_PER_NODE
from shardwire.model.schema import serialize_schema
from tests.arrays.helpers import build_table, read_table
from tests.polling import wait_until


def test_concurrent_appends_lose_nothing_and_keep_each_writer_order(platform, lab, array_name):
    lab.write(array_name, {"writer": [-1], "sequence": [0]})

    def append_rows(writer):
        with platform.connect("lab") as client:
            for sequence in range(15):
                rows = {"writer": [writer] * 2, "sequence": [sequence] * 2}
                client.write(array_name, rows, mode="append")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(append_rows, range(8)))

    rows = read_table(lab, array_name).to_pylist()[1:]
    assert rows[::2] == rows[1::2]
    for writer in range(8):
        assert [row["sequence"] for row in rows[::2] if row["writer"] == writer] == list(range(15))


def test_appends_rotate_over_the_nodes_in_a_bounded_number_of_shards(lab, array_name):
    table = build_table(60_000)
    lab.write(array_name, table[:0])
    for batch in table.to_batches(1000):
        lab.write(array_name, batch, mode="append")

    shards = lab.describe(array_name).shards
    loads = sum((Counter({shard.node: shard.stop - shard.start}) for shard in shards), Counter())
    assert read_table(lab, array_name) == table
    assert len(shards) <= 3 * MAX_SHARDS_PER_NODE
    assert max(loads.values()) < 30_000


def test_small_extents_are_compacted(lab, array_name):
    table = build_table(40)
    lab.write(array_name, table[:1])
    one_extent_bytes = lab.describe(array_name).stored_bytes
    for batch in table[1:].to_batches(1):
        lab.write(array_name, batch, mode="append")

    max_bytes = 8 * one_extent_bytes + 2 * table.nbytes
    wait_until(lambda: lab.describe(array_name).stored_bytes < max_bytes)
    assert read_table(lab, array_name) == table


def test_large_append_is_spread_over_all_nodes(lab, array_name):
    table = build_table(300_003)
    lab.write(array_name, table[:3])
    lab.write(array_name, table[3:], mode="append")
    lab.write(array_name, table[:0], mode="append")

    shards = lab.describe(array_name).shards
    assert {shard.node for shard in shards if shard.stop - shard.start > 90_000} == {0, 1, 2}
    assert read_table(lab, array_name) == table


def test_append_accepts_other_string_forms_and_keeps_the_schema(lab, array_name):
    lab.write(array_name, {"text": ["a"]})
    forms = [pa.large_string(), pa.string_view(), pa.dictionary(pa.int8(), pa.string())]
    shards = [{"text": pa.array([str(form), None], form)} for form in forms]
    lab.write_shards(array_name, shards, mode="append")

    expected = ["a", *(value for form in forms for value in (str(form), None))]
    assert read_table(lab, array_name) == pa.table({"text": expected})


def test_mismatched_append_is_refused(lab, array_name):
    with pytest.raises(ArrayNotFoundError):
        lab.write(array_name, {"value": [1]}, mode="append")
    lab.write(array_name, {"value": [1], "site": ["a"]})

    for data, replicas, message in [
        ({"values": [1], "site": ["a"]}, None, "did you mean 'value'"),
        ({"site": [1], "value": [1]}, None, "'site' has type int64, expected string"),
        ({"value": [1.5], "site": ["a"]}, None, "has type double, expected int64"),
        ({"value": [1], "site": [b"a"]}, None, "has type binary, expected string"),
        ({"value": [1], "site": ["a"]}, 1, "replicas=1"),
    ]:
        with pytest.raises(InvalidRequestError, match=message):
            lab.write(array_name, data, mode="append", replicas=replicas)
    assert lab.describe(array_name).row_count == 1


def test_append_directly_after_a_pull(mother, lab, array_name):
    table = build_table(200_001)
    mother.write(array_name, table[:200_000])
    lab.pull("mother", array_name).wait()
    lab.write(array_name, table[200_000:], mode="append")
    assert read_table(lab, array_name) == table


def test_invalid_small_appends_do_not_fail_their_commit_group(lab, array_name):
    schema = pa.schema([pa.field("value", pa.int64(), nullable=False)])
    lab.write(array_name, pa.table({"value": [-1]}, schema))
    session = lab._session

    def append_row(index):
        if index % 3 == 0:
            lab.write(array_name, {"value": [index]}, mode="append")
        elif index % 3 == 1:
            with pytest.raises(InvalidRequestError, match="'value' is not nullable"):
                lab.write(array_name, {"value": [index, None]}, mode="append")
        else:
            rows = messages.InlineRows(1, 8, [b"malformed"])
            request = messages.AppendRowsRequest(
                array_name, session.open_intent(array_name), serialize_schema(schema), None, rows
            )
            with pytest.raises(InvalidRequestError, match="column 'value' is invalid"):
                session.commit_intent(messages.APPEND_ROWS, request)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(append_row, range(24)))

    assert sorted(read_table(lab, array_name)["value"].to_pylist()) == [-1, *range(0, 24, 3)]
