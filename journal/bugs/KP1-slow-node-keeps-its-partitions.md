# KP1: a slow node in a pull that partitions or sorts

It is narrower than it was. [The protocol's entry](../shuffle-protocol.md) has the fixes.

Helpers take a slow node's staged stripes only into free memory, because their reservation
must stay available for a loss. `python -m tests.transfer.simulation --trace 12321 --shuffle` has full
nodes, and is still progressing at the simulation's limit of 90 s. A node's buckets move only if it was
already slow while staging: its rate of sorting is too coarse to tell a slow node from a large partition.
