# Filter kernels, long filters and key sets

**Problem.** In 0.2.0 only an integer range ran on packed fields. Every other term decoded to Arrow,
one Python call per term and extent, so two conditions or `IN` on strings cost ten times as much as
one comparison and threads queued for the GIL. An `IN` list of 25,000 values took seconds to compile
in every thread that needed it, and 100,000 keys did not fit in a filter.

Kernel figures are CPU ns per row on 32 extents of 131,072 sensor events, best of seven, with
verification. The machine was shared, and separate runs differed by up to a factor of two, so compare
only within a row.

## The program

A three-valued condition is first rewritten as a two-valued one: "`x = 5` is false" becomes "not
null, minus the rows that equal 5". The kernel then needs no null logic and no inverted tests, and
NaN comes out right without a case of its own. It has a stack of bitmaps and two structural
instructions, push and subtract, which give `NOT` and, by De Morgan's law, `OR`. Every test sees only
the remaining candidates, and skips empty tiles. A term that the kernel cannot evaluate is replaced
by true or false so that the result is a superset, and Arrow runs on that.

| Filter | First version | DuckDB 2.0, one thread |
|---|---|---|
| `channel < 300` | 0.30 | 1.42 |
| `value > 900` (scaled float, 1% null) | 0.56 | 2.43 |
| `is_alarm AND value > 900` | 0.88 | 3.33 |
| `channel IN` 3 values | 0.43 | 4.73 |
| `site IN` 3 values (dictionary) | 0.84 | 11.1 |
| `message LIKE 'battery%'` | 1.69 | 16.7 |
| `message LIKE '%123 %'` | 18.7 | 44.1 |
| `message IN` 2 values (templates and suffixes) | 35.1 | 18.9 |
| `sensor_id % 10 = 3` (Arrow) | 6.47 | 4.65 |

- Float bounds move into each block's stored domain, by bisection for scaled floats. Values are
  converted only if one of the block's exceptions is inside the range.
- Null rows have no value, so candidates are compacted to value positions and expanded afterwards.
  Numba has no PEXT or PDEP; the parallel-suffix form vectorizes over words.
- A string is a dictionary prefix and its own suffix. `LIKE` is a shift-and automaton, whose state
  after each prefix is computed once. `ILIKE` folds ASCII in the kernel and leaves a string to Arrow
  at its first other byte, because the Kelvin sign folds to `k`.

| Later change | Before | After |
|---|---|---|
| One-bit fields are used as the bitmap | 0.26 | 0.03 |
| Consecutive dictionary codes are a range, not a table lookup (`site =`) | 1.37 | 0.98 |
| A short string list as an `OR` of patterns: on suffixes | 37.0 | 13.6 |
| The same on a dictionary, so rejected | 1.39 | 2.28 |

A short list is now one automaton with several start bits, which takes one pass in both cases.

## Long filters

| CPU seconds to parse and compile | Before | After |
|---|---|---|
| 25,000 integers | 0.75 to 0.90 | 0.024 |
| 25,000 floats | 1.9 to 3.1 | 0.022 |
| 25,000 strings | 1.5 to 1.6 | 0.027 |
| 5,000 `OR`-ed pairs | 2.9 | 0.08 |

Over half of the time for the pairs was garbage collection of the growing syntax tree, with pauses
of up to 0.34 s under the GIL, so collection is suspended while a long text compiles. That alone
gave 0.95 s, which still outlasted the pin call's timeout: a pull took 5 s. The rest has a
flat profile: tokenizer, parser and compiler each take about a third. A list of plain literals is
therefore masked before tokenizing and stays one node. The mask counts only if the real tokenizer
finds it directly after `IN (`, so a match inside a string or a comment changes nothing. A run of
`OR`-ed equalities is masked in the same way, from its second term on.

## Key sets

Dense integer keys become a bitmap. Other keys are hashed per tile and pass a blocked Bloom filter
before the table probe. With 100,000 keys, the first version took 1.2 ns per row for the bitmap, 1.9
for one hashed column and 3.1 for two.

| Where keys could live | Verdict |
|---|---|
| The transfer record | Up to 1 GiB does not belong in etcd. |
| A hidden array in the destination | The source cannot call the destination, so the coordinator would have to push them again after each source fault. |
| Worker memory with a timeout | It either leaks or expires under a queued pull. |
| The source's block store, protected by the pin (chosen) | It has the lifetime of the snapshot that it selects from, and the coordinator needs no new state. |

A sample hashes the seed and the row's index among the version's live rows. An extent ID and a
position would be cheaper to pass around, but compaction changes both within one version.

## End to end

`python -m benchmarks.filters --runs 3`: 6 GB on one node with four cores, in milliseconds, as the
median and range of alternating runs. Other work kept the machine's load at 50 on 32 cores, so the
ratios are only indicative. A pull's count also sizes every column of the selection and takes a pin.

```
Milliseconds                                              DuckDB               plan_pull                   query
one integer                                        36 (36 to 40)           52 (46 to 71)           33 (30 to 38)
one scaled float                                   64 (63 to 69)          95 (81 to 116)           45 (43 to 80)
one raw float                                      83 (70 to 89)         104 (97 to 109)           49 (48 to 55)
two comparisons                                    74 (72 to 89)           73 (57 to 89)           56 (41 to 73)
boolean and float                                  83 (73 to 89)          83 (72 to 113)           50 (34 to 61)
IN, 3 integers                                  116 (112 to 130)         103 (58 to 111)           61 (42 to 77)
IN, 3 strings                                   307 (288 to 328)          86 (82 to 116)           57 (55 to 66)
LIKE, substring                                 694 (662 to 716)        630 (569 to 660)        464 (408 to 525)
IN, 25,000 integers                           1148 (879 to 1254)        315 (298 to 334)        200 (193 to 207)
OR, 5,000 pairs                                 271 (237 to 289)        326 (315 to 421)        249 (197 to 258)
100,000 keys: sensor_id                         279 (238 to 289)        117 (100 to 133)
100,000 keys: event_id                          137 (108 to 186)        156 (152 to 158)
100,000 keys: sensor_id, channel                280 (258 to 385)        133 (126 to 159)
```
