# GT1: A queued pull noticed a revocation up to 300 s late

- **Found by:** a model that read the fix of TL5.
- **Symptom:** After its cluster lost the grant, a pull far back in the queue stayed `queued` and
  kept its pin. It got no rows.
- **Cause:** Only renewals checked the grant, and the pull at position n renews every 2n seconds.
- **Fix:** The queue's shared poll omits the pins of arrays that the caller may not read. Their
  pulls then renew, and get the denial.
- **Test:** `test_queued_pull_fails_once_its_grant_is_revoked`.
- **Cost:** Each poll checks the grant of each pinned array.
