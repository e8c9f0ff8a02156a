"""Save what the installed release stores, so that later releases can be tested on it.

At a release commit, run `python -m tests.compatibility.generate_fixture` and commit the archive.
It has each node's store and state directories, each catalog, the backups and the expected results.
It has no keys and no tokens.
"""

import json
import tarfile
import tempfile
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

import shardwire
from tests.encoding.columns import ALL_TYPES, MAPPED_TYPES, generate_column
from tests.encoding.nested_columns import LIST_FACTORIES, generate_nested_column
from tests.polling import wait_until

FIXTURE_DIRECTORY = Path(__file__).parent / "releases"
CLUSTERS = {"mother": 2, "lab": 2}
# Bit-packed streams have a different layout in full tiles of 2,048 values.
_TILED_ROW_COUNT = 2_200
_NESTED_TYPES = [
    *(create_list_type(pa.int32()) for create_list_type in LIST_FACTORIES),
    pa.struct([("flag", pa.bool_()), ("time", pa.timestamp("ns", "UTC")), ("id", pa.uuid())]),
    pa.map_(pa.string(), pa.list_(pa.struct([("x", pa.float64())]))),
]


def map_stored_paths(platform):
    """Return the path of each archive member in `platform`."""
    paths = {}
    for cluster in CLUSTERS:
        for index, node in enumerate(platform.list_nodes(cluster)):
            paths[f"{cluster}/store-{index}"] = Path(node.config.store_directory)
            paths[f"{cluster}/state-{index}"] = Path(node.config.state_directory)
        paths[f"{cluster}/backups"] = Path(node.config.backup_directory)
        for suffix in ("", "-wal", "-shm"):
            paths[f"{cluster}/catalog{suffix}"] = Path(node.config.catalog.sqlite_path + suffix)
    return paths


def list_all_nodes(platform):
    return [node for cluster in CLUSTERS for node in platform.list_nodes(cluster)]


def generate_table(rng, start, stop, columns_per_type=3):
    columns = {"id": np.arange(start, stop), "label": [f"row {i}" for i in range(start, stop)]}
    for index, data_type in enumerate(ALL_TYPES * columns_per_type):
        columns[f"column_{index}"] = generate_column(rng, data_type, stop - start)
    return pa.table(columns, metadata={"origin": "fixture"})


def write_arrays(client):
    """Return the expected contents of each array, computed without Shardwire."""
    rng = np.random.default_rng(0)
    table = generate_table(rng, 0, 150)
    expected = dict.fromkeys(["written", "appended", "updated", "deleted", "dropped"], table)
    expected["empty"] = table.slice(0, 0)
    for name, contents in expected.items():
        client.write(name, contents)

    expected["tiled"] = tiled = generate_table(rng, 0, _TILED_ROW_COUNT, columns_per_type=1)
    client.write_shards("tiled", [tiled.slice(0, 0), tiled], replicas=1)

    for start in range(150, 180, 10):
        addition = generate_table(rng, start, start + 10)
        # Appended categories must have the array's order.
        for index, field in enumerate(table.schema):
            if pa.types.is_dictionary(field.type) and field.type.ordered:
                addition = addition.set_column(index, field, table[index][:10])
        client.write("appended", addition, mode="append")
        expected["appended"] = pa.concat_tables([expected["appended"], addition])

    client.update("updated", {"label": "'updated'"}, where="id < 20")
    labels = pc.if_else(pc.less(table["id"], 20), "updated", table["label"])
    expected["updated"] = table.set_column(1, "label", labels)

    client.delete("deleted", where="id BETWEEN 10 AND 29")
    expected["deleted"] = pa.concat_tables([table[:10], table[30:]])

    client.create_backup("dropped")
    client.drop("dropped")
    del expected["dropped"]
    return expected


