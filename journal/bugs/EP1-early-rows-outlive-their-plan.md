# EP1: Early rows outlive their plan (open)

Found by reading. Rows stream while their plan is being recorded.

- If that write is lost and the next plan omits a node, its zero reservation stops no job. The node pulls
  without a reservation for up to 15 s, and the final release frees rows only after an abort.
- If the write applies late, after a second proposal has reserved other nodes, the release omits those nodes.

Collection frees the rows in both cases.

The first case is the expected failure `test_node_that_leaves_an_unrecorded_plan_frees_its_rows`. Two small fixes are unsafe.
A zero reservation cannot free the rows, because one from the count can arrive after the plan. The final release cannot abort
the intent on the nodes outside the plan, because an assembly may have stored copies there.
