# Full extents from scattered slices, and pieces in pages

**Problem.** 0.3.0 merged pieces only below 512 KiB and only within their size bounds. An ascending
column widens when pieces are merged, so most scattered slices kept one extent for each source extent.

| Option | Result |
|---|---|
| Merge whatever the size | The reservation no longer bounds the result, so a pull can fail at its end |
| Compact after the pull | Rewrites the slice and its copies |
| **Add the widening to the bound, and merge at both ends** | A sender merges its chunk. The receiver merges chunks that stay small, as in an array built by appends |

The allowance is one bit for each ascending value and each doubling, less the headers that a merge saves.

Extents after a pull of 12 million rows of three columns from three nodes, in
`tests/scan/test_extent_sizes.py`. The appended source has 60 appends.

| Selectivity | 0.01% | 0.2% | 2% | 6.4% | 10% | 30% | 100% |
|---|---|---|---|---|---|---|---|
| Fewest possible | 1 | 1 | 1 | 2 | 3 | 7 | 23 |
| Bulk-loaded source | 1 | 1 | 4 | 4 | 7 | 13 | 48 |
| Appended source | 1 | 1 | 3 | 7 | 8 | 17 | 55 |
| Stored over estimated bytes, bulk | 0.04 | 0.42 | 0.83 | 0.91 | 0.88 | 0.95 | 0.995 |

Whole extents are copied as they are, and the first chunks of a pull are small, so these counts are
up to four times the least.

**The price.** A scattered 26% of the meters table stores 1.22 times its share of the source, because
four ascending columns lose their regular step. The reservation was 1.035 times the stored size.

## Listing

0.3.0 built and signed one message for each piece on the worker's event loop. A page is now arrays of
up to 2,048 pieces, built on the scheduler.

One signature for a whole page would make every chunk request carry the page, or make every holder
cache it. Each piece therefore keeps its own tag, and a page's tags are computed together: a CBC-MAC
over fixed-length records takes one AES call for each block position. The tag includes the piece's
sizes, so a sender no longer sizes a piece twice. A count keeps only its selected extents, in a cache
that is bounded in bytes.
