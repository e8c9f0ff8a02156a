"""The requests that clients issue. All clients race on the same few source arrays."""

import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from chaos.history import FINAL_STATES, SIDES, Operation, Request, Side, TransferStatus
from chaos.model import BATCH_MODULUS, GROUP_COUNT, Selection, generate_batch
from chaos.recorder import Recorder
from chaos.tables import KEY_COLUMNS, PAYLOAD_COLUMNS

# Shorter than most faults, so that transfers fail and are retried.
SHORT_STALL_TIMEOUT = 0.5
_SOURCE_ARRAY_COUNT = 3
# Names change with each generation, which bounds memory and the linearizability search.
_GENERATION_SECONDS = 20.0
_MAX_PULL_CALL_COUNT = 3
_MAX_REQUEST_DELAY = 0.1
_PROBE_INTERVAL = 0.15
_PROBE_THREAD_COUNT = 64
_SMALL_ROW_COUNT = 100
_MUTATION_WEIGHTS = {"append": 8, "update": 7, "delete": 3, "replace": 2, "create": 1, "drop": 1}
_BURST_WEIGHTS = {"append": 5, "update": 4, "delete": 1}
_BURST_SIZE = 4
_MAX_BURST_DELAY = 1.0


class WorkloadConfig(Struct, frozen=True, kw_only=True):
    seed: int
    profiles: dict[Side, str]
    # Starts every array name and transfer ID. The workload accesses no other array.
    prefix: str
    start_time: float
    # The Unix time at `start_time`, which relates a history to the nodes' logs.
    start_unix_time: float
    thread_count: int
    max_row_count: int
    stall_timeout: float

    def get_generation(self) -> int:
        return int((time.monotonic() - self.start_time) / _GENERATION_SECONDS)

    def format_name(self, suffix: str) -> str:
        return f"{self.prefix}{self.get_generation()}_{suffix}"

    def is_expired(self, name: str) -> bool:
        generation = name.removeprefix(self.prefix).partition("_")[0]
        return name.startswith(self.prefix) and int(generation) < self.get_generation() - 1


class LatestTransfer(Struct, frozen=True):
    """A thread's latest pull, saved for other clients and for the fault injector."""

    request: Request
    status: TransferStatus | None


def load_latest_transfers(directory: Path) -> list[LatestTransfer]:
    paths = sorted(directory.glob("*.transfer"))
    return [msgspec.json.decode(path.read_bytes(), type=LatestTransfer) for path in paths]


