# Using only the bytes that were verified

**Problem.** 0.3.0 verified a stored block and then read it again. A bit that flipped in between was
gathered, got a new checksum, and was returned by `read` and committed by `pull`. Filters, cached
bitmaps, aggregates, backups and compressed sends had the same window.

| Option | Result |
|---|---|
| Verify again after use | Misses a bit that flips and flips back, and kernels still run on corrupt headers and can crash |
| Make every kernel safe on any input, and hash as it reads | Bounds checks in every vector loop; not built |
| Copy, then hash the copy | About 100 ps a byte, against 54 to 80 for the hash alone |
| **Hash while copying, then read only the copy** | 64 to 80 ps a byte. The copy is in the cache for the gather |

Those times are from a microbenchmark on a busy host, so they are indicative.

**What went wrong.** Copying whole text blocks made a gather of the text table 3.4 to 6 times slower:
each copy of several megabytes left the cache and was mapped afresh. The suffix text now passes
through a small window, and only the block's head is copied. The head can be verified only after the
text, so the few loops that use it before then check their bounds.

Sizing stays unverified, because it reads only headers and samples, and a wrong size changes no row.
Its stream readers now clamp every access. Uncompressed whole blocks are sent from the store with
their stored checksums, so the receiver's check covers them without a copy.

`tests/encoding/test_changing_blocks.py` changes blocks while the kernels run.
[figures-of-0.4.0.md](figures-of-0.4.0.md) has the cost.

## The bandwidth cap

A sender charged each payload after sending it, so a node could be a whole payload for each request
ahead of `node_mbit`. A piece's tag now carries its size. A token bucket charges that estimate before
the send and corrects it afterwards.
