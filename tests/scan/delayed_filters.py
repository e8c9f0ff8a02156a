"""Preloaded into nodes: delays and logs each evaluation of a filter on a column "delayed"."""

import time
from pathlib import Path

from shardwire.expressions import Filter
from shardwire.scan.engine import ScanEngine

SECONDS_PER_ROW = 6e-6
select_batch, initialize_engine = Filter.select_batch, ScanEngine.__init__
log_paths = []


def record_log_path(engine, context):
    log_paths.append(Path(context.config.state_directory, "scanned_rows"))
    initialize_engine(engine, context)


def select_with_delay(row_filter, table, live_rows, *arguments):
    if row_filter._schema.get_field_index("delayed") in row_filter.column_indices:
        row_count = live_rows.row_counts.sum()
        with log_paths[0].open("a") as log:
            log.write(f"{row_count}\n")
        time.sleep(row_count * SECONDS_PER_ROW)
    return select_batch(row_filter, table, live_rows, *arguments)


Filter.select_batch, ScanEngine.__init__ = select_with_delay, record_log_path
