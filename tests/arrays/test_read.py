import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pytest

from shardwire import ArrayNotFoundError, InvalidRequestError
from shardwire.arrays.messages import OPEN_READ, PIN_READ, OpenReadRequest
from tests.arrays.helpers import build_table, count_pins, read_table
from tests.polling import wait_until

# Large enough to be streamed under a pin.
TABLE = build_table(400_000)


@pytest.fixture
def stored_name(mother, array_name):
    mother.write(array_name, TABLE)
    yield array_name
    mother.drop(array_name)


def is_version_deleted(client, name, version):
    try:
        # A read would pin the version, which postpones its deletion.
        client._session.control.call(OPEN_READ, OpenReadRequest(name, version_id=version))
    except ArrayNotFoundError:
        return True
    return False


def test_columns_and_filter(mother, stored_name):
    actual = read_table(mother, stored_name, columns=["NOISE"], where="id % 1000 = 7")
    assert actual == TABLE.select(["noise"]).take(np.arange(7, 400_000, 1000))
    assert read_table(mother, stored_name, where="id < 0") == TABLE.slice(0, 0)


def test_each_shard_is_readable_alone(mother, stored_name):
    description = mother.describe(stored_name)
    for index, shard in zip(np.arange(5), description.shards, strict=True):
        actual = read_table(mother, stored_name, shard=index, version=description.version)
        assert actual == TABLE[shard.start : shard.stop]


def test_invalid_read_is_refused_by_the_call(mother, stored_name):
    for options, message in [
        ({"columns": ["nois"]}, "did you mean 'noise'"),
        ({"columns": "id"}, "list of names"),
        ({"where": "missing > 1"}, "missing"),
        ({"shard": 5}, "has 5 shards"),
    ]:
        with pytest.raises(InvalidRequestError, match=message):
            mother.read(stored_name, **options)
    with pytest.raises(ArrayNotFoundError, match=f"did you mean '{stored_name}'"):
        mother.read(stored_name + "s")


def test_reader_keeps_its_version_beyond_the_grace_period(mother, stored_name):
    reader = mother.read(stored_name)
    mother.write(stored_name, build_table(1), mode="replace")
    unpinned_version = mother.describe(stored_name).version
    mother.write(stored_name, build_table(2), mode="replace")
    wait_until(lambda: is_version_deleted(mother, stored_name, unpinned_version))

    assert reader.read_all() == TABLE
    assert count_pins(mother, stored_name) == 0


def test_read_restarts_if_its_version_is_deleted_before_the_pin(
    platform, mother, stored_name, monkeypatch
):
    client, old_version = platform.connect("mother"), mother.describe(stored_name).version
    send_call = client._session.control.call

    def call(endpoint, request, **options):
        if endpoint is PIN_READ and request.version_id == old_version:
            mother.write(stored_name, TABLE[:5], mode="replace")
            wait_until(lambda: is_version_deleted(mother, stored_name, old_version))
        return send_call(endpoint, request, **options)

    monkeypatch.setattr(client._session.control, "call", call)
    assert read_table(client, stored_name) == TABLE[:5]


def test_close_releases_the_pin_and_later_reads_fail(mother, stored_name):
    with mother.read(stored_name) as reader:
        reader.read_next_batch()
        assert count_pins(mother, stored_name) == 1

    assert count_pins(mother, stored_name) == 0
    with pytest.raises(InvalidRequestError, match="closed"):
        reader.read_all()


def test_unreferenced_reader_releases_its_pin(mother, stored_name):
    assert next(mother.read(stored_name)).num_rows > 0
    wait_until(lambda: count_pins(mother, stored_name) == 0)


def test_native_pyarrow_consumers_get_all_rows(mother, array_name):
    table = TABLE.append_column("label", pa.array(["a", "b"] * 200_000).dictionary_encode())
    mother.write(array_name, table)

    assert isinstance(mother.read(array_name), pa.RecordBatchReader)
    for actual in [
        pa.table(mother.read(array_name)),
        mother.read(array_name).cast(table.schema).read_all(),
        ds.Scanner.from_batches(mother.read(array_name)).to_table(),
    ]:
        assert actual.select(["id", "noise"]) == TABLE
        assert actual["label"].cast(pa.string()) == table["label"].cast(pa.string())
