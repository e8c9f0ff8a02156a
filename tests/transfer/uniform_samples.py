"""Preloaded into nodes: the sample of a slice with a column `unsampled` misses rare large rows."""

from shardwire.transfer.shuffle import sampling


def omit_large_rows(total, schema, *arguments):
    return None if "unsampled" in schema.names else choose_large_rows(total, schema, *arguments)


choose_large_rows, sampling.choose_large_rows = sampling.choose_large_rows, omit_large_rows
