# A refresh that costs what changed

## Problem

A span matched only if its interval of identities still existed in one run, with the same selection. A
scattered delete of 0.2% cut every extent into more than 32 runs and so moved the whole slice, an
update gave a row a new identity for all columns, and one changed row moved a span of 64 to 750 KiB.
Three things were missing: identity through edits, the old selection of changed rows, and a way to
change a few rows of a reused extent. Options without numbers were rejected on paper.

## Identity through edits

| Option | Verdict |
|---|---|
| Compare values, as rsync does | It needs no history and survives a replaced source. But the source reads and hashes every projected byte, which costs more than a pull on a fast link |
| Permanent identities, with a set of holes and a stamp for each change | Every pull must skip the holes. They can never be forgotten, so a daily delete fills any bound in weeks, and then all extents move on the same day. Merged stamps are ambiguous after a restore |
| **Each edit makes a new origin, and records its parent, rows and field IDs** | Chosen. A pull reads no history, lineage shrinks to one run, and any edit may be forgotten. A refresh renames the spans that it keeps, so only edits since the last refresh matter |

A history has at most 4 KiB, because a change of one row rewrites a manifest page of 256 extents. An
uncompressed 8-byte key for each parent run finds the histories of a request: an index of decoded
edits would take about 400 MB on a node with 13,000 extents and full histories.

Extents that are copied while a holder is down now keep their identity, and so do merges of over 32 runs.

## The old selection of changed rows

The source knows which rows were deleted, but not whether the slice had them: their values are gone.
The destination knows only a hash of the bitmap.

| Option | Verdict |
|---|---|
| Store the bitmap | 1.7% of a 30% slice of events, and 40% of a slice of single bytes, in every pull |
| Align the rows by hashes of the neighbors' values | A second round, a hash for each type, and ambiguous for repeated values |
| **Parity of the bitmap, as an erasure code** | Chosen. The positions are known, so about 1.4 bits restore each. The existing hash confirms the guess, so a decoding failure costs only bytes |

A span has a parity bit for 128 source rows, and at most 0.2% of its stored size. A sparse selection
has too few bits for its unknown rows, but almost all of those were unselected, so a vote finishes what
peeling leaves. Spans of earlier releases have no parity. They match while no selected row is deleted.

## Changing a reused extent

| Option | Verdict |
|---|---|
| Trim around each changed row, and pull the gaps | No new code, but two extents and a request for each row, and compaction then sends the slice between the destination's nodes |
| A deletion vector on the link | The same compaction |
| Patch while linking | Memory before the reservation, and no progress reports |
| **The reply to a locate carries the rows, and each holder gathers them into its copy on adoption** | Chosen. Trimming is the case without a patch |

The cost is memory: scattered changes copy every extent, as the full move did. Patches are charged to the
destination's bandwidth cap, so the matching job now reports progress. Otherwise a cap could stall it.

Patches are compressed, because a block of one row is mostly its header. Without that, one row of 2,000
columns exceeded the limit of a patch: 100 updated rows moved 50 MB, and now 2.3 MB. A patched extent at
first became a new origin, so a slice of the slice moved whole after a delete. It now records the
dropped rows as a delete, and cuts its lineage at up to 15 inserted runs.

What still moves whole: a slice of one boolean column after a scattered delete, whose parity would be
2.6% of its size, and `rows` and `sample` after any delete, which changes the selection itself.

## Result

`python -m benchmarks.refresh_changes`, 20 million events on 4 + 3 nodes and 3 cores. Bytes on all links
until replication ends, as a share of a full pull's 270 MB and 27 MB, the worst of three. The figures before
are an earlier measurement on other data.

| Change | Before | Slice of 30% | Slice of 3% | Which part gains it |
|---|---|---|---|---|
| Scattered delete of 0.2% | 100% | 0.49% | 1.17% | History, parity and patches together |
| Update of another column | 100% | 0.33% | 1.05% | Field IDs in the history |
| Update of 1,000 rows | 56% | 0.65% | 1.45% | History and patches |
| The same in the filter's column | | 0.65% | 1.46% | Parity too |

A delete of the 30% slice still moves up to 10,000 of its 6 million rows, presumably a span whose parity
fails to decode. With a million rows the worst case is 2.7%, for the update.

A wrong guess: that all tests of refreshes were among those with the word in their file name. One that
loses a receiver needed updated rows with a single copy, and patches arrive with all their copies.

Every filtered pull pays for the parity: 32 to 48 µs of CPU for 524,288 source rows, timed alone, and
0.02% of a 30% slice or 0.16% of a 3% slice in each copy of its manifests.

The property test passed 133 seeds, and 19 with crashes. It fails within seconds if the source ignores
updates of the slice's columns.
