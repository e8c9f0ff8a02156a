"""Runs a seeded workload under faults, and checks the clients' histories against each promise."""
