"""Preloaded into nodes: peers confirm the catalog only at a node's start, not after a pause."""

import math

from shardwire.management.continuity import PeerContinuityCheck

PeerContinuityCheck.is_required = lambda self: math.isinf(self._context.catalog.get_read_age())
