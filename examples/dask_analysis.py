"""Analyse a pulled array with Dask. Each task reads a row range that one node stores."""

from functools import partial

import dask.dataframe as dd
import pandas as pd

import shardwire
from shardwire.sample_data import generate_events


def read_rows(client: shardwire.Client, name: str, version: str, rows: range) -> pd.DataFrame:
    return client.read(name, rows=rows, version=version).read_pandas()


def read_dask_frame(client: shardwire.Client, pinned: shardwire.ArrayDescription) -> dd.DataFrame:
    """Compute the frame while the version is pinned.

    With dask.distributed, restrict each task to its partition's `hosts` to read without a network.
    """
    partitions = client.list_partitions(pinned.name, version=pinned.version)
    return dd.from_map(
        partial(read_rows, client, pinned.name, pinned.version),
        [partition.rows for partition in partitions] or [range(0)],
        meta=pinned.schema.empty_table().to_pandas(),
    )


def main() -> None:
    with shardwire.LocalPlatform({"mother": 4, "lab": 3}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", generate_events(seed=0, start_row=0, row_count=200_000))
        lab.pull("mother", "events", name="alarms", where="is_alarm").wait()

        with lab.pin_version("alarms") as pinned:
            site_counts = read_dask_frame(lab, pinned).groupby("site").size().nlargest(3)
            # Writers do not wait for the pin, and do not affect the result.
            lab.delete("alarms", where="TRUE")
            result = site_counts.compute(scheduler="processes", num_workers=2)
        for site, alarm_count in result.items():
            print(site, alarm_count)


if __name__ == "__main__":
    main()
