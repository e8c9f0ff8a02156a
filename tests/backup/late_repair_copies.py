"""Preloaded into nodes: repair's copies wait while the marker exists, and outlast their caller."""

import time
from pathlib import Path

from shardwire.maintenance import exclusive_intent
from shardwire.maintenance.copying import Copier
from shardwire.maintenance.jobs import Lease

copy_objects = Copier.copy_objects


def copy_when_allowed(copier, request, lease):
    marker = Path(copier._context.config.state_directory) / "late-copies"
    if not (request.is_background and marker.exists()):
        return copy_objects(copier, request, lease)
    marker.write_text("requested")
    while marker.exists():
        time.sleep(0.01)
    return copy_objects(copier, request, Lease())


Copier.copy_objects = copy_when_allowed
exclusive_intent._TTL_SECONDS = 120.0
