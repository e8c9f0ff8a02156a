# JO28: A revoked peer reads on beside a silent control process

- **Found by:** A model that reviewed the journal.
- **Symptom:** With its control process paused, a worker served a ticket over 3 s after the
  revocation returned.
- **Cause:** An unanswered check renewed the grant.
- **Fix:** Only an answer renews it. A grant expires 3 s after its last check began, and requests
  then wait for the next.
- **Failed attempts:** None.
- **Test:** `test_revoked_cluster_gets_no_rows_while_the_control_process_is_paused`.
- **Cost:** A worker whose control process is silent stops serving other clusters, which use other
  copies.
