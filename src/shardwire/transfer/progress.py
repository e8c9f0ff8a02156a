"""Tracks one attempt's age, last progress, latest fault and time per phase."""

import time
from collections.abc import Mapping

from msgspec import Struct

# A shorter idle period is not recorded, so a healthy transfer causes no catalog writes.
_MIN_STALL_SECONDS = 1.0


class Timers(Struct, frozen=True):
    """What a successor needs to continue `deadline` and `stall_timeout`."""

    elapsed_seconds: float = 0.0
    # None while the attempt makes progress.
    stalled_seconds: float | None = None

    def add_seconds(self, seconds: float, max_stalled_seconds: float) -> "Timers":
        """Advance the timers. Receivers need no coordinator, so only a known stall continues."""
        stalled_seconds = self.stalled_seconds
        if stalled_seconds is not None:
            stalled_seconds = min(stalled_seconds + seconds, max_stalled_seconds)
        return Timers(self.elapsed_seconds + seconds, stalled_seconds)


class Progress:
    def __init__(self, phase_seconds: Mapping[str, float], timers: Timers) -> None:
        now = time.monotonic()
        self.phase_seconds = dict(phase_seconds)
        self.fault: str | None = None
        self.progress_time = now - (timers.stalled_seconds or 0.0)
        self._start_time = now - max(timers.elapsed_seconds, sum(phase_seconds.values()))
        self._phase_start_time = now

    def record_progress(self, age_seconds: float | None = 0.0) -> None:
        """Record progress that occurred age_seconds ago. None means that there was none."""
        if age_seconds is not None:
            self.progress_time = max(self.progress_time, time.monotonic() - age_seconds)

    def get_idle_seconds(self) -> float:
        return time.monotonic() - self.progress_time

    def get_elapsed_seconds(self) -> float:
        return time.monotonic() - self._start_time

    def get_timers(self) -> Timers:
        idle_seconds = self.get_idle_seconds()
        is_stalled = idle_seconds >= _MIN_STALL_SECONDS
        return Timers(self.get_elapsed_seconds(), idle_seconds if is_stalled else None)

    def finish_phase(self, phase: str) -> None:
        now = time.monotonic()
        self.phase_seconds[phase] = self.phase_seconds.get(phase, 0) + now - self._phase_start_time
        self._phase_start_time = now
