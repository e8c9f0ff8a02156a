# GR6: arrays colocated with a base that 0.6.0 stored formed no group

- **Found by** a model that tested colocation.
- **Symptom.** After an outage, a restored array stayed on other nodes than its old base. Refreshing both helped only if the base went first.
- **Cause.** The base has no [group ID](../colocation-groups.md), so each pull beside it got a new one.
- **Fix.** A hash of its name stands for the ID, in pulls and in repair. The base's own refresh records it.
- **Limit.** An array that 0.6.0 pulled with `colocate_with` joins the group at its next refresh. A rename of an old base that was
  never refreshed takes it out of the group.
- **Cost.** None.
- **Test.** `test_restore_joins_a_base_without_a_colocation_id`.
