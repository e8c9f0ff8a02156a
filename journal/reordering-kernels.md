# Reordering encoded rows

**Problem.** A partitioned pull moves every row twice: a batch is split by bucket, and a bucket is
sorted. Through Arrow, one such step costs 0.3 s/GB to decode, 3.4 to 5.7 to take and 1.4 to 2.1 to
encode. A whole plain pull costs about 1, and Polars sorts in 2.2 to 2.5.

**Decision.** One kernel permutes the packed fields of one column at a time. It keeps each string's
prefix and suffix and each float's exponent, so it chooses no encoding again. Keys become a string of
only the bits in which the rows differ, and NumPy sorts words that hold those bits and an index.

Figures are CPU ns a row of sensor events (91.5 logical bytes, so 92 ns is 1 s/GB), from
`benchmarks.repartitioning.kernels` with 500,000 rows a call. They are from one core of a Sapphire
Rapids virtual machine whose other cores were busy. Equal code differed by up to 25% between runs, so
each gain is that of the function that changed.

## Each change

| Change | Function | Before | After |
|---|---|---|---|
| First version | Split / sort / merge without keys | | 122 / 142 / 67 |
| Search only the row's partition, and compare ranks directly instead of as key bits | Keys and search | 27 | 13 |
| Remainder by a float division, which vectorizes | Hash | 9.7 | 5.8 |
| Hash slices of 32,768 rows | Hash | 5.5 | 4.7 to 5.2 |
| Without sort keys, search only the boundaries among the batch's ranks | Search | 5.1 | 1.7 |
| Checksum the output while it is copied | Output | 13.6 | 7.3 |
| Sort by loads instead of stores | Six number columns without nulls | 28 | 23 |
| The same | A column with nulls | 8.4 | **11.4** |
| Load a row's value index in its own loop, before nulls are dropped | That column | 11.4 | 8.1 |
| A merge keeps values in sequence, and maps no rows | Two columns with nulls | 25 | 16 |
| Read integer keys of all fragments in one call | Decode and keys of a sort | 13 | 11 |
| Now | Split / sort / merge | | 83 / 108 / 48 |

A split without sort keys takes 70. With a 13-byte string as the key, both steps add 40 to 50. The
merge equals `gather_extent` (50), so it has no separate path.

Which pass permutes (`experiments/reordering/scatter_or_gather.py`), as stores / loads:

| Permutation | 16-bit fields | 32-bit | 64-bit |
|---|---|---|---|
| Split into 16 | 0.9 / 0.9 | 1.6 / 3.4 | 2.0 / 4.4 |
| Split into 72 | 1.3 / 0.8 | 2.6 / 2.6 | 2.9 / 2.8 |
| Split into 600 | 2.2 / 1.2 | 2.5 / 1.8 | 4.1 / 3.0 |
| Sort by a Zipf key | 2.5 / 1.1 | 2.9 / 1.2 | 3.3 / 2.6 |

So a split stores and a sort loads, and fields are as narrow as their range allows. A split into
hundreds of buckets would gain a little by loads, but needs the inverse permutation first.

## Long strings

The first version ranked strings that differ in more than 40 bytes with Arrow's `dictionary_encode`
and `rank` (`experiments/reordering/arrow_string_ranks.patch`). Now each round sorts the next few bytes
after what a group of tied strings has in common. The table has the whole sort's time over that of
Polars on one thread, which moves no text.

| Key | Arrow's ranks | Rounds |
|---|---|---|
| Random tokens | 1.41 | 0.40 |
| Titles / bodies of Zipf words | 2.08 / 2.04 | 1.21 / 0.95 |
| A common prefix of 300 bytes | 2.71 | 0.82 |
| URLs with many duplicates | 1.33 | 1.22 |
| Log messages | 0.50 | 0.51 |
| 32 hexadecimal digits, which were key bits before | 0.47 | 0.56 |

## Roofline

A step reads 27 stored bytes a row and writes as many, which takes 12 ns with the checksums. Each of
the 13 streams needs one dependent access, or about 1.1 ns, and NumPy's sort takes 11. That gives 26
for a split and 37 for a sort, so both are three times above the limit. On this machine, a temporary
array of 8 bytes a row costs 1 to 2 ns, because it leaves the cache. The remainder is such passes:

| | Split | Sort |
|---|---|---|
| Verified copy, and the output's copy | 12 | 13 |
| Keys, hash, search or sort | 25 | 32 |
| Seven number columns | 21 | 32 |
| Two string columns | 23 | 29 |

## What did not help

- **Smaller calls.** With 125,000 rows, which fit in the cache, the steps took 135 and 133 against 115
  and 140. Each fragment repeats a dictionary.
- **Output extents of 131,072 rows** gained 1 to 4%, for four times the extents.
- **Sorting by loads alone** gained nothing overall, although the experiment promised half. The address
  of the store that drops nulls depended on each cache miss, so the misses no longer overlapped.
- **Unscaling floats that have exceptions** made the size estimate 26% too high on sensor events,
  whose rounded values include -0.0. Exceptions are now renumbered.

Not built: one clustered extent instead of fragments, because each piece would verify whole blocks
again; and fragments in a row format, which might save 45 ns but needs a second encoding.

## Sizes

Sensor events take 24.0 bytes a row in source order, 26.9 partitioned and 28.8 sorted. The estimate
gives each number the bits of its column's range. For dictionaries, the sum over the source's blocks
would be many times too high, and one block's size too low if values are local in time. So 32 minimum
hashes a column estimate the distinct entries. A test keeps the estimate within 15% on these events.

The kernels compile in 29 of 234 CPU seconds.
