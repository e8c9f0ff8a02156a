"""Analyse a pulled array with Dask. Each task reads one shard from the node that holds it."""

from functools import partial

import dask.dataframe as dd
import pandas as pd

import shardwire
from shardwire.sample_data import generate_events


def read_shard(client: shardwire.Client, name: str, version: str, index: int) -> pd.DataFrame:
    return client.read(name, shard=index, version=version).read_pandas()


def read_dask_frame(client: shardwire.Client, name: str) -> dd.DataFrame:
    """Return one partition for each shard. All partitions come from the same version."""
    description = client.describe(name)
    return dd.from_map(
        partial(read_shard, client, name, description.version),
        range(len(description.shards)),
        meta=description.schema.empty_table().to_pandas(),
    )


def main() -> None:
    with shardwire.LocalPlatform({"mother": 4, "lab": 3}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", generate_events(seed=0, start_row=0, row_count=200_000))
        lab.pull("mother", "events", name="alarms", where="is_alarm").wait()

        alarms = read_dask_frame(lab, "alarms")
        site_counts = alarms.groupby("site").size().nlargest(3)
        for site, alarm_count in site_counts.compute(scheduler="processes", num_workers=2).items():
            print(site, alarm_count)


if __name__ == "__main__":
    main()
