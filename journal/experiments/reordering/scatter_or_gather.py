"""Times one column's permutation by stores (scatter) and by loads (gather), in ns a row."""

import time

import numba
import numpy as np

from shardwire.sample_data import generate_events

ROW_COUNT = 460_000


@numba.njit
def scatter_fields(tile, positions, fields, values):
    for start in range(0, len(positions), len(tile)):
        part = positions[start : start + len(tile)]
        for index in range(len(part)):
            fields[np.uint32(part[index])] = tile[index]
    for start in range(0, len(positions), len(values)):
        run = fields[start : start + len(values)]
        for index in range(len(run)):
            values[index] = run[index]


@numba.njit
def gather_fields(tile, rows, fields, values):
    for start in range(0, len(rows), len(tile)):
        run = fields[start : start + len(tile)]
        for index in range(len(run)):
            run[index] = tile[index]
    for start in range(0, len(rows), len(values)):
        part = rows[start : start + len(values)]
        for index in range(len(part)):
            values[index] = fields[np.uint32(part[index])]


def measure_kernel(kernel, indices, dtype):
    arguments = (np.arange(2048), indices, np.zeros(len(indices), dtype), np.zeros(32768, np.int64))
    evicted, seconds = np.zeros(1 << 20), []
    for _ in range(9):
        evicted += 1
        start_time = time.thread_time()
        kernel(*arguments)
        seconds.append(time.thread_time() - start_time)
    return f"{np.median(seconds) / len(indices) * 1e9:.1f}"


def main():
    sensors = generate_events(0, 0, 16 * ROW_COUNT)["sensor_id"].to_numpy()
    hashes = sensors.astype(np.uint64) * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(40)
    cases = {f"split {count}": hashes[:ROW_COUNT] % count for count in (16, 72, 600)}
    cases["sort"] = sensors[hashes % 16 == 3][:ROW_COUNT]
    cases["random"] = np.random.default_rng(0).permutation(ROW_COUNT)
    for name, keys in cases.items():
        rows = np.argsort(keys, kind="stable").astype(np.int32)
        positions = np.argsort(rows).astype(np.int32)
        for dtype in (np.uint16, np.uint32, np.int64):
            scatter = measure_kernel(scatter_fields, positions, dtype)
            print(name, dtype.__name__, scatter, measure_kernel(gather_fields, rows, dtype))


if __name__ == "__main__":
    main()
