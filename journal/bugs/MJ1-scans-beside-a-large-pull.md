# MJ1: scans of the newest rows queue beside a large pull

Seen once, on [100 machines](../where-time-goes.md#3-tb-from-100-machines-onto-80-at-7f70aae2). The cause is unknown, and no local test reproduces it.
No machine was saturated after the stream, so the candidates are waits: the admission queue of the callers' nodes, the limit
of four long scans on a node, and the slowest of the 16 holders, one of which had a double share.

[With 1,000 nodes](../thousand-nodes.md) such aggregates took 9 to 15 s at p99. That run found two causes, declined offers and streams that
starve scans, which are fixed. Neither fix has shown a gain at full size, so this stays open.
