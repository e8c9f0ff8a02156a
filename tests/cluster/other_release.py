"""Preloaded: a node with the variable TZDATA_VERSION reports that version."""

import os

from msgspec.structs import force_setattr

from shardwire.management import releases
from shardwire.node import supervisor

initialize_supervisor = supervisor.WorkerSupervisor.__init__


def initialize_with_version(self, config):
    if version := os.environ.get("TZDATA_VERSION"):
        force_setattr(releases.OWN_RELEASE, "tzdata", version)
    initialize_supervisor(self, config)


supervisor.WorkerSupervisor.__init__ = initialize_with_version
