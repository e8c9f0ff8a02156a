"""Moving a filtered snapshot from a source cluster to this one."""
