# EP1: Early rows outlive their plan (open)

Found by reading, and not reproduced. Rows stream while their plan is being recorded.

- If that write is lost and the next plan omits a node, its zero reservation stops no job. The node pulls
  without a reservation for up to 15 s, and the final release frees rows only after an abort.
- If the write applies late, after a second proposal has reserved other nodes, the release omits those nodes.

Collection frees the rows in both cases.
