"""Preloaded into nodes: rebalancing moves only copies in its first round."""

from shardwire.management import rebalancing

rebalancing._STABLE_MEMBERSHIP_SECONDS = -1.0
