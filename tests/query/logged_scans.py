"""Preloaded into nodes: logs each request to lead the scan of a shard or a share."""

from pathlib import Path

from shardwire.query.queries import QueryService


def log_requests(name):
    handler = getattr(QueryService, name)

    def log_request(service, request, call):
        with Path(service.context.config.state_directory, "scans").open("a") as log:
            log.write(f"{name}\n")
        return handler(service, request, call)

    setattr(QueryService, name, log_request)


log_requests("query_shard")
log_requests("query_share")
