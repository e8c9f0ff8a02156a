"""The blocks and the sizes of computed columns, without a cluster."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pytest

from shardwire import encoding
from shardwire.encoding import LOGICAL_BYTES, SIZE, STORED_BYTES
from shardwire.errors import EvaluationError, InvalidRequestError
from shardwire.expressions import copies
from shardwire.expressions.projection import resolve_projection
from shardwire.model.schema import deserialize_schema, serialize_schema
from shardwire.scan import projection
from shardwire.scan.projection import compile_projection
from tests.encoding.columns import ENCODED_TYPES, build_selections, generate_column


def compile_columns(batch, columns, mask=None):
    """Return the projection, its output schema, and its input table and selections."""
    schema = serialize_schema(batch.schema)
    resolved = resolve_projection(tuple(columns.items()), schema)
    compiled = compile_projection(resolved.outputs, schema)
    blocks = encoding.encode_batch(batch)
    table = encoding.build_table([[blocks[index] for index in compiled.input_indices]])
    selections = build_selections([np.ones(len(batch), bool) if mask is None else mask])
    return compiled, deserialize_schema(resolved.schema), table, selections


def project_rows(compiled, schema, table, selections, start, stop):
    pieces = compiled.project_pieces(table, selections, np.array([[start, stop]]))
    chunk, row_counts = encoding.gather_chunk(*pieces)
    encoding.validate_chunk(chunk, row_counts)
    return encoding.decode_batch(encoding.list_blocks(chunk, 0), schema), chunk


# Generated decimals can exceed their precision, so the narrow types cannot be widened.
TYPES = [each for each in ENCODED_TYPES if not pa.types.is_decimal(each) or each.bit_width >= 128]


@pytest.mark.parametrize("data_type", TYPES, ids=str)
def test_count_bounds_the_stored_size_of_every_type(data_type):
    rng = np.random.default_rng(ENCODED_TYPES.index(data_type))
    for row_count in (1, 63, 1000, 5000) * 3:
        values = generate_column(rng, data_type, row_count)
        if pa.types.is_time(data_type):
            # Generated times can exceed a day, which is an error in a computed column.
            values = pc.bit_wise_and(values.view(pa.int32()), np.int32(2**26 - 1)).view(data_type)
        batch = pa.record_batch({"x": values, "n": np.arange(row_count)})
        mask = rng.random(row_count) < rng.choice([0.1, 0.9, 1])
        mask[0] = True
        columns = {"y": "CASE WHEN n % 7 <> 3 THEN x END"}
        compiled, schema, *inputs = compile_columns(batch, columns, mask)
        actual, chunk = project_rows(compiled, schema, *inputs, 0, mask.sum())

        is_null = np.asarray(batch["x"].is_null()) | (np.arange(row_count) % 7 == 3)
        assert actual["y"].is_null().to_pylist() == is_null[mask].tolist()
        stored_bytes = chunk.entries[..., SIZE].sum()
        assert compiled.measure_pieces(*inputs)[0, STORED_BYTES] >= stored_bytes
        assert compiled.measure_pieces(*inputs, is_exact=True)[0, STORED_BYTES] == stored_bytes


def test_renamed_columns_need_no_evaluation():
    batch = pa.record_batch({"a": [1, 2], "b": ["x", "y"]})
    compiled, schema, table, selections = compile_columns(batch, {"c": "(B)", "d": "a", "e": "a"})
    assert schema.names == ["c", "d", "e"]
    assert compiled.project_pieces(table, selections, np.array([[0, 2]]))[0] is table


def test_keyword_or_literal_is_not_the_column_with_that_name():
    batch = pa.record_batch({"true": [False], "1": [5], "a + a": [9], "a": [2], 'q"': [7]})
    texts = ["true", '"true"', "1", '"1"', "a + a", ' "a + a"', '"q"""', "-- x\na"]
    arguments = compile_columns(batch, {f"c{index}": text for index, text in enumerate(texts)})
    row = project_rows(*arguments, 0, 1)[0].to_pylist()[0]
    assert list(row.values()) == [True, False, 1, 5, 4, 9, 7, 2]


def test_only_the_rows_of_the_piece_are_evaluated():
    batch = pa.record_batch({"text": ["bad", "1", "bad", "2", "bad"]})
    mask = np.array([True, True, False, True, True])
    arguments = compile_columns(batch, {"number": "text::INT"}, mask)
    assert project_rows(*arguments, 1, 3)[0]["number"].to_pylist() == [1, 2]
    with pytest.raises(EvaluationError, match=r"column 'number' = `text::INT`.*'bad'"):
        project_rows(*arguments, 1, 4)


def test_large_values_are_evaluated_in_batches(monkeypatch):
    monkeypatch.setattr(copies, "MAX_EVALUATION_BYTES", 10_000)
    batch_sizes, encode_column = [], projection.encode_column

    def record_batch_size(values):
        batch_sizes.append(values.nbytes)
        return encode_column(values)

    monkeypatch.setattr(projection, "encode_column", record_batch_size)
    texts = [f"{index:020}" for index in range(5000)]
    columns = {"long": f"text || '{'-' * 100}' || text"}
    compiled, schema, *inputs = compile_columns(pa.record_batch({"text": texts}), columns)
    actual, _ = project_rows(compiled, schema, *inputs, 0, 5000)
    assert actual["long"].to_pylist() == [text + "-" * 100 + text for text in texts]
    assert max(batch_sizes) < 20_000
    assert compiled.measure_pieces(*inputs)[0, LOGICAL_BYTES] == actual.nbytes


@pytest.mark.parametrize("expression", ["n + 1", f"'{'x' * 100}'"])
def test_values_of_one_extent_are_limited(monkeypatch, expression):
    monkeypatch.setattr(projection, "MAX_COMPUTED_BYTES", 7000)
    compiled, _, *inputs = compile_columns(pa.record_batch({"n": range(1000)}), {"y": expression})
    with pytest.raises(InvalidRequestError, match="values computed from one extent"):
        compiled.measure_pieces(*inputs)


def test_corrupt_input_is_not_evaluated():
    batch = pa.record_batch({"n": np.arange(1000) ** 2})
    compiled, schema, table, selections = compile_columns(batch, {"y": "n + 1"})
    table.memory[len(table.memory) // 2] ^= 1
    with pytest.raises(encoding.CorruptBlockError):
        project_rows(compiled, schema, table, selections, 0, 1000)


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("kind::INT", [1, None, 1, 2]),
        ("kind::INT::VARCHAR", ["1", None, "1", "2"]),
        (
            "CASE WHEN kind IS NULL THEN 'none' WHEN kind = '2' THEN kind END",
            [None, "none", None, "2"],
        ),
        ("nullif(kind, kind)", [None] * 4),
    ],
)
def test_only_dictionary_entries_of_selected_rows_are_evaluated(expression, expected):
    batch = pa.record_batch({"kind": pa.array(["bad", "1", None, "01", "2"]).dictionary_encode()})
    arguments = compile_columns(batch, {"y": expression}, np.arange(5) > 0)
    assert project_rows(*arguments, 0, 4)[0]["y"].to_pylist() == expected
