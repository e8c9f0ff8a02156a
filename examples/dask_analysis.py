"""Analyse a pulled array with Dask. Each task reads a row range that one node stores."""

import shardwire
from shardwire.dask import read_array
from shardwire.sample_data import generate_events


def main() -> None:
    with shardwire.LocalPlatform({"mother": 4, "lab": 3}) as platform:
        mother, lab = platform.connect("mother"), platform.connect("lab")
        mother.write("events", generate_events(seed=0, start_row=0, row_count=200_000))
        lab.pull("mother", "events", name="alarms", where="is_alarm").wait()

        site_counts = read_array(lab, "alarms").groupby("site").size().nlargest(3)
        # The frame has pinned its version. Writers do not wait for it, and do not affect it.
        lab.delete("alarms", where="TRUE")
        result = site_counts.compute(scheduler="processes", num_workers=2)
        for site, alarm_count in result.items():
            print(site, alarm_count)


if __name__ == "__main__":
    main()
