# Exact values, time zones and the current time

0.2.0 trusted Arrow's kernels, and a review found wrong results at their extremes. Tests of every
cast and function against `Fraction` and `datetime` now cover them.

## What Arrow 27 gets wrong

| Kernel | Defect | Remedy |
|---|---|---|
| Decimal upscaling; text to decimal | Wraps around: `350000000000000000000` as decimal(38,18) gives `9717633079061536536.6…` | Check the bounds in Python integers; compare parsed text with its float |
| Decimal division, in `floor`, `round` and casts | `floor` of a decimal256 gave another integer | Drop at most 9 digits a step, so the divisor is one word. `%` uses int64, or Python integers beyond |
| `round` of floats | `round(0.3, 12)` gave 0.2999999999998 | NumPy, and Python integers for the rows on which the product is inconclusive |
| Text to number | `0xFFFFFFFF` gives -1, `1e999` infinity | Refused |
| `floor_temporal`, zoned text | Wrap around near 1677 and 2262 | Work on whole seconds, and check the way back |
| Time zones | No daylight saving time after 2037; text drops an offset's seconds | `zoneinfo`, once for each distinct day |

CPU time in ns a row, best of five on 65,536 rows, on a loaded machine:

| Expression | 0.2.0 | Now |
|---|---|---|
| `round(x, 2)` | 4 | 8 |
| `round(x, 12)` | 4 | 50 |
| `x::DECIMAL(12,2)` | 24 | 28 |
| `x::DECIMAL(38,18)`, all rows in Python | 24 | 1,095 |
| `round(decimal, 1)` | 71 | 72 |
| `decimal % 7` | 11 | 18 |
| `hour`, UTC | 2 | 10 |
| `hour`, Europe/Berlin (0.2.0 ignored the zone) | 2 | 23 |
| `date_trunc('day', t)` | 4 | 10 |

## Decisions

- **Ties.** Exact rounding gives `round(1.45e0, 1)` = 1.4, where multiplying by ten first, as 0.2.0 did,
  gives 1.5. The float nearest to a tie therefore counts as the tie.
- **A literal without an offset** next to a zoned column could keep meaning UTC, start meaning local
  time, or be refused. The first deletes the wrong rows for new users and the second for existing
  programs, so it is refused.
- **Ordered dictionaries** could be ranked by the dictionary in the schema. That holds only the first
  batch's values, and only if they are small, so ordering them is refused.
- **`now()`** could be a field of every ticket, pin and task, a literal substituted in the text, or a
  trailing comment. Selection caches, pruning hashes and compiled plans are keyed by the text, so a field
  would have had to enter each key. Substitution changes output names and needs a parse at acceptance.
  The comment needs neither.
- **Variance** from sums of squares cancels when the mean is large. A (count, mean, squares) state still
  rounds each partial mean to the magnitude of the data. Keeping the mean as a reference value and an
  offset agrees with `statistics` to 1e-13 at a mean of 1e15 and a spread of 1.

## CSV

Arrow's parser accepts text after a closing quote, hexadecimal and overflowing numbers, and `01234` as
an integer. One regular expression search of each raw chunk finds the candidates, and only those chunks
are parsed again as text. Parsing 226 MiB of events took 0.89 to 1.06 s of CPU time before and 1.51 to
1.96 s after (three alternating runs). With one search for quotes and one for numbers it took 2.13 s.

After a wrong chunk boundary, the sequential reader checks values but not quotes.

Exporting `0.0` instead of `0` would have let exports load, but Arrow's writer quotes preformatted
text, and other tools' files have the same problem. A load that meets a wider value instead infers from
all rows and starts again, which costs nothing for other files.

I expected `strptime` to turn February 31 into March 3 and wrote a check for it. Arrow already refuses
that, so the check is gone.
