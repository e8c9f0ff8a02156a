"""Count the alarms of each site with Spark, and store the result. No row passes the driver.

SHARDWIRE_PROFILE=lab python spark_analysis.py events alarm_counts
"""

import pickle
import sys

import pyarrow as pa
from pyspark import TaskContext
from pyspark.sql import DataFrame, SparkSession
from pyspark.sql.pandas.types import from_arrow_schema, to_arrow_schema

import shardwire


def read_frame(
    spark: SparkSession,
    client: shardwire.Client,
    pinned: shardwire.ArrayDescription,
    columns: list[str],
    where: str | None = None,
) -> DataFrame:
    """Return one task for each partition. Compute the frame while the version is pinned."""
    name, version = pinned.name, pinned.version
    ranges = [each.rows for each in client.list_partitions(name, version=version)]

    def read_ranges(batches):
        for batch in batches:
            for index in batch["id"].to_pylist():
                rows = ranges[index]
                yield from client.read(
                    name, columns=columns, where=where, rows=rows, version=version
                )

    schema = from_arrow_schema(pa.schema(map(pinned.schema.field, columns)))
    return spark.range(len(ranges), numPartitions=len(ranges) or 1).mapInArrow(read_ranges, schema)


def write_frame(client: shardwire.Client, name: str, frame: DataFrame, shard_count: int) -> None:
    """Publish `frame` atomically. A repeated task adds no rows."""
    schema = to_arrow_schema(frame.schema)
    with client.begin_write(name, schema, shard_count) as write:
        handle = write.handle

        def stage_partition(batches):
            reader = pa.RecordBatchReader.from_batches(schema, batches)
            result = client.stage_shard(handle, TaskContext.get().partitionId(), reader)
            yield pa.record_batch({"result": [pickle.dumps(result)]})

        rows = frame.repartition(shard_count).mapInArrow(stage_partition, "result binary").collect()
        write.commit(pickle.loads(row.result) for row in rows)


def main(source_name: str, result_name: str) -> None:
    client = shardwire.connect()
    local_settings = {
        "spark.master": "local[2]",
        "spark.driver.host": "127.0.0.1",
        "spark.driver.bindAddress": "127.0.0.1",
        "spark.ui.enabled": "false",
    }
    with (
        SparkSession.builder.config(map=local_settings).getOrCreate() as spark,
        client.pin_version(source_name) as pinned,
    ):
        alarms = read_frame(spark, client, pinned, ["site"], where="is_alarm")
        write_frame(client, result_name, alarms.groupBy("site").count(), shard_count=3)


if __name__ == "__main__":
    main(*sys.argv[1:])
