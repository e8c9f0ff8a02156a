"""Named pandas ranges in sharded writes and key files. Each `control` omits the trigger."""
# ruff: noqa: F811

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from shardwire import InvalidRequestError
from shardwire.client import writing
from tests.defects.test_connectors import (
    check_command,
    client,  # noqa: F401
    name,  # noqa: F401
    platform,  # noqa: F401
    run_command,
    with_control,
)


def build_frame(has_range):
    ids = range(10, 16)
    return pd.DataFrame({"expected_id": ids}, pd.Index(ids if has_range else list(ids), name="id"))


def write_staged(client, name, schema, shards, mode="create"):
    with client.begin_write(name, schema, len(shards), mode=mode) as write:
        write.commit(client.stage_shard(write.handle, *pair) for pair in enumerate(shards))


@with_control
@pytest.mark.parametrize("kind", ["staged", "reader", "long_stream"])
def test_parts_keep_their_own_labels(client, name, monkeypatch, kind, has_trigger):
    """XL4 (A5, A8). Each part has its correct range, but the schema's range overrides it."""
    frame = build_frame(has_trigger)
    schema = pa.Schema.from_pandas(frame)
    parts = [pa.RecordBatch.from_pandas(frame.iloc[index::3]) for index in range(3)]
    if kind == "staged":
        if has_trigger:
            with pytest.raises(InvalidRequestError, match=r"'id'.*preserve_index=True"):
                write_staged(client, name, schema, parts)
            assert name not in client.list_arrays()
        write_staged(client, name, pa.Schema.from_pandas(frame, preserve_index=True), parts)
    elif kind == "long_stream":
        monkeypatch.setattr(writing, "STREAM_BUFFER_BYTES", 1.25 * parts[0].nbytes)
        client.write(name, iter(parts))
    else:
        client.write(name, pa.RecordBatchReader.from_batches(schema, parts))

    actual = client.read(name).read_pandas()
    assert list(actual.index) == list(actual["expected_id"])


@with_control
@pytest.mark.parametrize(
    "kind", ["batches", "readers", "generated", "empty_shard", "empty_array", "empty_stream"]
)
def test_range_becomes_column_of_new_array(client, name, kind, has_trigger):
    """XL5 (A5). The IDs are lost without an error."""
    frame = build_frame(has_trigger)
    table = pa.table(frame)
    shards = [pa.table(frame.iloc[start : start + 2]) for start in (0, 2, 4)]
    if kind == "batches":
        client.write_shards(name, [shard.to_batches() for shard in shards])
    elif kind == "readers":
        client.write_shards(name, [shard.to_reader() for shard in shards])
    elif kind == "generated":
        client.write_shards(name, (shard.to_reader() for shard in shards))
    elif kind == "empty_shard":
        client.write_shards(name, [*shards[:2], table.schema.empty_table()])
    else:
        client.write(name, table.schema.empty_table())
        client.write(name, table if kind == "empty_array" else table.to_reader(), mode="append")

    actual = client.read(name).read_pandas()
    assert list(actual.index) == list(actual["expected_id"])


@with_control
@pytest.mark.parametrize("kind", ["staged", "readers", "empty_shard"])
def test_table_can_be_appended_to_its_own_array(client, name, kind, has_trigger):
    """XL6 (A3, A8)."""
    table = pa.table(build_frame(has_trigger))
    client.write(name, table)
    if kind == "staged":
        write_staged(client, name, table.schema, [table], "append")
    elif kind == "readers":
        client.write_shards(name, (table.to_reader() for _ in range(3)), mode="append")
    else:
        client.write_shards(name, [table, table[:0], table[:0]], mode="append")

    actual = client.read(name).read_all()
    assert len(actual) == (24 if kind == "readers" else 12)
    assert actual["id"] == actual["expected_id"]


