"""Preloaded into nodes: pins and intents expire after 3 s."""

from shardwire.arrays import expiry, intents, leases, messages

for module in (expiry, intents, leases, messages):
    module.LEASE_TTL_SECONDS = 3.0
leases.LEASE_RENEWAL_SECONDS = 0.5
