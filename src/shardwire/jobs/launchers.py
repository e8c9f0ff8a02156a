"""Reads a process's position in its job from the environment of Slurm or an MPI launcher."""

import re
from collections.abc import Mapping
from typing import NamedTuple

from shardwire.errors import InvalidRequestError


class Position(NamedTuple):
    rank: int
    node_count: int
    # Equal for all ranks. It separates concurrent jobs that share a rendezvous directory.
    job_name: str


_SLURM_NAME_VARIABLES = ("SLURM_JOB_ID", "SLURM_STEP_ID")
# The variables with the rank, the count and the name. Slurm is last, because under an MPI launcher
# its variables describe the launcher's own daemons.
_LAUNCHERS = (
    ("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", ("PMIX_NAMESPACE",)),
    ("PMI_RANK", "PMI_SIZE", _SLURM_NAME_VARIABLES),
    ("SLURM_PROCID", "SLURM_STEP_NUM_TASKS", _SLURM_NAME_VARIABLES),
)


def find_position(
    environment: Mapping[str, str], rank: int | None, node_count: int | None
) -> Position:
    if (rank is None) != (node_count is None):
        raise InvalidRequestError("pass both --rank and --node-count, or neither")
    if rank is not None and node_count is not None:
        if not 0 <= rank < node_count:
            raise InvalidRequestError(f"--rank {rank} must be between 0 and {node_count - 1}")
        return Position(rank, node_count, "job")
    for rank_variable, count_variable, name_variables in _LAUNCHERS:
        if rank_variable in environment and count_variable in environment:
            name = "-".join(["job", *filter(None, map(environment.get, name_variables))])
            rank, node_count = int(environment[rank_variable]), int(environment[count_variable])
            return Position(rank, node_count, re.sub(r"[^\w-]", "_", name))
    raise InvalidRequestError(
        "the environment has no rank: start this command with srun or mpirun, or pass --rank and "
        "--node-count"
    )