@with_control
def test_keys_file_ignores_range_of_unselected_column(client, name, tmp_path, has_trigger):
    """XL7 (A14). The file has only `site`, so a match on `id` needs at least a warning."""
    client.write(name, {"id": [10, 11, 12, 13], "site": list("abab")})
    frame = pd.DataFrame({"id": [10, 11, 12 if has_trigger else 99], "site": list("abc")})
    pq.write_table(pa.table(frame.set_index("id")).select(["site"]), path := tmp_path / "keys.pq")

    result = check_command("export", name, output_path := tmp_path / "rows.pq", "--keys", path)

    assert len(pq.read_table(output_path)) == 4 or "'id'" in result.stderr


@with_control
def test_day_of_year_beyond_the_year_is_refused(client, name, tmp_path, has_trigger):
    """XL8 (C8). strptime turns day 366 of 2026 into 2027-01-01."""
    (path := tmp_path / "days.csv").write_text(f"day\n2026-{366 if has_trigger else 367}\n")

    result = run_command("load", name, path, "--timestamp-format", "%Y-%j", "--type", "day=date32")

    assert result.returncode == 2


@with_control
def test_alias_after_interval_may_be_a_unit_name(client, name, has_trigger):
    """XL9 (Q1)."""
    client.write(name, {"t": pd.date_range("2026", periods=1)})

    result = client.query(f"SELECT t + INTERVAL 1 DAY {'d' if has_trigger else 'x'} FROM {name}")

    assert result[0].to_pylist() == [pd.Timestamp("2026-01-02")]


def test_staged_write_keeps_only_a_range_that_its_shards_tile(client, name):
    """XL4 (A8)."""
    frame = build_frame(True)
    schema, parts = pa.Schema.from_pandas(frame), [pa.table(frame[:3]), pa.table(frame[3:])]
    write_staged(client, name, schema, parts)
    assert list(client.read(name).read_pandas().index) == list(frame.index)

    for other_parts in (parts[::-1], parts[:1]):
        with pytest.raises(InvalidRequestError, match="index 'id'"):
            write_staged(client, name, schema, other_parts, "replace")
    assert list(client.read(name).read_pandas().index) == list(frame.index)


@pytest.mark.parametrize("kind", ["table", "reader", "shards", "staged"])
def test_append_refuses_labels_without_a_column(client, name, kind):
    """XL5 (A5). The append would lose its own labels and those of the array."""
    frame = build_frame(True)
    first, later = pa.table(frame[:3]), pa.table(frame[3:])
    write_staged(client, name, first.schema, [first])

    with pytest.raises(InvalidRequestError, match="index 'id'"):
        if kind == "shards":
            client.write_shards(name, [later] * 3, mode="append")
        elif kind == "staged":
            write_staged(client, name, later.schema, [later], "append")
        else:
            client.write(name, later if kind == "table" else later.to_reader(), mode="append")

    assert list(client.read(name).read_pandas().index) == [10, 11, 12]


@pytest.mark.parametrize("is_stream", [False, True])
def test_rows_without_labels_do_not_take_the_range_of_an_empty_array(client, name, is_stream):
    """XL5 (A5)."""
    client.write(name, pa.table(build_frame(True)).schema.empty_table())
    table = pa.table({"expected_id": range(6)})
    client.write(name, table.to_reader() if is_stream else table, mode="append")

    assert list(client.read(name).read_pandas().index) == list(range(6))


def test_long_first_part_does_not_hide_the_labels_of_later_parts(client, name, monkeypatch):
    """XL5 (A5). The schema is fixed before the second range is known."""
    monkeypatch.setattr(writing, "STREAM_BUFFER_BYTES", 1)
    parts = [pa.table(build_frame(True).iloc[start : start + 2]) for start in (0, 2, 4)]

    with pytest.raises(InvalidRequestError, match="index 'id'"):
        client.write(name, iter(parts))
    with pytest.raises(InvalidRequestError, match="index 'id'"):
        client.write_shards(name, (part.to_reader() for part in parts))


