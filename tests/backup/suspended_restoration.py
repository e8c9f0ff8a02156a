"""Preloaded into nodes. A node that restarts empty does not restore its copies."""

from shardwire.maintenance.restoration import Restorer

Restorer.set_missing_copies = lambda *arguments: None
