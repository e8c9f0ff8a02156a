# XC6: A saturated destination started ever more pulls

- **Found by:** a model that tested the core.
- **Symptom:** After `max_transfers` rose from 0 to 300, 59 of 300 ten-row pulls with three
  coordinators failed as stalled, and a small update on the destination took 18.7 s.
- **Cause:** A slot expired once no pull had ended for 2 s, or after 10 s, and each expiry added a
  slot. Saturated workers made small pulls that slow, so all 300 had started after 24 s. The median
  reservation then took over 2 s, its timeout, against 0.07 s at the start.
- **Fix:** With more than 16 pulls in a node's queue, a slot lasts for 60 times the median latency
  of recent reservations after its grant or the end of a pull, up to 10 s. Only successful calls
  count, so a silent worker does not delay the queue.
- **Test:** `tests/transfer/test_pacing.py::test_saturated_workers_add_no_slots`, and
  `tests/transfer/test_spread_queue_admission.py` with `--full-scale`.
- **Cost:** With slow workers, a long queue of long pulls doubles its slots every 10 s instead of
  every 2 s. The slots are still per node and user, and no limit covers a whole cluster.
