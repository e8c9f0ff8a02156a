"""Catalog snapshots beside a writer."""

import asyncio

from shardwire.arrays import records
from shardwire.maintenance.snapshot import SnapshotReader
from shardwire.model.metadata import Shard, Version, generate_id

ARRAY_COUNT = 200


async def test_changed_record_does_not_discard_the_decoded_ones(catalog):
    for index in range(ARRAY_COUNT):
        version = Version(
            array=f"array_{index:03}", id=generate_id(), schema=b"", replicas=1, shards=(Shard(0),)
        )
        await catalog.commit(records.build_publish(records.ArrayState(version.array), version))
    read_keys, get_many = [], catalog.get_many

    async def read_beside_writer(keys):
        """Rewrite the last record whenever the first one is read."""
        if any("array_000" in key for key in keys):
            state = await records.load_array(catalog, version.array)
            await catalog.commit(records.build_relocate(version, state.version_revision))
        read_keys.extend(keys)
        return await get_many(keys)

    catalog.get_many, reader = read_beside_writer, SnapshotReader(catalog)
    async with asyncio.timeout(30):
        snapshots = await asyncio.gather(reader.read_snapshot(), reader.read_snapshot())

    assert [len(snapshot.records) for snapshot in snapshots] == [ARRAY_COUNT] * 2
    assert len(read_keys) <= ARRAY_COUNT + 2
