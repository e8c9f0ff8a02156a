"""The CPU time, RPCs, sequential round trips and etcd requests of each command.

Costs are net of the idle rates. Round trips are the latency that a delay of every call adds,
divided by that delay.
"""

import itertools
import statistics
import time
from functools import partial

import shardwire
from benchmarks.commands import tracing
from shardwire.sample_data import generate_events

ROWS_PER_NODE = 20_000
_PEER_NODE_COUNT = 4
_COLUMNS = {
    "p50_ms": "Median, ms",
    "cpu_ms": "CPU, ms",
    "rpcs": "RPCs",
    "round_trips": "Round trips",
    "etcd_reads": "etcd reads",
    "etcd_writes": "etcd writes",
}


def _build_commands(main, peer, row_count):
    indices, row = itertools.count(), generate_events(2, 0, 1)

    def choose_filter():
        return f"event_id = {next(indices) * 7919 % row_count}"

    def pull_rows(replicated):
        name, where = f"pulled_{next(indices)}", "event_id >= 500 AND event_id < 600"
        peer.pull("main", "events", name=name, where=where).wait(replicated=replicated)

    return {
        "list_arrays": main.list_arrays,
        "describe": partial(main.describe, "events"),
        "get_status": main.get_status,
        "LIMIT 20": partial(main.query, "SELECT * FROM events LIMIT 20"),
        "point query": lambda: main.query(f"SELECT * FROM events WHERE {choose_filter()}"),
        "aggregate, 100 rows": partial(main.query, "SELECT count(*), avg(value) FROM small"),
        "aggregate, all nodes": partial(main.query, "SELECT count(*), avg(value) FROM events"),
        "read, 100 rows": lambda: main.read("small").read_all(),
        "append, 1 row": partial(main.write, "log", row, mode="append"),
        "update, 1 row": lambda: main.update(
            "events", {"channel": "channel + 1"}, where=choose_filter()
        ),
        "upsert, 1 row": lambda: main.upsert(
            "small", generate_events(next(indices), 7, 1), on="event_id"
        ),
        "delete, 1 row": lambda: main.delete("events", where=choose_filter()),
        "pull, 100 rows, visible": partial(pull_rows, False),
        "pull, 100 rows, replicated": partial(pull_rows, True),
    }


def _measure_latencies(command, max_count, max_seconds):
    latencies = []
    while len(latencies) < 3 or (len(latencies) < max_count and sum(latencies) < max_seconds):
        start_time = time.monotonic()
        command()
        latencies.append(time.monotonic() - start_time)
    return latencies


def _subtract_idle(costs, idle_costs, command_count):
    factor = costs["seconds"] / idle_costs["seconds"]
    return {key: (costs[key] - factor * idle_costs[key]) / command_count for key in costs}


def _print_row(name, costs, shows_calls):
    cells = [f"{costs[key]:.1f}" if key in costs else "" for key in _COLUMNS]
    print(f"| {name} | {' | '.join(cells)} |", flush=True)
    if shows_calls:
        print({key: round(value, 1) for key, value in costs.items() if value >= 0.2})


def print_costs(node_count, is_delayed, options):
    clusters = {"main": node_count, "peer": _PEER_NODE_COUNT}
    with shardwire.LocalPlatform(
        clusters,
        catalog="etcd",
        core_count=2,
        poll_interval_scale=1,
        node_memory_bytes=256 << 20,
        preload=[tracing.__name__],
    ) as platform:
        main, peer = platform.connect("main"), platform.connect("peer")
        main.write("events", generate_events(1, 0, node_count * ROWS_PER_NODE))
        for name in ("small", "log"):
            main.write(name, generate_events(1, 0, 100))
        meter = tracing.CostMeter(platform, clusters)
        time.sleep(7)
        with meter.measure_costs() as idle_costs:
            time.sleep(8)
        print(f"\n| {node_count} nodes | {' | '.join(_COLUMNS.values())} |")
        print("|---" * (len(_COLUMNS) + 1) + "|")
        node_seconds = sum(clusters.values()) * idle_costs["seconds"]
        idle_rates = {key: value / node_seconds for key, value in idle_costs.items()}
        _print_row("idle, per node and second", idle_rates, options.show_calls)

        commands = _build_commands(main, peer, node_count * ROWS_PER_NODE)
        for name, command in commands.items():
            if not any(text in name for text in options.commands):
                continue
            _measure_latencies(command, 2 * node_count, 0.7)
            with meter.measure_costs() as totals:
                latencies = _measure_latencies(command, 300, options.seconds)
            costs = _subtract_idle(totals, idle_costs, len(latencies))
            is_delayed[0] = 1
            delayed_seconds = statistics.median(_measure_latencies(command, 7, 0.7))
            is_delayed[0] = 0
            seconds = statistics.median(latencies)
            costs["p50_ms"] = 1000 * seconds
            costs["round_trips"] = (delayed_seconds - seconds) / tracing.DELAY_SECONDS
            _print_row(name, costs, options.show_calls)
            # Collection and compaction follow a change.
            time.sleep(4 if costs.get("etcd_writes", 0) > 0.5 else 0)

        name = "append, 4 s apart"
        if any(text in name for text in options.commands):
            time.sleep(5)
            with meter.measure_costs() as totals:
                for _ in range(4):
                    commands["append, 1 row"]()
                    time.sleep(4)
            _print_row(name, _subtract_idle(totals, idle_costs, 4), options.show_calls)
