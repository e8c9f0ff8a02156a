# LK3: a sort by a wide column fails on slow links

- **Found by** a model that tested pulls under link faults.
- **Symptom.** At 4 Mbit/s, a pull of 12 MB fails "while counting" if it sorts by a text column, and
  completes if it sorts by an integer.
- **Cause.** A shard's sample is one reply, whose timeout of about 11 s covers the whole call
  (`transfer/slice_counter.py`, `scan/fetch.py`). Its arriving bytes are no progress, and each retry
  starts again.
- **Fix.** For counts, samples and locations, a timeout limits silence, and arriving bytes are progress
  (`transfer/source_holders.py`). A sample travels in pages of 512 KiB, which a retry keeps.
  [The rule](../one-definition-of-progress.md) has the options.
- **Test.** `test_sorted_pull_completes_on_slow_links` in `tests/transfer/test_link_faults.py`, and the phase
  `sample` of `tests/transfer/test_phase_faults.py`.
- **Cost.** A round trip for each page. The source keeps an encoded sample for 2 s after its last request.
