# KP1, KP2: a slow node and wide keys in a pull that partitions or sorts

- **KP1:** A plain pull gives a slow receiver's stripes to other nodes. A partitioned one does not, so it
  runs at the speed of its slowest node. `python -m tests.transfer.simulation --trace 7835 --shuffle`,
  and seed 12321, are still progressing at the simulation's limit of 90 s.
- **KP2:** The plan takes each partition's size from a sample of the keys and the mean size of a row. If
  some keys have much larger rows, the exact sizes after staging can exceed it. The partitions are then
  reassigned, or the pull is refused, after rows have moved. Nothing is published or leaked.
