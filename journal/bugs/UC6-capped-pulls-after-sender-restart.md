# UC6: One restart of a sender failed pulls that waited for the cap

- **Found by:** a model that tested transfers.
- **Symptom:** With `node_mbit=1`, 2 of 10 pulls failed as stalled 15 s after a source node
  restarted.
- **Cause:** After any failed request, a receiver counted no wait as progress until its next seal.
  Under a cap that can take longer than `stall_timeout`.
- **Fix:** A deferral ends an outage: waits then pause the timer, and reset it after one fetch
  timeout. A request to an unreachable node is no outage while another holder of its rows answers.
  Corrupt chunks and a full store still need a seal.
- **Test:** `tests/transfer/test_capped_sender_faults.py`.
- **Cost:** If some rows have no live holder while others wait for the cap, the pull fails later.