def write_evolved_array(client):
    """Return the expected contents of the tag "original" and of the current version."""
    rng, ids = np.random.default_rng(1), np.arange(120)
    columns = {"id": ids, "key": (ids % 7).astype("i2"), "obsolete": ids, "label": ids.astype(str)}
    for index, data_type in enumerate([*MAPPED_TYPES, *_NESTED_TYPES]):
        columns[f"column_{index}"] = generate_nested_column(rng, data_type, len(ids))
    original = pa.table(columns)
    client.write("staging", original)
    client.create_tag("staging", "original", ttl=86400)
    client.rename("staging", "evolved")

    client.drop_columns("evolved", ["obsolete"])
    client.alter_column("evolved", "key", new_name="wide_key", type=pa.int64())
    # The new column has the name of the dropped one, but another field ID.
    client.add_columns("evolved", [pa.field("obsolete", pa.list_(pa.string()))])
    client.upsert("evolved", {"id": [3, 4], "obsolete": [["a", None], []]}, on="id")
    client.delete("evolved", keys={"id": [50]})
    client.create_backup("evolved")

    added = pa.array([{3: ["a", None], 4: []}.get(index) for index in ids])
    current = original.set_column(1, "wide_key", original["key"].cast(pa.int64()))
    current = current.drop_columns("obsolete").append_column("obsolete", added)
    return original, pa.concat_tables([current[:50], current[51:]])


def pull_reordered_slices(client, original):
    """Return the expected contents of both. Those of "partitioned" are in the order of `id`."""
    client.pull(
        "mother",
        "evolved",
        name="partitioned",
        version="original",
        columns={"id": "id", "key": "key", "negated": "-id", "nested": original.column_names[-1]},
        partition_by=["key"],
        partition_count=3,
        sort_by=["id"],
    ).wait(replicated=True)
    client.create_backup("partitioned")
    client.pull(
        "mother", "evolved", name="sorted", version="original", sort_by=[("id", "descending")]
    ).wait(replicated=True)
    partitioned = original.select(["id", "key"]).append_column("negated", pc.negate(original["id"]))
    return {
        "partitioned": partitioned.append_column("nested", original.columns[-1]),
        "sorted": pa.concat_tables(original.slice(i, 1) for i in reversed(range(len(original)))),
    }


def populate_platform(platform, output_directory):
    """Store arrays, transfers and principals, and save the expected results."""
    mother, lab = map(platform.connect, CLUSTERS)
    arrays = {"mother": write_arrays(mother)}
    request = {
        "source_cluster": "mother",
        "source_array": "appended",
        "name": "pulled",
        "where": "id >= 40",
        "transfer_id": "recorded",
    }
    status = lab.pull(**request).wait(replicated=True)
    arrays["lab"] = {"pulled": arrays["mother"]["appended"][40:]}
    # Releases before 0.6.0 have neither these arrays nor these directories.
    original, evolved = write_evolved_array(mother)
    arrays["mother-features"] = {"evolved": evolved}
    arrays["lab-features"] = pull_reordered_slices(lab, original)
    arrays["tags"] = {"original": original}
    wait_until(lambda: mother.get_status().pin_count == 0)
    mother.create_user("analyst")
    mother.grant_access("read", "writ*", user="analyst")
    [user] = (item for item in mother.list_principals() if item.name == "analyst")

    records = msgspec.to_builtins({"request": request, "status": status, "user": user})
    (output_directory / "records.json").write_text(json.dumps(records))
    for directory, tables in arrays.items():
        (output_directory / directory).mkdir()
        for name, table in tables.items():
            with pa.ipc.new_stream(output_directory / directory / name, table.schema) as writer:
                writer.write_table(table)


def main():
    archive_path = FIXTURE_DIRECTORY / f"{shardwire.__version__}.tar.xz"
    with shardwire.LocalPlatform(CLUSTERS) as platform, tempfile.TemporaryDirectory() as expected:
        populate_platform(platform, Path(expected))
        for node in list_all_nodes(platform):
            node.kill()
        # Mode "x" protects the fixture of a published release.
        with tarfile.open(archive_path, "x:xz", preset=9) as archive:
            archive.add(expected, "expected")
            for name, path in map_stored_paths(platform).items():
                if path.exists():
                    archive.add(path, name)
    print(f"{archive_path}: {archive_path.stat().st_size} bytes")


if __name__ == "__main__":
    main()
