# LM11: concurrent large queries exceeded a node's memory

- **Found by** a model that tested memory limits, and then by `python -m chaos memory`.
- **Symptom.** Four `count(DISTINCT)` queries of 25 million values took a node with a budget of 4 GiB
  to 5.4 GB in 0.6.0, and to 3,025 MiB after LM1 and LM6. Four refused `GROUP BY` queries with text
  took one with 2.1 GB to 2,696 MiB.
- **Causes.** Arrow's grouping takes several copies of a partition, and those were sized by rows
  alone. All queries together could hold 2 GiB, of the 2.3 GB that such a node has outside its budget.
  The heap was trimmed only after a failure.
- **Fix.** A partition has at most about 16 MiB. States share 1 GiB and 1/64 of the budget. Above
  that, all but the largest query and the small ones get `OverloadedError`, and the client retries.
  Every large state trims the heap when it ends.
- **Measured.** The four queries peak at 1,980 to 2,099 MiB and take 14 to 16 s instead of 22 to 31.
  Eight peak at 1,965 MiB, and all succeed within 31 s. The refused ones peak at 1,764 MiB.
- **Failed attempts.** With 512 MiB and 1/32 of the budget, the peak was 1,547 MiB, but two of eight
  queries ran out of time. Another allocator, or none of mimalloc's delay, saved little: the memory was in use.
- **The same kind.** One `SELECT *` of 854 MiB took 3,483 MiB, and the idle node kept 2,502. The states
  are now freed before their result is copied, by the thread that allocated them, and a held result
  comes from the system's allocator. That query takes 2,564 MiB, and the node keeps 395.
- **Still open.** Such a result exists twice while it is sorted, serialized or fetched. `docs/sql.md` allows that, but the total in `docs/deployment.md` does not on budgets below about 10 GB.
- **Test.** `tests/query/test_large_states.py`, `tests/chaos/test_node_memory.py`.
- **Cost.** On budgets from 2 to 64 GiB, concurrent large queries are retried sooner.
