# OS2, OS3: a rack outage ended the colocation, and delayed every colocated pull

- **Found by** a model that tested operators' tasks.
- **Symptom.** Arrays that were updated, refreshed or pulled during the outage had other first nodes than
  their base after it (OS2). Each such pull or refresh waited 10 s for the rack (OS3).
- **Cause.** The base keeps an owner whose whole failure domain is down, while changes store rows on live
  hosts only. A pull took that owner for one that restarts.
- **Fix.** Repair reunites the [colocation group](../colocation-groups.md). A pull does not wait for an owner
  whose copies repair has replaced. It still publishes that owner, so the partitions return to their rack.
- **Rejected.** Without that last rule, two refreshed arrays would outweigh their base, and all partitions
  would stay in the rack that was up.
- **Test.** `test_changes_during_a_rack_outage_neither_wait_for_the_rack_nor_end_the_colocation`.
- **Cost.** During the outage, repair looks at such an array every 30 s.
