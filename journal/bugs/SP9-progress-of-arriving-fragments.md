# SP9: `progress` stood still while a sorted pull received fragments

- **Found by** a model that tested pulls on slow links.
- **Symptom.** After staging, `progress` changed only when a whole bucket was sorted, which on a slow link
  takes many seconds.
- **Cause.** Receivers reported only sealed rows of the output stripes.
- **Fix.** They also report the share of each running fetch that has arrived. Those rows count half,
  because their sort remains. It is a separate field, so the balancing of stripes is unchanged.
- **Unchanged.** `wire_bytes` is the traffic from the source, which the cap limits and the source's audit
  log records. Fragments would make it exceed both (SP1), so it stays constant during the sort.
- **Test.** `tests/transfer/test_link_status.py`.
