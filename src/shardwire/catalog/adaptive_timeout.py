"""Moved to shardwire.adaptive_timeout."""

from shardwire.adaptive_timeout import AdaptiveTimeout as AdaptiveTimeout