@with_control
@pytest.mark.parametrize("kind", ["row_groups", "from_pandas", "empty_array", "empty_first_shard"])
def test_parts_of_one_table_can_be_written(client, name, tmp_path, kind, has_trigger):
    """YI1 (A3, A8). Release 0.4.0 stores these rows with their labels."""
    frame = build_frame(has_trigger)
    frame.to_parquet(path := tmp_path / "rows.parquet", row_group_size=3)
    file = pq.ParquetFile(path)
    schema, parts = file.schema_arrow, [file.read_row_group(index) for index in range(2)]
    if kind == "row_groups":
        write_staged(client, name, schema, parts)
    elif kind == "from_pandas":
        parts = [pa.Table.from_pandas(part, schema) for part in (frame[:3], frame[3:])]
        write_staged(client, name, schema, parts)
    elif kind == "empty_array":
        client.write(name, schema.empty_table())
        for part in parts:
            client.write(name, part, mode="append")
    else:
        client.write_shards(name, (part.to_reader() for part in [schema.empty_table(), *parts]))

    assert client.read(name).read_all()["expected_id"].to_pylist() == list(frame.index)


@with_control
@pytest.mark.parametrize(
    "kind",
    [
        "staged",
        "readers",
        pytest.param(
            "tables",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="FV9: Arrow keeps a stale range"
            ),
        ),
    ],
)
def test_cast_shards_store_no_wrong_labels(client, name, kind, has_trigger):
    """YI2 (A5). A cast to the first shard's schema copies its range to every shard."""
    frame = build_frame(has_trigger)
    parts = [pa.table(frame.iloc[start : start + 2]) for start in (0, 2, 4)]
    parts = [part.cast(parts[0].schema) for part in parts]
    if kind == "staged":
        write_staged(client, name, parts[0].schema, parts)
    elif kind == "readers":
        client.write_shards(name, (part.to_reader() for part in parts))
    else:
        client.write_shards(name, parts)

    actual = client.read(name).read_all()
    assert "id" not in actual.column_names or actual["id"] == actual["expected_id"]


@with_control
def test_first_day_of_year_2366_is_loaded(client, name, tmp_path, has_trigger):
    """YI5 (C8). The check for day 366 also replaces the digits of the year."""
    (path := tmp_path / "days.csv").write_text(f"day\n{2366 if has_trigger else 2367}-001\n")

    check_command("load", name, path, "--timestamp-format", "%Y-%j", "--type", "day=timestamp[us]")

    assert client.read(name).read_all()["day"][0].as_py().timetuple().tm_yday == 1


@with_control
def test_nullable_text_partition_keeps_pandas_type(client, name, tmp_path, has_trigger):
    """YI3 (A5, C7)."""
    frame = pd.DataFrame({"x": [1, 2, 3], "site": pd.array(["a", "b", None], "string")})
    frame.to_parquet(tmp_path, partition_cols=["site" if has_trigger else "x"])
    check_command("load", name, *sorted(tmp_path.glob("*/*.parquet")))

    assert client.read(name).read_pandas()["site"].dtype == frame["site"].dtype


@with_control
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="XL5: a change drops a range that is only metadata"
)
def test_metadata_range_survives_a_delete(client, name, has_trigger):
    """XL5 (A5)."""
    table = pa.table(build_frame(has_trigger))
    write_staged(client, name, table.schema, [table])
    client.delete(name, where="expected_id = 10")

    assert list(client.read(name).read_pandas().index) == [*range(11, 16)]


def test_load_can_omit_labels_without_a_column(client, name, tmp_path):
    """DL1 (A3)."""
    frame = build_frame(True)
    client.write(name, pa.table(frame[:3]).schema.empty_table())
    frame[3:].to_parquet(path := tmp_path / "rows.parquet")

    assert "--columns" in run_command("load", name, path, "--mode", "append").stderr
    check_command("load", name, path, "--mode", "append", "--columns", "expected_id")

    assert client.read(name).read_all()["expected_id"].to_pylist() == [13, 14, 15]
