"""Regressions from the fixes of UL12 and UO8."""

import gc
import weakref
from itertools import repeat

import pyarrow as pa
import pytest

import shardwire
from tests.operations import test_operator_procedures
from tests.operations.test_operator_procedures import with_control
from tests.support.platforms import capture_error, requires_etcd, wait_until

create_cluster = test_operator_procedures.create_cluster
TABLE = pa.table({"x": range(10)})


@pytest.fixture(scope="module")
def client():
    with shardwire.LocalPlatform({"mother": 2}, node_memory_bytes=128 << 20) as platform:
        yield platform.connect("mother")


@with_control
def test_retry_with_wrapped_stream_loses_no_rows(client, has_trigger):
    """WO1 (A3): the retry wraps a generator that has raised, which passes for an empty shard."""

    def generate_tables(should_fail):
        yield TABLE
        if should_fail:
            raise OSError("the producer failed")
        yield TABLE

    client.write("events", pa.concat_tables([TABLE] * 4), mode="replace")
    stream = generate_tables(has_trigger)

    def replace_array():
        shards = [(table.select(["x"]) for table in stream), [TABLE, TABLE]]
        client.write_shards("events", shards, mode="replace")

    try:
        replace_array()
    except OSError:
        capture_error(replace_array)

    assert client.read("events").read_all().num_rows == 40


@with_control
def test_write_releases_source_of_map(client, has_trigger):
    """WO2: the client retains the exhausted `map`, and through its function the whole table."""
    table = pa.table({"x": range(1000)})
    reference, parts = weakref.ref(table), map(table.slice, range(0, 1000, 100), repeat(100))

    client.write("events", parts if has_trigger else list(parts), mode="replace")

    del table, parts
    gc.collect()
    assert reference() is None


@requires_etcd
@with_control
def test_node_starts_with_utf8_text_in_key_file(create_cluster, has_trigger):
    """WO3 (U2): OpenSSL ignores text outside the PEM block, which `openssl pkcs12` writes."""
    cluster = create_cluster(1, start=False)
    directory, name = cluster.get_node_directory(0), "Zürich" if has_trigger else "Zurich"
    path, log_path = directory / "tls.key", directory / "process.log"
    path.write_bytes(f"Bag Attributes\n    friendlyName: {name}\n".encode() + path.read_bytes())
    cluster.start_etcd()

    cluster.start_process(0, [cluster.executable, "node", "node.toml"], directory)

    wait_until(lambda: cluster.processes[0].poll() or "is ready" in log_path.read_text(), 60)
    assert "is ready" in log_path.read_text()
