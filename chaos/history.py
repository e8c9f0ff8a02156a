"""The records of a run. All times come from the monotonic clock of the runner's machine."""

import math
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import Struct

from chaos.model import Contents, Selection, Totals

Side = Literal["source", "destination"]
SIDES: tuple[Side, ...] = ("source", "destination")
# The client that measures latency, and the one that runs after the last fault.
PROBE_CLIENT = "probe"
FINAL_CLIENT = "final"
CORRUPTION_MARKER = "corruption that no fault caused"
FINAL_STATES = ("committed", "cancelled", "failed")


class Request(Struct, frozen=True, omit_defaults=True):
    kind: str
    side: Side
    array: str = ""
    selection: Selection = Selection()
    contents: Contents = ()
    operand: int = 0
    # The remaining fields apply to pulls, whose transfer ID equals `array`.
    source_array: str = ""
    columns: tuple[str, ...] | None = None
    partition: str = "bytes"
    replace: bool = False
    stall_timeout: float = 0.0
    deadline: float | None = None


class TransferStatus(Struct, frozen=True, omit_defaults=True):
    state: str
    attempt: int = 1
    coordinator: int = 0
    progress: float = 0.0
    source_version: str | None = None
    row_count: int = 0
    error: str | None = None
    error_type: str | None = None


class Response(Struct, frozen=True, omit_defaults=True):
    contents: Contents | None = None
    columns: tuple[str, ...] | None = None
    row_count: int | None = None
    totals: Totals | None = None
    names: frozenset[str] | None = None
    status: TransferStatus | None = None
    # A committed transfer with rows and no stream was relayed by its coordinator.
    peak_stream_count: int = 0
    # The exception's class and its base classes, most specific first.
    error_types: tuple[str, ...] = ()
    error: str = ""


class Operation(Struct, frozen=True, omit_defaults=True, tag=True):
    """Written before the call, and again after it unless the client is killed."""

    id: str
    client: str
    request: Request
    start: float
    end: float = math.inf
    response: Response = Response()

    @property
    def is_unknown(self) -> bool:
        return self.end == math.inf or self.has_error("OutcomeUnknownError")

    @property
    def is_successful(self) -> bool:
        return self.end < math.inf and not self.response.error_types

    def has_error(self, *error_types: str) -> bool:
        return any(name in self.response.error_types for name in error_types)

    def format_summary(self) -> str:
        request, response = self.request, self.response
        outcome = f"{response.error_types[0]}: {response.error}" if response.error_types else ""
        return (
            f"{self.id} {request.kind} {request.side}/{request.array} "
            f"[{self.start:.2f}, {self.end:.2f}] -> "
            f"{outcome or msgspec.json.encode(response).decode()[:400]}"
        )


class Fault(Struct, frozen=True, tag=True):
    kind: str
    role: str
    side: Side
    target: str
    start: float
    end: float
    # False if it had no effect, such as payload corruption on a node that sent no payload.
    is_triggered: bool = True

    def overlaps(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end


class Usage(Struct, frozen=True, tag=True):
    """A cluster's resources before the workload and after all its arrays were dropped."""

    side: Side
    baseline: dict[str, int]
    final: dict[str, int]


class Violation(Struct, frozen=True, tag=True):
    # "P1" to "P6", or "error" for a crash or an undocumented exception.
    promise: str
    message: str
    # An overloaded machine can cause it too.
    is_timing: bool = False


Record = Operation | Fault | Usage | Violation


class History(Struct):
    operations: list[Operation] = []
    faults: list[Fault] = []
    usages: list[Usage] = []
    # What the runner observed directly, such as a process that exited.
    violations: list[Violation] = []


def append_record(directory: Path, writer: str, record: Record) -> None:
    with open(directory / f"{writer}.jsonl", "ab", buffering=0) as file:
        file.write(msgspec.json.encode(record) + b"\n")


def load_history(directory: Path) -> History:
    decoder = msgspec.json.Decoder(Record)
    records: dict[type, list] = {Operation: [], Fault: [], Usage: [], Violation: []}
    for path in directory.glob("*.jsonl"):
        # A killed client can leave an unterminated last line.
        for line in path.read_bytes().split(b"\n")[:-1]:
            record = decoder.decode(line)
            records[type(record)].append(record)
    latest = {operation.id: operation for operation in records[Operation]}
    operations = sorted(latest.values(), key=lambda operation: operation.start)
    return History(operations, records[Fault], records[Usage], records[Violation])
