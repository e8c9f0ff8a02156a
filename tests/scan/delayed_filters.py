"""Preloaded into nodes: delays and logs each evaluation of a filter on a column "delayed"."""

import time
from pathlib import Path

from shardwire.expressions import Filter
from shardwire.node import worker

SECONDS_PER_ROW = 6e-6
select_batch, start_services = Filter.select_batch, worker._start_services
log_paths = []


def record_log_path(config, *arguments):
    """Runs before the worker forks, so that its bulk processes have the path too."""
    log_paths.append(Path(config.state_directory, "scanned_rows"))
    return start_services(config, *arguments)


def select_with_delay(row_filter, table, live_rows, *arguments):
    if row_filter._schema.get_field_index("delayed") in row_filter.column_indices:
        row_count = live_rows.row_counts.sum()
        with log_paths[0].open("a") as log:
            log.write(f"{row_count}\n")
        time.sleep(row_count * SECONDS_PER_ROW)
    return select_batch(row_filter, table, live_rows, *arguments)


Filter.select_batch, worker._start_services = select_with_delay, record_log_path
