# LK5: a refresh fails if one receiver cannot reach the source

- **Found by** a model that tested pulls under link faults.
- **Symptom.** With one of three receivers cut from the source, a refresh with `stall_timeout=7`
  fails "while counting". A first pull commits in 1.7 s.
- **Cause.** The cut node locates its spans itself, and waits 3 s for each holder in turn
  (`transfer/reuse/matching.py`). Neither that call nor `_locate_probes` uses a relay.
- **Fix.** The count, the sample, the probes and the workers' search share one loop over a shard's holders
  (`transfer/source_holders.py`), in place of three. It uses a relay after a failure. The search begins with a
  count request, whose timeout is 1.4 s.
- **Rejected.** A relay from the first request would send the patches twice whenever a reply takes over 0.3 s.
  Failing the job, so that another node runs it, costs a timeout for each holder on each cut node.
- **Test.** `test_refresh_completes_if_one_receiver_cannot_reach_the_source` in `tests/transfer/test_link_faults.py`.
- **Cost.** One more round trip in the search of a refresh whose source has changed.
