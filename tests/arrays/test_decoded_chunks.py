"""The nodes decode the first reads of a process, which then needs no kernels."""

import json
import subprocess
import sys
from contextlib import contextmanager

import numpy as np
import pyarrow as pa
import pytest

import shardwire
from shardwire.client import chunk_decoding, reading
from shardwire.sample_data import generate_events
from shardwire.scan import decoded_chunks
from tests.engines.tables import generate_table
from tests.support.rows import corrupt_values


@contextmanager
def decode_on_nodes():
    with pytest.MonkeyPatch.context() as patch:
        for module in (chunk_decoding, reading):
            patch.setattr(module, "has_kernels", lambda: False)
        yield


def describe_table(table):
    """Unlike `==`, this equates NaNs, and compares metadata and dictionaries."""
    dictionaries = [
        chunk.dictionary.to_pylist()
        for column in table.columns
        for chunk in column.chunks
        if isinstance(chunk, pa.DictionaryArray)
    ]
    return table.schema.serialize(), repr(table.to_pydict()), dictionaries


def list_imports(platform, statements):
    script = f"""if True:
        import json, sys, shardwire
        client = shardwire.connect({str(platform.get_profile_path("lab"))!r})
        for statement in {statements!r}:
            exec(statement)
            names = "aiohttp", "numba", "pandas", "sqlglot"
            print(json.dumps([name for name in names if name in sys.modules]))
    """
    output = subprocess.check_output([sys.executable, "-c", script], text=True, timeout=240)
    return list(map(json.loads, output.splitlines()))


@pytest.mark.parametrize(
    "arguments",
    [
        {},
        {"where": "int8 > 0 OR string LIKE 'a%'"},
        {"rows": range(5, 590, 7), "limit": 50},
        {"columns": {"twice": "2 * row", "category": "category"}},
    ],
)
def test_rows_equal_those_that_the_client_decodes(lab, array_name, arguments):
    lab.write(array_name, generate_table(0).replace_schema_metadata({"key": "value"}))
    lab.delete(array_name, where="row % 11 = 3")
    expected = lab.read(array_name, **arguments).read_all()

    byte_count = chunk_decoding._Usage.byte_count
    with decode_on_nodes():
        actual = lab.read(array_name, **arguments).read_all()

    actual.validate(full=True)
    assert describe_table(actual) == describe_table(expected)
    assert chunk_decoding._Usage.byte_count > byte_count


def test_client_decodes_a_chunk_that_the_node_declines(lab, array_name):
    table = pa.table({"text": ["x" * (decoded_chunks.MAX_DECODED_BYTES + 1), "small"]})
    lab.write(array_name, table)

    with decode_on_nodes():
        assert lab.read(array_name).read_all() == table


def test_errors_of_the_node_reach_the_reader(lab, array_name):
    lab.write(array_name, {"id": [1, 2**62]})

    with decode_on_nodes(), pytest.raises(shardwire.EvaluationError, match="product"):
        lab.read(array_name, columns={"product": "id * id"}).read_all()


@pytest.mark.parametrize("types", [[], [pa.string()], [pa.int64()] * 2, [pa.list_(pa.string())]])
def test_node_refuses_a_schema_that_does_not_match(lab, array_name, monkeypatch, types):
    lab.write(array_name, {"id": [1, 2]})
    schema = decoded_chunks.serialize_schema(pa.schema([("", each) for each in types]))
    monkeypatch.setattr(decoded_chunks, "serialize_schema", lambda _: schema)

    with decode_on_nodes(), pytest.raises(shardwire.InvalidRequestError):
        lab.read(array_name).read_all()


def test_changed_payload_is_fetched_again(lab, array_name, monkeypatch):
    table, changed_sizes = pa.table({"id": range(1_000)}), []
    lab.write_shards(array_name, [table, table[:0], table[:0]])
    receive_payload = decoded_chunks.StreamReader.receive_payload

    def change_first_payload(reader, output):
        receive_payload(reader, output)
        if not changed_sizes:
            output[len(output) // 2] ^= 1
            changed_sizes.append(len(output))

    monkeypatch.setattr(decoded_chunks.StreamReader, "receive_payload", change_first_payload)
    with decode_on_nodes():
        assert lab.read(array_name).read_all() == table
    assert changed_sizes[0] > table.nbytes


def test_corrupt_block_is_read_from_another_holder():
    values = np.random.default_rng(0).integers(0, 2**64, 100_000, np.uint64)
    # Blocks store offsets from their minimum, so this keeps the low 7 bytes unchanged.
    values[::1000], values[1::1000] = 0, 2**63
    table = pa.table({"x": values})
    with shardwire.LocalPlatform({"lab": 2}) as platform:
        client = platform.connect("lab")
        client.write_shards("numbers", [table, table[:0]])
        assert corrupt_values(platform.get_node("lab", 0), values[[502]]) == 1

        with decode_on_nodes():
            assert client.read("numbers").read_all() == table


def test_only_a_read_after_a_large_one_imports_numba(platform, lab, array_name):
    events = pa.table(generate_events(0, 0, 800_000))
    lab.write(array_name, events.set_column(7, "site", events["site"].dictionary_encode()))
    small_read = (
        f"assert len(client.read({array_name!r}, limit=9, where='is_alarm').read_all()) == 9"
    )
    large_read = f"assert len(client.read({array_name!r}).read_all()) == 800_000"

    imports = list_imports(platform, [small_read, small_read, large_read, large_read, large_read])

    assert imports[:2] == [[], []]
    assert imports[4] == ["numba"]
