# Values that conversions changed

Three reported cases (NumPy strings cut at a zero, `datetime64[10s]`, integers above int64) came from
trusting `pyarrow.array`. Probing 28 other inputs found nine more of the kind: a list of
`datetime64` scalars, days beyond 32 bits, `timedelta64[10s]`, a pandas `S` series, dates mixed with
timestamps, naive mixed with aware times, integers among timestamps, the nanoseconds of pandas
scalars, and the zone of a time of day. `client/columns.py` converts or refuses each.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Variance of integers and decimals | The reference value has one float for each 32 bits, and digits are subtracted before they are joined | Two floats hold 106 bits, fewer than a decimal128 |
| Time zone rules | The `tzdata` package only | The host's database: on the test machine it disagreed with the package about Havana in November 2026 |
| A large ordered dictionary | Refused when the array is created | Returning it unordered changes the schema silently |
| Later rows with another order | Accepted until [JO40](bugs/JO40-append-with-another-order.md) | Refusing them was built, and failed the 0.1.0 fixture, whose appends have other orders |
| `TIME '24:00'` | Refused in assignments | Refusing the literal would break `t < TIME '24:00'` |
