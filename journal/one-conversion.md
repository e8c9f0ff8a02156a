# One exact conversion

## The problem

Five places gave values another type: appends of Python objects, upserts, keys, the file reader and Dask
writes. Three checked a cast by casting back, one compared Python objects, and one decided by type. A
round trip hides an error that the way back rounds away (AN1), and `to_pylist` truncates before the
comparison (EN4). What one path accepted, another refused (AN2, AN4 to AN7).

## The rule

`model/conversion.py` converts numbers and times to an equal value or to null. Keys use that result,
since an unequal key matches nothing. Writes refuse the first new null, by its value. Lists, structs and
maps are rebuilt from their converted children. Widening a column uses the same function.

| Option for decimals and floats | Result |
|---|---|
| Arrow's casts with a round trip | 352 of the decimals 0.1 to 100.0 became another float |
| Equal only by exact binary value | Refuses 0.3, which `update` and `CAST` accept |
| Always the nearest float | Two decimal keys match one row, and long decimals lose digits |
| **Equal to the shortest representation** | One to one, and what every program prints |

Its price: the float 2^60 becomes the decimal 1152921504606847000, but the integer 1152921504606846976.

A decimal of up to 15 digits is always the shortest representation of its nearest float, which one
division gives. Others go through Arrow's text, in both directions. Decimals are rescaled as 32-bit limbs
in NumPy, in chunks that fit the cache. A shift is capped at 78 digits, so no scale decides a cost. The
SQL casts in `expressions/rounding.py` round by design, and import the parser, so they stay separate.

## What differs by path, and why

- **Python appends convert too.** They had refused any other type. One that the node refuses asks for the
  array's schema, and the client keeps that for its next append.
- **A `RecordBatchReader`** with a column of another kind is refused by type, even if it has only nulls.
  Looking at its values would consume a reader that the caller may use again.
- **Keys** also compare text with bytes, and times without a zone with UTC, as SQL's `=` does.
- **Dask** refuses floats from 2^53 on for an integer column. The float converts exactly, but pandas may
  have rounded the integer when it met a null.

DuckDB saves a duration as Parquet's `INTERVAL`, which Arrow reads as 12 bytes. The reader decodes it
for a column with durations, and refuses months.

## What failed

- NaN keys matched NaN rows, because a conversion keeps NaN. Keys now drop it first.
- Arrow cannot take rows of string views, nor flatten empty lists of nested UUIDs. Random nested types
  showed both.

## Cost

Medians of one process, on cores that other work shared. The conversion alone, in ms:

| Types | 10 values, before | after | 2 million, before | after |
|---|---|---|---|---|
| int32 to int64 | 0.02 | 0.02 | 2.1 | 5.3 |
| float64 to int64 | 0.04 | 0.02 | 20 | 5.9 |
| decimal(15, 2) to float64 | 0.03 | 0.06 | 55 | 36 |
| float64 to decimal(15, 2) | 0.05 | 0.05 | 60 | 40 |
| decimal(15, 2) to decimal(38, 18) | 0.03 | 0.08 | 48 | 59 |
| decimal(38, 18) to float64 | 0.03 | 0.10 | 184 | 82 |
| Floats of 17 digits to decimal(38, 18) | refused | 0.41 | refused | 702 |
| Lists of int64 to int32 | 1.2 | 0.07 | 197 | 8.3 |

Whole calls on two local nodes, in ms:

| Call | Before | After |
|---|---|---|
| Append 10 rows: equal types, converted | 8.1, refused | 6.1, 6.9 |
| Append 2 million rows: equal types, converted | 48, refused | 48, 62 |
| Append 10 and 200,000 Python lists, converted | 16, 1,591 | 7.8, 152 |
| Upsert 10 and 2 million rows, converted | 21, 1,106 | 24, 820 |
| Read with 2 million float keys for an integer column | 304 | 319 |
| `load --mode append` of 10 Parquet rows | 703 | 746 |
| The same of 2 million CSV rows: `517`, `517.0` | 1,144, refused | 920, 1,487 |
