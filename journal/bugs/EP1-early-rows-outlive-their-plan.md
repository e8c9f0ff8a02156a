# EP1: Early rows outlived their plan

- **Found by** reading. Rows stream while their plan is being recorded.
- **Symptom.** If that write was lost and the next plan omitted a node, the node pulled without a
  reservation for up to 15 s, and kept the rows until collection. If the write applied late, after a
  second proposal had reserved other nodes, the release omitted those nodes.
- **Fix.** Once the catalog has a plan that is not the early one, the reservation of each node outside
  it says `frees_early_rows`, and so does that node's release. The node stops its early jobs and frees
  the extents with the early tag. That fact never changes, so a late request is harmless. After an
  early write of unknown outcome, the coordinator keeps asking all nodes.
- **Rejected.** A plain zero reservation cannot free the rows, because one from the count can arrive
  after the plan. The release cannot abort the intent on the nodes outside the plan, because an
  assembly may have stored copies there.
- **Tests.** `test_node_that_leaves_an_unrecorded_plan_frees_its_rows` and
  `test_early_plan_that_is_recorded_late_leaves_no_reservation` in the simulation, and
  `test_node_outside_the_recorded_plan_stops_and_frees_only_early_rows`.
- **Cost.** Such a node lists the attempt's objects at each renewal. It usually has none.
