# ST1: a default write or pull during a drain kept one copy

- **Found by** a model that tested the storage core.
- **Symptom.** With one of two failure domains draining, a write got `replicas=1`. The drain was
  cancelled, the status was healthy, and one lost machine took the rows.
- **Cause.** The default counted only the domains that were not draining, and an array keeps its count.
- **Fix.** The default counts all members. If a drain leaves too few domains, the error names the
  draining nodes. Accepting the write and adding the copy later would acknowledge rows with one copy.
- **Tests.** `test_default_write_during_drain_survives_one_machine`,
  `test_drain_does_not_lower_the_default_replicas`.
- **Cost.** While a drain leaves one domain, a new array needs an explicit `replicas=1`.
