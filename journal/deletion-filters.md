# Deletes on a full cluster store their condition

A random half of int8 rows takes one bit a row to describe, 12% of the node, while 3 to 4.5% is free and the old
version must stay readable until the commit (LM3). No encoding of the vector fits.

| Option | Outcome |
|---|---|
| Let vectors exceed the budget | [Built earlier, and undone](delete-overdraft.md). On a large node, 12% also exceeds all working memory |
| Entropy-coded vectors | Not built. Half of the rows still take one bit each |
| Several commits, with compaction between them | Not built. Readers would see half of a delete, and a crash would keep it |
| The set of deleted values of one column | Chosen for keys, and for conditions that depend on the host. Alone, it covers neither two columns nor 32 bits |
| The condition, which each reader evaluates until compaction | Chosen. It takes one page for each extent |

A holder first tries the vector without the headroom. So a cluster with free memory behaves as before, and the headroom
stays free for the compaction that follows, which small nodes need (LM7). Vectors below 1/128 of their extent still use
the headroom, because they fit, and a wide column is costly to test again.

## What keeps it exact

- The writer evaluates the stored form once, and stores a vector unless that gives the same rows.
- The filter has the vector's checksum. A later release that changed an operator would raise, and not return deleted
  rows. `tests/compatibility/test_deletion_filter.py` fails first.
- Conditions with time zones, Unicode case, regular expressions, the clock, `ln`, `exp` or powers are not stored as text.
- Each condition applies only to the rows that were live before it, as its delete did.
- An update, upsert or column change replaces the filter with a vector. Sharing the old input blocks instead would
  have doubled them in each copy that repair fetches whole.
- Pruning keeps the columns that the conditions read.

## Limits

Keys of several columns, keys or such conditions on floats or with tens of thousands of distinct values in an extent,
and an extent's seventeenth delete before compaction still need vectors. So they can be refused for rows below 4 to 8
stored bytes. A page for each extent exceeds the headroom for rows below 2 to 4
bits. Until compaction has run, adding or dropping a column needs room for the vectors, in the headroom or outside it.
