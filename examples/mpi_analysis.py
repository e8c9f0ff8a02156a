"""Subtract the mean of `value` from an array of events, with the rows divided among MPI ranks.

SHARDWIRE_PROFILE=lab mpirun -n 4 python mpi_analysis.py events centered
"""

import sys
from contextlib import ExitStack

import pyarrow as pa
import pyarrow.compute as pc
from mpi4py import MPI

import shardwire

SCHEMA = pa.schema({"event_id": pa.int64(), "value": pa.float64()})


def main(source_name: str, result_name: str) -> None:
    world, client = MPI.COMM_WORLD, shardwire.connect()
    with ExitStack() as stack:
        # Rank 0 pins the version and owns the write, for all ranks.
        job = None
        if world.rank == 0:
            pinned = stack.enter_context(client.pin_version(source_name))
            write = stack.enter_context(client.begin_write(result_name, SCHEMA, world.size))
            job = pinned.version, pinned.row_count, write.handle
        version, row_count, handle = world.bcast(job)

        start, stop = (row_count * rank // world.size for rank in (world.rank, world.rank + 1))
        rows = range(start, stop)
        table = client.read(
            source_name, columns=SCHEMA.names, rows=rows, version=version
        ).read_all()
        values = table["value"]
        total = world.allreduce(pc.sum(values, min_count=0).as_py())
        mean = total / world.allreduce(pc.count(values).as_py())

        centered = table.set_column(1, "value", pc.subtract(values, mean))
        results = world.gather(client.stage_shard(handle, world.rank, centered))
        if world.rank == 0:
            write.commit(results)
            print(f"mean {mean:.6f}")


if __name__ == "__main__":
    try:
        main(*sys.argv[1:])
    except Exception:
        # The other ranks would wait for this one forever.
        sys.excepthook(*sys.exc_info())
        MPI.COMM_WORLD.Abort(1)
