# SX10: A silent destination keeps its slot beyond `stall_timeout`

- **Symptom:** A `max_transfers` slot stays taken for 6 s beyond `stall_timeout`, or up to 300 s if
  the pull was queued.
- **Cause:** Before the commit, only the pin's expiry frees the slot, and its time to live has a
  margin for a coordinator's takeover.
- **Status:** Open. A pin that may be the second copy no longer keeps its slot for 24 hours.
  `tests/catalog/test_transfer_slots.py` has the expected failures.
- **Why it stays:** A stall can begin 2 s after a renewal, and a takeover follows it. Freeing the slot
  sooner would either fail a pull after a shorter outage than `stall_timeout`, or let it return beside its
  successor, above `max_transfers`. A job's pins last at most 50 s, so the 300 s delay only the pulls of
  the silent cluster itself.
