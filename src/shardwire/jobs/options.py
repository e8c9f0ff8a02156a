"""What each rank of a job knows when it starts."""

import signal
from dataclasses import dataclass
from pathlib import Path

from shardwire.jobs.credential import JobCredential
from shardwire.jobs.launchers import Position

# For each step of the start. A host that does not share the leader's cache compiles the kernels.
START_TIMEOUT_SECONDS = 600.0
# For the command after SIGTERM, and for the ranks. Slurm kills a job 30 s after its SIGTERM.
STOP_TIMEOUT_SECONDS = 10.0
# `sbatch --signal`, `scancel --signal` and `mpirun` send these to all of a job's ranks, usually to
# ask for a checkpoint. They must reach only the command.
COMMAND_SIGNALS = (signal.SIGUSR1, signal.SIGUSR2)


@dataclass(frozen=True, kw_only=True)
class JobOptions:
    position: Position
    credential: JobCredential
    rendezvous_directory: Path
    store_root: Path
    memory_bytes: int
    host: str
    bind_host: str
    command: tuple[str, ...]

    @property
    def invitation_path(self) -> Path:
        return self.rendezvous_directory / f"{self.position.job_name}.toml"
