"""An Arrow Flight node that hash-partitions its rows as a sender, or sorts them as a receiver."""

import argparse
import threading
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from queue import SimpleQueue
from typing import Literal

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from pyarrow import flight

from benchmarks.dataset import map_shard
from benchmarks.peers.flight_node import FlightNode
from benchmarks.peers.messages import Release, Variant
from benchmarks.peers.node import PeerNode, build_write_options
from benchmarks.peers.schedules import split_evenly
from benchmarks.peers.shard import compute_bounds, encode_dictionaries, select_rows
from benchmarks.repartitioning.oracle import TIME_COLUMN, Receipt, build_peer_receipt
from benchmarks.slices import Predicate

Engine = Literal["polars", "duckdb"]


class LoadPart(Struct, tag=True):
    """Load one process's share of a shard, with statistics and dictionaries."""

    shard_index: int
    part_index: int
    part_count: int


class Split(Struct, tag=True):
    """Start to filter and partition. Receivers fetch the pieces while later ones are made."""

    predicate: Predicate
    key: str
    partition_count: int
    variant: Variant


class Sort(Struct, tag=True):
    sender_addresses: list[str]
    partitions: list[int]
    key: str
    engine: Engine


class Verify(Struct, tag=True):
    """Free the result, and return its receipts."""

    node: int
    key: str


class PartitioningNode(FlightNode):
    def __init__(self, directory: Path, core_count: int, address: str, has_tls: bool):
        node = PeerNode(directory, core_count)
        # Imported after PeerNode has set its thread count.
        import duckdb
        import polars

        self._polars, self._database = polars, duckdb.connect(config={"threads": core_count})
        self._directory = directory
        self._results: list = []
        super().__init__(node, address, directory if has_tls else None)

    def do_action(self, context: flight.ServerCallContext, action: flight.Action) -> list[bytes]:
        result = None
        match msgspec.json.decode(action.body, type=LoadPart | Split | Sort | Verify | Release):
            case LoadPart(shard_index, part_index, part_count):
                table = map_shard(self._directory, shard_index)
                table = table[slice(*split_evenly(0, len(table), part_count)[part_index])]
                self._batches = {False: table.to_batches()}
                self._batches[True] = encode_dictionaries(table).to_batches()
                self._bounds = list(map(compute_bounds, self._batches[False]))
            case Split() as request:
                self._variant, self._queues = request.variant, defaultdict(SimpleQueue)
                queues = [self._queues[index] for index in range(request.partition_count)]
                threading.Thread(target=self._split_batches, args=(request, queues)).start()
            case Sort(partitions=partitions) as request:
                sorts = [self._pool.submit(self._sort_partition, request, p) for p in partitions]
                self._results = [sort.result() for sort in sorts]
            case Verify(node, key):
                result = self._build_receipts(node, key)
        return [msgspec.json.encode(result)]

    def do_get(
        self, context: flight.ServerCallContext, ticket: flight.Ticket
    ) -> flight.RecordBatchStream:
        schema = self._batches[self._variant.has_dictionaries][0].schema
        batches = iter(self._queues[int(ticket.ticket)].get, None)
        reader = pa.RecordBatchReader.from_batches(schema, batches)
        return flight.RecordBatchStream(reader, options=build_write_options(self._variant))

    def _split_batches(self, request: Split, queues: list[SimpleQueue]) -> None:
        """One take both filters a batch and groups its rows by partition."""
        try:
            batches = self._batches[request.variant.has_dictionaries]
            for batch, bounds in zip(batches, self._bounds, strict=True):
                rows = select_rows(batch, bounds, request.predicate)
                keys = batch[request.key]
                if not isinstance(rows, range):
                    keys = pc.take(keys, rows, boundscheck=False)
                hashes = self._polars.Series(keys).hash()
                partitions = (hashes % len(queues)).cast(self._polars.UInt16).to_numpy()
                order = partitions.argsort(kind="stable")
                order = order if isinstance(rows, range) else rows[order]
                grouped = pc.take(batch, order, boundscheck=False)
                offsets = [0, *np.bincount(partitions, minlength=len(queues)).cumsum().tolist()]
                for queue, (start, stop) in zip(queues, pairwise(offsets), strict=True):
                    queue.put(grouped[start:stop])
        finally:
            for queue in queues:
                queue.put(None)

    def _sort_partition(self, request: Sort, partition: int) -> object:
        def fetch_part(address: str) -> object:
            table = self._fetch_rows(address, partition)
            if request.engine == "duckdb":
                return table
            # Converting each part on arrival overlaps with the transfer.
            return self._polars.from_arrow(table, rechunk=False)

        parts = list(self._pool.map(fetch_part, request.sender_addresses))
        if request.engine == "polars":
            return self._polars.concat(parts, rechunk=False).sort([request.key, TIME_COLUMN])
        table = pa.concat_tables(parts, promote_options="permissive")
        relation = self._database.cursor().from_arrow(table)
        return relation.order(f"{request.key}, {TIME_COLUMN}").to_arrow_table()

    def _build_receipts(self, node: int, key: str) -> list[Receipt]:
        schema = map_shard(self._directory, 0).schema

        def build_receipt(result: object) -> Receipt:
            if isinstance(result, self._polars.DataFrame):
                result = result.cast({self._polars.Categorical: str}).to_arrow()
            return build_peer_receipt(node, result, schema, key)

        results, self._results = self._results, []
        return list(self._pool.map(build_receipt, results))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--listen", required=True, metavar="HOST:PORT")
    parser.add_argument("--cores", type=int, required=True)
    parser.add_argument("--directory", type=Path, required=True, help="with data and key pair")
    parser.add_argument("--tls", choices=["on", "off"], required=True)
    arguments = parser.parse_args()
    has_tls = arguments.tls == "on"
    PartitioningNode(arguments.directory, arguments.cores, arguments.listen, has_tls).serve()


if __name__ == "__main__":
    main()
