"""Tracks one attempt's last progress, latest fault and time per phase."""

import time
from collections.abc import Mapping


class Progress:
    def __init__(self, phase_seconds: Mapping[str, float]) -> None:
        self.phase_seconds = dict(phase_seconds)
        self.fault: str | None = None
        self._progress_time = self._phase_start_time = time.monotonic()

    def record_progress(self, age_seconds: float = 0.0) -> None:
        self._progress_time = time.monotonic() - age_seconds

    def get_idle_seconds(self) -> float:
        return time.monotonic() - self._progress_time

    def get_phase_seconds(self) -> float:
        return time.monotonic() - self._phase_start_time

    def finish_phase(self, phase: str) -> None:
        now = time.monotonic()
        self.phase_seconds[phase] = self.phase_seconds.get(phase, 0) + now - self._phase_start_time
        self._phase_start_time = now
