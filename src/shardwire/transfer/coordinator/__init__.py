"""The coordinator of a transfer: a pure state machine, its driver, and takeovers."""
