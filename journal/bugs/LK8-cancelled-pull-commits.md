# LK8: a pull with one replica commits after `cancel_outbound`

- **Found by** a model that tested pulls under link faults.
- **Symptom.** `cancel_outbound` succeeds while a pull with `replicas=1` sorts. The pull commits if
  the sort ends before the pin's next renewal, or during a cut from the source.
- **Cause.** The commit confirms the pin only if that is the second copy
  (`transfer/coordinator/delivery.py`).
- **Fix.** Every commit needs the pin in the phase `committing`, which `cancel_outbound` refuses without `force`.
  So exactly one of the two succeeds. A pull that replicates before its commit had the same fault.
- **Rejected.** A plain renewal before the commit leaves a gap in which both succeed.
- **Test.** `test_cancel_outbound_fails_a_pull_that_is_sorting` in `tests/transfer/test_link_faults.py`.
- **Cost.** Those pulls make one more call to the source, beside their assembly. They no longer commit while the
  source is unreachable, even with all rows.
