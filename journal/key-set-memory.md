# Memory of compiled key sets

A worker kept every compiled `keys=` filter until its pin ended, with no limit. Growth of one
process's resident memory for 10 million keys, in MB, from one run each:

| Keys | Peak before | Kept before | Peak after | Kept after | Reserved while compiling |
|---|---|---|---|---|---|
| int64 | 688 | 446 | 687 | 263 | 960 |
| 24-byte strings | 2,570 | 2,127 | 1,250 | 453 | 1,760 |
| A string and an int64 | 3,370 | 2,562 | 2,126 | 784 | 2,400 |
| Four int8 | 1,354 | 598 | 1,354 | 496 | 1,760 |

For the strings:

- Arrow's `dictionary_encode` made half of the peak. The kernel that fills the string set now finds
  the duplicates.
- Returning Arrow's freed pages, by itself, reduced what is kept from 2,127 to 719 MB.
- The filter also held the decoded keys, the other 266 MB.

Narrow keys take a word per value, so 64 int8 columns passed the 1 GiB limit and would have compiled
to over 5 GB. The limit now counts at least 8 bytes a value.

## Several key sets

| Option | Outcome |
|---|---|
| Charge the store's budget | Not built: a nearly full source would refuse a small pull |
| Evict the least recently used filter | Not built: two running pulls would compile again for each chunk |
| A separate limit; evict only idle filters, and make others wait | Chosen. A count polls and a chunk is deferred, as for a busy sender |

The largest filter is outside the limit, so no valid key set is refused, and a huge one does not
block small ones. Waiting is not first come, first served.

With four concurrent pulls of 10 million strings each, the first version still reached 5.5 GB. Each
refused retry copied the stored keys, and its traceback kept the copy in a reference cycle. Retries
now use the remembered size. The worker peaks at 2.7 GB, of which 0.7 GB is the stored keys, and
its heap returns to 0.3 GB.
