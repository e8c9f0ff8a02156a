"""Wrappers of the operating system, the interpreter and native libraries."""
