"""Alternates copies of the package chunk by chunk, in several processes at once.

Arguments are TABLE:SHARE. Times are CPU ms for each logical GB of the source, which is in huge
pages. An older copy is renamed, for example with sed 's/\\bshardwire\\b/oldwire/g'.
"""

# ruff: noqa
import argparse, contextlib, importlib, mmap, os, pickle, re, subprocess, time
from pathlib import Path

import numpy as np

from benchmarks.tables import TABLES
from shardwire import encoding

parser = argparse.ArgumentParser()
parser.add_argument("cases", nargs="+")
parser.add_argument("-v", "--versions", default="oldwire,shardwire")
parser.add_argument("-o", "--operations", default="gather")
parser.add_argument("-p", "--processes", type=int, default=1)
parser.add_argument("-n", "--passes", type=int, default=5)
parser.add_argument("--perf", type=int, default=0, help="symbols of a profile")
parser.add_argument("--extent-mib", type=int, default=48)
parser.add_argument("--chunk-mib", type=float, default=8)
parser.add_argument("--directory", type=Path, default=Path("/dev/shm/streams-tables"))
arguments = parser.parse_args()


def load_table(name):
    path, definition = arguments.directory / f"{name}{arguments.extent_mib}", TABLES[name]
    if not path.exists():
        path.parent.mkdir(exist_ok=True)
        row_bytes = definition.generate_batch(0, 0, 4096).nbytes / 4096
        rows = min(int((arguments.extent_mib << 20) / row_bytes), 1 << 19)
        batches = [definition.generate_batch(1, i * rows, rows) for i in range(8)]
        extents = list(map(encoding.encode_batch, batches))
        copy_count = -(-(400 << 20) // sum(len(b) for e in extents for b in e))
        table = encoding.build_table(extents * copy_count)
        table.memory.tofile(path)
        details = table.entries, rows, sum(b.nbytes for b in batches) / 8, batches[0].schema
        path.with_suffix(".pickle").write_bytes(pickle.dumps(details))
    mapping = mmap.mmap(-1, path.stat().st_size, mmap.MAP_PRIVATE)
    mapping.madvise(mmap.MADV_HUGEPAGE)
    mapping.write(path.read_bytes())
    return np.frombuffer(mapping, np.uint8), *pickle.loads(path.with_suffix(".pickle").read_bytes())


def write_perf_map(module):
    from numba.core.registry import cpu_target

    engine = cpu_target.target_context.codegen()._engine
    with open(f"/tmp/perf-{os.getpid()}.map", "a") as output:
        for kernel in module.jit._KERNELS:
            for path in kernel.list_cache_files() if kernel._entry_point else ():
                if path.suffix == ".nbc":
                    code = Path(f"/tmp/{kernel.__name__}.o")
                    code.write_bytes(pickle.loads(path.read_bytes())[0][2][0])
                    lines = subprocess.check_output(["nm", "-S", code], text=True).splitlines()
                    for fields in map(str.split, lines):
                        if len(fields) == 4 and fields[2] in "TW":
                            name = re.sub(r"B\d+v\d+.*", "", fields[3]).split("encoding")[-1]
                            address = engine.get_function_address(fields[3])
                            output.write(
                                f"{address:x} {fields[1]} {module.__name__[0]}:{re.split('[0-9]+(?=[a-z_]{4})', name)[-1]}\n"
                            )


def build_operations(version, memory, entries, rows, schema, where, step):
    module = importlib.import_module(f"{version}.encoding")
    row_filter = importlib.import_module(f"{version}.expressions").compile_filter(where, schema)
    tables = [
        module.BlockTable(memory, entries[i : i + step]) for i in range(0, len(entries), step)
    ]
    select = lambda i: row_filter.select_batch(
        module.BlockTable(memory, tables[i].entries[:, row_filter.column_indices]),
        module.select_all_rows([rows] * step),
    )[0]
    selections = list(map(select, range(len(tables))))
    measure = lambda i: module.measure_selections(tables[i], selections[i])
    sizes = map(measure, range(len(tables)))
    bounds = [s[:, 2] + module.measure.compute_merge_allowance(s) for s in sizes]
    chunk = module.gather_chunk(tables[0], selections[0], max_bytes=bounds[0])
    return {
        "gather": lambda i: module.gather_chunk(tables[i], selections[i], None, BUFFER, bounds[i]),
        "size": measure,
        "filter": select,
        "validate": lambda i: module.validate_chunk(*chunk),
        "verify": lambda i: module.verify_blocks(tables[i]),
        "result": (chunk[0].memory.tobytes(), bounds[0].tolist()),
        "module": module,
    }


def time_passes(functions, count, first):
    times = np.zeros((arguments.passes, len(functions)))
    for row in times:
        for index in range(count):
            for column, function in enumerate(functions):
                start = time.thread_time()
                function((first + index + column * count // len(functions)) % count)
                row[column] += time.thread_time() - start
    return np.median(times, axis=0)


BUFFER = np.zeros(64 << 20, np.uint8)
for case in arguments.cases:
    name, share = case.split(":")
    memory, entries, rows, extent_bytes, schema = load_table(name)
    where = f"{TABLES[name].scatter_column} < {round(TABLES[name].scatter_limit * float(share))}"
    # The pieces of a chunk are consecutive among the eight distinct extents.
    step = max(int(arguments.chunk_mib * 2**20 / (len(memory) / len(entries) * float(share))), 1)
    step = min(1 << step.bit_length() - 1, 8)
    versions = [
        build_operations(version, memory, entries, rows, schema, where, step)
        for version in arguments.versions.split(",")
    ]
    line, count = (
        f"{case:18} same={versions[0]['result'] == versions[-1]['result']:d}",
        len(entries) // step,
    )
    for operation in arguments.operations.split(","):
        functions, children = [version[operation] for version in versions], []
        for function in functions:
            function(0)
        for index in range(1, arguments.processes):
            if not (pid := os.fork()):
                time_passes(functions, count, index * count // arguments.processes)
                os._exit(0)
            children.append(pid)
        if arguments.perf:
            for version in versions:
                write_perf_map(version["module"])
            command = f"perf record -q -e cpu-clock -F 10000 -o /tmp/kernels.perf -p {os.getpid()}"
            perf = subprocess.Popen(command.split())
        costs = 1e12 * time_passes(functions, count, 0) / len(entries) / extent_bytes
        line += f" {operation} {' '.join(f'{c:.1f}' for c in costs)} x{costs[0] / costs[-1]:.2f}"
        for pid in children:
            os.waitpid(pid, 0)
        if arguments.perf:
            perf.send_signal(2), perf.wait()
            report = subprocess.getoutput(
                "perf report -q -i /tmp/kernels.perf --sort sym 2>/dev/null"
            )
            symbols = list(map(str.split, report.splitlines()))[: arguments.perf]
            for fields in sorted(symbols, key=lambda fields: fields[2][:2]):
                line += f" {fields[2]}={float(fields[0][:-1]) * costs.sum() / 100:.1f}"
    print(line, flush=True)
