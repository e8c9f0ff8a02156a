"""Credentials, users, grants, capabilities and the audit log."""
