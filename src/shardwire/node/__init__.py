"""The control and worker processes of one node."""
