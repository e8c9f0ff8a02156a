"""A synthetic table of sensor events, for the demo, tests and benchmarks.

The value distributions fix how compressible the table is, so changing them invalidates recorded
benchmark results. Each (seed, start_row, row_count) is deterministic.
"""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

SENSOR_COUNT = 100_000
SITE_COUNT = 2_000
START_TIME_US = 1_767_225_600_000_000  # 2026-01-01T00:00:00Z
ROW_INTERVAL_US = 80
REGIONS = ["north", "harbour-east", "lab", "glacier-station", "münchen", "東京"]
MESSAGE_PREFIXES = [
    "ok",
    "reading accepted",
    "battery level low, voltage mV",
    "calibration drift above threshold, offset",
    "uplink retry after gateway timeout, attempt id",
    "firmware watchdog reset; last checkpoint restored from flash sector",
]
MESSAGE_WEIGHTS = [0.40, 0.25, 0.15, 0.10, 0.07, 0.03]


def generate_hex_strings(rng: np.random.Generator, lengths: np.ndarray) -> pa.Array:
    """Return random lowercase hexadecimal strings with the given lengths."""
    offsets = np.concatenate([[0], np.cumsum(lengths)]).astype(np.int32)
    digits = rng.bytes(int(offsets[-1]) // 2 + 1).hex().encode()
    return pa.StringArray.from_buffers(len(lengths), pa.py_buffer(offsets), pa.py_buffer(digits))


def generate_events(seed: int, start_row: int, row_count: int) -> pa.RecordBatch:
    """Return rows [start_row, start_row + row_count) of the table."""
    rng = np.random.default_rng([seed, start_row])
    event_id = np.arange(start_row, start_row + row_count, dtype=np.int64)
    event_time = START_TIME_US + event_id * ROW_INTERVAL_US + rng.integers(0, 5_000, row_count)
    # Log-uniform ranks approximate Zipf(1); the multiplier scatters hot sensors over the ID range.
    sensor_rank = (SENSOR_COUNT ** rng.random(row_count)).astype(np.int64)
    sensor_id = (sensor_rank * 48_271 % SENSOR_COUNT).astype(np.int32)
    value = np.round(sensor_id % 977 + rng.normal(0, 3, row_count), 2)
    sites = pa.array([f"{REGIONS[i % len(REGIONS)]}/rack-{i}" for i in range(SITE_COUNT)])
    prefix_index = rng.choice(len(MESSAGE_PREFIXES), row_count, p=MESSAGE_WEIGHTS)
    dump_length = np.minimum(rng.lognormal(5, 1, row_count), 16_384).astype(np.int64)
    message = pc.binary_join_element_wise(
        pa.array(MESSAGE_PREFIXES).take(prefix_index),
        pa.array(rng.integers(0, 10_000, row_count)).cast(pa.string()),
        generate_hex_strings(rng, dump_length * (rng.random(row_count) < 0.02)),
        " ",
    )
    return pa.record_batch(
        {
            "event_id": event_id,
            "event_time": pa.array(event_time, pa.timestamp("us", "UTC")),
            "sensor_id": sensor_id,
            "channel": rng.integers(0, 1_000, row_count, dtype=np.int32),
            "value": pa.array(value, mask=rng.random(row_count) < 0.01),
            "raw_signal": rng.standard_normal(row_count, dtype=np.float32),
            "is_alarm": rng.random(row_count) < 0.03,
            "site": sites.take(sensor_id % SITE_COUNT),
            "message": pc.if_else(rng.random(row_count) < 0.10, None, message),
        }
    )
