"""Twelve concurrent pulls beside queries and writes, on local or deployed clusters."""
