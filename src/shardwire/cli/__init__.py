"""The `shardwire` command."""
