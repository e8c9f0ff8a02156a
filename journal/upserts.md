# Upserts and deletes by key

A correction was a delete and an append, so a pull between them lacked the row. The target was twice
the speed of DuckDB's `MERGE`. **It is missed: DuckDB is 1.3 to 20 times as fast.**

## Design

| Question | Choice | Rejected |
|---|---|---|
| How the rows reach the nodes | As one shard, staged under the call's intent. Validation, copies, categories and collection exist already | A key set needs the `read` grant and a pin. Rows in the request would be repeated in every batch |
| Which staged row matches | The hash table of key filters, which now also returns the key's index. Probing it with the staged keys finds duplicates | Arrow's `index_in` builds its table again for each extent |
| Which rows to insert | Holders report the matched indices. The coordinator stores the others once for each set of matches, and the commit appends them | A second commit, which is not atomic |
| How values change | The changed blocks are copied, as by an update. A column whose matched values are equal is skipped | Patches that readers apply: see below |

## Against DuckDB

`python -m benchmarks.changes upsert --pause 0.5`: 20 million sensor events, 4 nodes with two copies
and TLS, against DuckDB 2.0.1 in memory with one copy. Both had the same 4 cores of a busy host, in
turns. A tenth of the rows are new. Medians of three, in ms, with the range.

| Rows | Keys | Payload | First version | Now | DuckDB |
|---|---|---|---|---|---|
| 1,000 | scattered | one column | 475 | 338 (338-363) | 25 (23-28) |
| 1,000 | scattered | whole rows, one change | 658 | 496 (482-497) | 44 (44-51) |
| 1,000 | scattered | whole rows, all new | 2,245 | 1,731 (1,698-2,078) | 67 (61-88) |
| 1,000 | recent | one column | 163 | 121 (106-125) | 10 (7-13) |
| 1,000 | recent | whole rows, one change | 224 | 177 (171-177) | 27 (22-40) |
| 1,000 | recent | whole rows, all new | 494 | 569 (477-607) | 58 (51-61) |
| 100,000 | scattered | one column | 538 | 539 (480-655) | 162 (138-183) |
| 100,000 | scattered | whole rows, one change | 850 | 923 (695-946) | 617 (508-722) |
| 100,000 | scattered | whole rows, all new | 2,133 | 2,077 (2,037-2,604) | 743 (692-866) |
| 100,000 | recent | one column | 214 | 184 (183-195) | 64 (46-65) |
| 100,000 | recent | whole rows, one change | 375 | 340 (321-354) | 203 (171-240) |
| 100,000 | recent | whole rows, all new | 706 | 622 (609-637) | 245 (214-428) |

The two versions were not timed in turns, and DuckDB's own times moved by up to 66% between the runs.
The target came from a `MERGE` of 2.5 to 2.7 s, which no case here reproduced.

Each change by itself, in CPU ms for the first row of the table, which touches 147 extents. Wall times
were too noisy to separate them.

| Change | Before | After |
|---|---|---|
| Scatter into the decoded buffer, instead of Arrow's concatenate and take | 488 | 331 |
| Compute the lineage from runs, not from row indices | 142 | 23 |
| Read and verify only the changed columns | 351 | 28 |
| All workers in total | about 1,750 | about 1,050 |

Updates share the first two. Of the rest, storing the new blocks takes 170 ms and the key scan 49.

## Splicing encoded blocks

Thread CPU times of a 1,000-row upsert into 147 extents, summed over 4 workers on 3 busy cores, in ms:

| Step | Keys only | One column | Whole rows, all new |
|---|---|---|---|
| Decode, replace and encode the columns | | 242 | 3,035 |
| Allocate pages for both copies | 2 | 74 | 492 |
| Copy and hash into the store | | 48 | 316 |
| Send to the other holder, without its side | 10 | 94 | 338 |
| Scan the keys | 31 | 29 | 28 |
| All of the workers, with these probes | 260 | 1,255 | 5,627 |

Encoding strings was the largest cause. For one extent of 136,000 rows, in ms:

| Method | 7 rows: `site`, `message`, `value` | 680 rows |
|---|---|---|
| Decode and encode | 4.2, 7.6, 1.0 | 5.9, 10.9, 0.8 |
| A gather of alternating ranges | 0.7, 1.1, 0.3 | 7.5, 4.9, 2.8 |
| **The permutation kernels, with the new rows as a second extent** | 0.6, 1.4, 0.5 | 0.5, 1.3, 0.5 |

Seven strings that are encoded alone get no dictionary, and splicing them made `site` 38% larger. So a
patch takes the block's form, and a string block is encoded again whenever it has grown by an eighth.

Three alternating runs, each the median of five, in ms:

| Scattered rows | Before | After |
|---|---|---|
| 1,000, one column | 433, 525, 412 | 376, 464, 418 |
| 1,000, all new | 1,873, 1,629, 1,856 | 1,101, 1,163, 1,158 |
| 100,000, all new | 2,099, 2,070, 2,109 | 1,166, 1,285, 1,229 |

On those 3 cores, the benchmark above now gives 0.05 to 0.17 times DuckDB's speed for 1,000 rows, and
0.22 to 0.79 for 100,000. One column costs 7 CPU ms an extent, of which the splice takes under one when
it runs alone. No single step dominates the rest. Handling many extents in each kernel call and request
might halve it, which was not built, because the target needs a factor of 35 in that case.

## What the target needs

A thousand scattered rows touch every extent, so copying costs whole columns: 18 ms an extent for all
nine, of which 11 are the two string columns. Only patches that readers apply avoid that, and every
filter, gather, reduction and bound would have to honor them.

That alone is not enough. An upsert of only keys, which rewrites nothing, takes 34 ms for one key,
65 ms for 1,000 and 108 ms for 100,000. So patches could at best win the cases with 100,000 whole
rows. For 1,000 rows, half of DuckDB's time is at or below the cost of staging and one commit.

## Found by the chaos workload

A worker loaded the staged keys only from holders that it did not suspect. During a one-way cut it
found none, and the delete failed with an error that clients do not retry. Suspects are now a last
resort, and their silence is retried.
