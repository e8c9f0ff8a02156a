# KP1, KP2: a slow node and wide keys in a pull that partitions or sorts

Both are narrower than they were. [The protocol's entry](../shuffle-protocol.md) has the fixes.

- **KP1:** Helpers take a slow node's staged stripes only into free memory, because their reservation
  must stay available for a loss. `python -m tests.transfer.simulation --trace 12321 --shuffle` has full
  nodes, and is still progressing at the simulation's limit of 90 s. A node's buckets move only if it was
  already slow while staging: its rate of sorting is too coarse to tell a slow node from a large partition.
- **KP2:** The sample has each row's size, but is uniform over rows. If a few huge rows share a key, it
  misses them. The partitions are then reassigned, or the pull is refused, after rows have moved. Nothing
  is published or leaked. A second sample, of every n-th byte of text, would find such rows.
