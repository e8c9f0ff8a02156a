"""Runs the coordinator's real transition function against a modelled platform in virtual time."""
