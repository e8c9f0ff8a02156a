# LK9: the status omits a stall between receivers

- **Found by** a model that tested pulls under link faults.
- **Symptom.** Receivers are cut from each other while they sort or partition. No row arrives for 5
  s, but `idle_seconds` stays near 0.1 and `stall_cause` is `None`.
- **Cause.** A task that waits for a silent node counts as progress until its request times out
  (`transfer/shuffle/work.py`).
- **Fix.** Only a task that has all its fragments counts. The exchange reports the others as pulls do, and names
  the silent node.
- **Test.** `test_status_reports_a_stall_of_a_sorted_pull` in `tests/transfer/test_link_faults.py`.
- **Cost.** None.
