"""The samples of all hosts during one pull, as a file."""

import gzip
from pathlib import Path

from msgspec import Struct, msgpack

from benchmarks.timeline.sampling import Sample


class Recording(Struct):
    start_time: float
    # In the order of the phases.
    phase_seconds: dict[str, float]
    # The samples of each host, by "source" and "destination".
    samples: dict[str, dict[str, list[Sample]]]


def save_recording(path: Path, recording: Recording) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(gzip.compress(msgpack.encode(recording), 1))


def load_recording(path: Path) -> Recording:
    return msgpack.decode(gzip.decompress(path.read_bytes()), type=Recording)