class Workload:
    """The request sequence of one thread."""

    def __init__(
        self, config: WorkloadConfig, recorder: Recorder, index: int, stop: threading.Event
    ) -> None:
        self._config = config
        self._directory = recorder.directory
        self._execute = recorder.execute
        self._stop = stop
        self._name = f"{recorder.name}_{index}"
        self._random = random.Random(f"{config.seed}/{self._name}")
        self._sequence = itertools.count()
        self._pulls: list[Request] = []

    def run_requests(self) -> None:
        weights = {
            self._run_transfer: 8,
            self._mutate_source: 10,
            self._observe_source: 5,
            self._observe_other_transfer: 6,
            self._repeat_old_pull: 2,
            self._write_immutable_array: 1,
            self._drop_expired_arrays: 2,
        }
        while not self._stop.wait(self._random.uniform(0, _MAX_REQUEST_DELAY)):
            self._choose_weighted(weights)()

    def run_probes(self) -> None:
        """Issue small commands open-loop, so that a slow response does not hide later ones."""
        with ThreadPoolExecutor(_PROBE_THREAD_COUNT) as pool:
            while not self._stop.wait(_PROBE_INTERVAL):
                kind = self._random.choice(["list", "describe", "query", "replace"])
                name = self._config.format_name(f"probe{self._random.randrange(3)}")
                batch = generate_batch(self._random, _SMALL_ROW_COUNT)
                side = self._random.choice(SIDES)
                pool.submit(self._execute, Request(kind, side, name, contents=(batch,)))

    def run_small_requests(self) -> None:
        """Cover group commits and relayed pulls, which requests on large arrays rarely reach."""
        with ThreadPoolExecutor(_BURST_SIZE) as pool:
            while not self._stop.wait(self._random.uniform(0, _MAX_BURST_DELAY)):
                name = self._generate_name()
                self._create_small_array(name)
                for observation in ("read", "totals", "select"):
                    kinds = [self._choose_weighted(_BURST_WEIGHTS) for _ in range(_BURST_SIZE)]
                    requests = [self._generate_small_mutation(kind, name) for kind in kinds]
                    operations = list(pool.map(self._execute, requests))
                    operations.append(self._execute(Request(observation, "source", name)))
                    # The orders of unobserved bursts multiply in the linearizability search.
                    if not all(operation.is_successful for operation in operations):
                        break
                self._complete_transfer(replace(self._generate_pull(), source_array=name))
                shared_name = self._choose_source_array()
                self._execute(Request("totals", "source", shared_name, self._choose_selection()))

    def _create_small_array(self, name: str) -> None:
        """Behind a long batch, a short one is a small enough share of its extent for a replay."""
        row_counts = self._choose_weighted({(_SMALL_ROW_COUNT,): 3, (6000, *[GROUP_COUNT] * 2): 2})
        contents = tuple(generate_batch(self._random, row_count) for row_count in row_counts)
        self._execute(Request("create", "source", name, contents=contents))

    def _generate_small_mutation(self, kind: str, name: str) -> Request:
        if kind != "append":
            return self._generate_row_mutation(kind, "source", name)
        batch = generate_batch(self._random, self._random.randrange(_SMALL_ROW_COUNT))
        return Request(kind, "source", name, contents=(batch,))

    def _mutate_source(self) -> None:
        name = self._choose_source_array()
        if self._mutate_array("source", name).has_error("ArrayNotFoundError"):
            self._write_array("create", "source", name)

    def _observe_source(self) -> None:
        self._observe_array("source", self._choose_source_array(), self._choose_selection())

    def _write_immutable_array(self) -> None:
        """No later write replaces this array, so a loss of its rows is always observed."""
        self._write_array("create", self._random.choice(SIDES), self._generate_name())

    def _drop_expired_arrays(self) -> None:
        for side in SIDES:
            names = self._execute(Request("list", side)).response.names or ()
            expired = sorted(filter(self._config.is_expired, names))
            for name in self._random.sample(expired, min(4, len(expired))):
                if self._execute(Request("read", side, name)).is_successful:
                    self._execute(Request("drop", side, name))

    def _run_transfer(self) -> None:
        self._complete_transfer(self._generate_pull())

    def _complete_transfer(self, pull: Request) -> None:
        if pull.replace:
            self._write_array("create", "destination", pull.array)
        self._pulls.append(pull)
        for _ in range(_MAX_PULL_CALL_COUNT):
            self._save_latest_transfer(pull, None)
            operation = self._execute(pull)
            if operation.has_error("ArrayNotFoundError"):
                self._write_array("create", "source", pull.source_array)
            elif operation.response.status is not None:
                self._save_latest_transfer(pull, operation.response.status)
                self._race_with_transfer(pull)
                state = self._wait_for_transfer(pull)
                if state == "committed":
                    self._use_pulled_array(pull)
                if state != "failed":
                    break
            if self._stop.is_set() or self._random.random() < 0.2:
                break
        self._execute(Request("describe", "destination", pull.array))

    def _generate_pull(self) -> Request:
        is_short = self._random.random() < 0.3
        return Request(
            "pull",
            "destination",
            self._generate_name(),
            self._choose_selection(),
            source_array=self._choose_source_array(),
            columns=self._choose_columns(),
            partition=self._random.choice(["bytes", "rows"]),
            replace=self._random.random() < 0.2,
            stall_timeout=SHORT_STALL_TIMEOUT if is_short else self._config.stall_timeout,
            deadline=self._random.choice([None, 100 * self._config.stall_timeout]),
        )

    def _race_with_transfer(self, pull: Request) -> None:
        kind = self._choose_weighted({"mutate": 5, "cancel": 1, "conflicting_pull": 2, "status": 4})
        if kind == "mutate":
            self._mutate_array("source", pull.source_array)
        else:
            time.sleep(self._random.uniform(0, 3 * _MAX_REQUEST_DELAY))
            self._execute(replace(pull, kind=kind))

    def _wait_for_transfer(self, pull: Request) -> str | None:
        while not self._stop.is_set():
            status = self._execute(Request("wait", "destination", pull.array)).response.status
            self._save_latest_transfer(pull, status)
            if status is not None and status.state in FINAL_STATES:
                return status.state
            self._stop.wait(_MAX_REQUEST_DELAY)
        return None

    def _use_pulled_array(self, pull: Request) -> None:
        read = Request("read", "destination", pull.array)
        # The checker takes the first read as the contents that the transfer delivered.
        if not self._execute(read).is_successful:
            return
        if pull.columns is None and self._random.random() < 0.3:
            self._mutate_array("destination", pull.array)
            self._execute(read)
        if self._random.random() < 0.5:
            self._execute(Request("drop", "destination", pull.array))

    def _observe_other_transfer(self) -> None:
        if transfers := load_latest_transfers(self._directory):
            pull = self._random.choice(transfers).request
            self._execute(replace(pull, kind=self._random.choice(["pull", "list"])))
            self._observe_array("destination", pull.array, Selection())

    def _repeat_old_pull(self) -> None:
        if self._pulls:
            pull = self._random.choice(self._pulls)
            self._execute(pull)
            self._execute(Request("describe", "destination", pull.array))

    def _observe_array(self, side: Side, name: str, selection: Selection) -> None:
        kind = self._random.choice(["read", "select", "query", "describe"])
        self._execute(Request(kind, side, name, selection))

    def _mutate_array(self, side: Side, name: str) -> Operation:
        kind = self._choose_weighted(_MUTATION_WEIGHTS)
        if kind in ("create", "append", "replace"):
            return self._write_array(kind, side, name)
        return self._execute(self._generate_row_mutation(kind, side, name))

    def _generate_row_mutation(self, kind: str, side: Side, name: str) -> Request:
        selection = self._choose_selection()
        if kind == "delete":
            selection = replace(selection, batch_residue=self._random.randrange(BATCH_MODULUS))
        operand = self._random.randrange(1, 1_000_000)
        return Request(kind, side, name, selection, operand=operand)

    def _write_array(self, mode: str, side: Side, name: str) -> Operation:
        scale = self._random.choice([0.001, 0.02, 0.3]) if mode == "append" else 1
        row_count = int(self._config.max_row_count * scale * self._random.uniform(0.1, 1))
        batch = generate_batch(self._random, row_count)
        return self._execute(Request(mode, side, name, contents=(batch,)))

    def _choose_source_array(self) -> str:
        return self._config.format_name(f"source{self._random.randrange(_SOURCE_ARRAY_COUNT)}")

    def _choose_selection(self) -> Selection:
        group_count = self._choose_weighted({0: 1, 1: 5, 2: 3, 3: 3, GROUP_COUNT: 8})
        groups = tuple(self._random.sample(range(GROUP_COUNT), group_count))
        residue = self._random.randrange(BATCH_MODULUS) if self._random.random() < 0.2 else None
        return Selection(None if group_count == GROUP_COUNT else groups, residue)

    def _choose_columns(self) -> tuple[str, ...] | None:
        columns = (*self._random.sample(PAYLOAD_COLUMNS, 2), *KEY_COLUMNS)
        return columns if self._random.random() < 0.3 else None

    def _choose_weighted(self, weights: dict):
        return self._random.choices(list(weights), list(weights.values()))[0]

    def _generate_name(self) -> str:
        return self._config.format_name(f"{self._name}_{next(self._sequence)}")

    def _save_latest_transfer(self, pull: Request, status: TransferStatus | None) -> None:
        path = self._directory / f"{self._name}.partial"
        path.write_bytes(msgspec.json.encode(LatestTransfer(pull, status)))
        path.replace(path.with_suffix(".transfer"))
