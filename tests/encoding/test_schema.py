import pyarrow as pa
import pytest

from shardwire.errors import InvalidRequestError
from shardwire.model.schema import deserialize_schema, serialize_schema, validate_schema
from tests.encoding.columns import ENCODED_TYPES


def test_schema_round_trips_with_metadata():
    fields = [
        pa.field(str(item), item, nullable=item == pa.null(), metadata={"a": "b"})
        for item in ENCODED_TYPES
    ]
    schema = pa.schema(fields, metadata={"owner": "lab"})
    validate_schema(schema)
    assert deserialize_schema(serialize_schema(schema)).equals(schema, check_metadata=True)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ([], "0 columns"),
        ([("a", pa.int8()), ("a", pa.int8())], "duplicate.*'a'"),
        ([("", pa.int8())], "column 0"),
        ([("tags", pa.list_(pa.binary(0)))], "'tags' has unsupported type list"),
        ([("tags", pa.list_(pa.string(), 0))], "'tags' has unsupported type"),
        ([("blank", pa.binary(0))], "'blank' has unsupported type"),
        ([("vector", pa.list_(pa.int64(), 2**30))], "column 'vector' is .* above the limit"),
        ([("code", pa.dictionary(pa.int8(), pa.int64()))], "'code' has unsupported type"),
    ],
)
def test_invalid_schema_is_refused_with_the_cause(fields, message):
    with pytest.raises(InvalidRequestError, match=message):
        validate_schema(pa.schema(fields))


def test_truncated_schema_is_refused():
    with pytest.raises(InvalidRequestError, match="malformed"):
        deserialize_schema(serialize_schema(pa.schema({"a": pa.int8()}))[:-3])
