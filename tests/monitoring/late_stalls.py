"""Preloaded into nodes: a stall replaces a transfer's progress on the page only after an hour."""

from shardwire.transfer import messages

messages.MIN_STALL_SECONDS = 3600
