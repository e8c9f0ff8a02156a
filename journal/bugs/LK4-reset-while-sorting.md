# LK4: one connection reset fails a sorted pull on slow links

- **Found by** a model that tested pulls under link faults.
- **Symptom.** The receivers' connections are reset once while they sort, at 6 Mbit/s with
  `stall_timeout=6`. The pull fails with "no progress", although 13 MB arrived after the reset.
- **Cause.** After a failed task, running tasks are no progress until one succeeds
  (`transfer/shuffle/work.py`), and the exchange does not report its arriving bytes.
- **Fix.** The exchange is a `StreamJob`, like pulls and copies, so its bytes, deferrals and silence count as
  theirs do. After a lost link it repeats only that node's request, and keeps the other nodes' fragments.
- **Test.** `test_sorted_pull_completes_after_one_connection_reset` in `tests/transfer/test_link_faults.py`.
- **Cost.** None measured.
