"""Reads of a pulled array whose transfer pulls a lost receiver's rows again after the commit."""

import pyarrow as pa
import pyarrow.compute as pc

import shardwire
from shardwire.client import reading
from tests.arrays.helpers import build_table, read_table

TABLE = build_table(2_400_000)


def test_reads_return_each_row_once_across_a_lost_receiver(monkeypatch):
    monkeypatch.setattr(reading, "_FETCH_THREAD_COUNT", 1)
    preload = ["tests.arrays.suspended_replication"]
    with shardwire.LocalPlatform({"mother": 1, "lab": 4}, preload=preload) as platform:
        lab = platform.connect("lab")
        platform.connect("mother").write("events", TABLE)
        transfer = lab.pull("mother", "events", partition=[1, 9, 0, 2], stall_timeout=9)
        transfer.wait()
        description = lab.describe("events")

        # The readers stop before, inside and after the shard that will be lost.
        reads = []
        for stop_id in (0, 900_000, 2_000_000):
            reader = lab.read("events", where="id % 8 > 0")
            batches = [reader.read_next_batch()]
            while batches[-1]["id"][-1].as_py() < stop_id:
                batches.append(reader.read_next_batch())
            reads.append((batches, reader))

        platform.get_node("lab", 1).kill(wipe=True)
        (platform.directory / "replicate").touch()
        transfer.wait(replicated=True)

        fetch_chunk = reading._Scan._fetch_chunk

        def fail_until_plan_is_refreshed(scan, chunk):
            if any(1 in signed.shard.extent_holders for signed in scan._plan.shards):
                raise shardwire.DataUnavailableError("injected")
            return fetch_chunk(scan, chunk)

        monkeypatch.setattr(reading._Scan, "_fetch_chunk", fail_until_plan_is_refreshed)
        expected = TABLE.filter(pc.greater(pc.bit_wise_and(TABLE["id"], 7), 0))
        for batches, reader in reads:
            assert pa.Table.from_batches([*batches, *reader]) == expected
        assert len(lab.describe("events").shards) == len(description.shards)
        for index, shard in enumerate(description.shards):
            actual = read_table(lab, "events", shard=index, version=description.version)
            assert actual == TABLE[shard.start : shard.stop]
