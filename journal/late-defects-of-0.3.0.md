# Defects that appeared when the parts of 0.3.0 met

The chaos runner, the whole test suite and a review found these after each part had passed its own
tests.

| Evidence | Cause | Change | Not chosen, or wrong |
|---|---|---|---|
| 100-row writes took 2.1 to 3.5 s with one paused node | Five steps each timed out on that node | A write's requests carry the client's suspects | Suspects on every call: one client's bad link would steer all scans |
| After 31 equal writes, five nodes were 64 to 90% full | Only appends varied their first holder | Every write does: 93.6 to 95.8% after 38 | The first guess was the tie-break in `assign_groups` |
| A corrupt object stayed for good in 3 of 23 bit flips | A manifest that repair had replaced lived as long as its successor | It is freed if corrupt, or after 10 s without a pin | |
| A wiped node kept one copy missing for minutes | Writers or rebalancing filled it first | Restoration reserves its bytes, and may use a quarter of the headroom | All of the headroom would block deletes. Relocating such a copy is not built |
| A pull that would fill 90.2% was refused | It reserved 1.085 times what it stored | A margin of 1.035 instead of 1.05, and up to 128 counted runs for each part | 1.03 is below the 33/32 that split pieces can need |
| etcd 3.4 logged a line for each request | Its gateway warns about the client certificate | `log-level: error` | A certificate without a common name still warned |
| `recover` demanded `force` in one test run | By inference, a compaction was in flight | A pointer change to the same rows is not uncertain | |
| Rows with `replicas=1` were lost with a node that kept restarting | By inference from the manifest's holder, rebalancing moved them there | Only copies wait for 10 s of stable members | The first guess was that three restarts had been seen as fewer. The test was changed for that, and failed again |
| A one-core receiver had 70 threads at a load of 300 | The data port added a thread every 20 ms while it was stalled | The wait grows with the logarithm of the excess | A linear wait would need 25 s for 50 threads behind a paused peer |
| The last of 100 capped pulls did not start within 60 s | [Slots](pull-bursts.md) run them four at a time | Each expiry adds a slot | That did not change this case, whose pulls apparently end within their slots. Its test now lifts the slots, to keep 100 pulls on one receiver |
| On Python 3.14t, 2 of about 30 reads of 5.8 GB failed with a released `memoryview` or a crash | CPython counts the slices of a view without synchronization, and threads shared pooled and empty views | The pool holds arrays, and each use makes its own view | |
| A bit flipped in a block's version, without TLS, failed a read with `VersionMismatchError` | Validation preceded the checksum | The checksum decides, so the chunk is requested again | |
| That test counted 79 threads when the suite ran on two cores | The limits of a one-core node allow about 80: 36 for the data port and 36 for fetches | The data port's base limit is 8 instead of 32 | With 16, two of four runs that shared two cores still failed. The effect on latency is not measured |
| `test_loss_of_all_holders_fails_and_names_them` failed once beside a second suite: the pull committed | Not established. The node may have sent all its rows before the kill | None | |
