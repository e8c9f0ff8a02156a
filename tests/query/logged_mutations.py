"""Preloaded into nodes: logs each request to change a shard."""

from pathlib import Path

from shardwire.query.mutations import MutationService


def log_request(service, request, call):
    directory = Path(service._context.config.state_directory).parent.parent
    with (directory / "mutations").open("a") as log:
        log.write(f"{request.assignment.shard.manifest_id}\n")
    return mutate_shard(service, request, call)


mutate_shard, MutationService.mutate_shard = MutationService.mutate_shard, log_request
