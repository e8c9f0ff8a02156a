# Storing a query's result

## Problem

Deriving an array meant `query` or `read`, and then `write`: every row crossed the client's link twice.

## Options

| Option | Verdict |
|---|---|
| A third publisher, which streams any query's rows from the scanning nodes | Not built. It would repeat the pull's reservations, failover and ordering. |
| Aggregate into a temporary array, and pull that to partition it | Not built. A killed client would leave the temporary array. |
| A local pull if one gives the result; otherwise the query's coordinator stages its result under an ordinary write | Chosen. The coordinator partitions and sorts with the pull's functions. |

The schema of an aggregate is known only with its result, because sums narrow to int64 if they fit. So
the worker holds the result, the client opens the write with its schema, and the worker then stages it.

A pull takes SQL text. Printing the resolved tree would be shorter, but the printer adds no parentheses
around a substituted alias: `a + 1 AS v, v * 2` would become `a + 1 * 2`. The grammar therefore records
each name's position, and only aliases and qualifiers are replaced in the user's own text.

The client pins the version whose schema it used. Otherwise `*` could describe one version and the pull
read the next.

## Limits

An aggregate's result must fit the memory limit of a query, and one worker thread stores it. An append
takes that path too, because a pull cannot append. Speed was not measured.
