# SP2: a pull exceeds the cap just after a cancelled one

- **Found by** a model that used the status page in Chromium.
- **Symptom.** A capped pull is cancelled, and another starts 2 s later. It receives 11.8 MB in 5.1
  s, where 8.9 MB are allowed. After a wait of 5 s the cap holds.
- **Cause.** For 4 s, the limiter in `scan/bandwidth.py` accumulates credit for the largest deferred
  payload, although its pull has ended. The next pull spends that credit at once.
- **Fix.** Credit beyond the shared burst of 0.2 s belongs to the ticket that waited for it, at the rate
  at which it waited. So neither another pull nor a raised cap can spend it.
- **Test.** `test_cap_holds_after_a_cancelled_pull` in `tests/monitoring/test_figures.py`, and
  `test_credit_of_an_ended_requester_neither_adds_nor_costs_bandwidth` for the limiter alone.
