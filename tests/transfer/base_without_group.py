"""Preloaded into nodes: a pull into a new group records no colocation ID, as in release 0.6.0."""

from msgspec.structs import replace

from shardwire.transfer.coordinator import executor

_build_publish = executor.build_publish


def build_publish(state, version):
    if version.ordering.colocation_id == version.id:
        version = replace(version, ordering=replace(version.ordering, colocation_id=""))
    return _build_publish(state, version)


executor.build_publish = build_publish
