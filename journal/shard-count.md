# Size decides the shard count

## Problem

Every array had a shard on every node, and each shard costs a command one to three calls. Reading 100
rows on 64 nodes took 162 RPCs.

| Option | Assessment |
|---|---|
| Keep the layout, and batch the calls | Each node still works for 1.5 rows. Not built |
| One shard for each 4 MiB, about what a call's CPU time can scan | On a 50 Mbit/s link such a shard takes 0.6 s to send, where more nodes would share it. Not measured |
| One shard for each 512 KiB | Chosen. It was already the least share of a staged append |

The first owner follows from a hash of the name. A random one would move a replaced array, and make
its layout differ between runs. A full owner does not fail such a write, because nobody chose it.

Most fault tests rely on rows on the node that fails. So the size is a node's setting, which the shared
fixtures set to 0. The cost is that few tests run the default: `test_shard_count.py`,
`test_many_arrays.py`, the documented examples and a third of the chaos seeds.

[Command costs](command-costs.md#release-060) has the figures.
