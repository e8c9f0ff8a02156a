# AC2: Large records exhaust etcd's memory

- **Found by:** A model that tested access control and limits.
- **Symptom:** 91 pins with a 1.3 MB key column name took etcd to 25 GB, and 100 pulls with a 253 kB
  filter to 2.9 GB.
- **Cause:** Key column names had no limit. Pins and transfer records held the whole slice. A pull
  wrote its filter seven times, and again with each renewal, and etcd keeps recent writes in memory.
  Listings and checkpoints read up to 1,000 such records in one response.
- **Fix:** Key column names are checked. Above 2 KiB, a transfer's request is written once under its
  own key, and read only for a caller who may see it. A pin has only the slice's digest, and stores
  the slice once if its version is retired. Checkpoints read large values in pages of about 1 MiB.
- **Failed attempts:** Compressing the records, which does not help a random filter.
- **Test:** `tests/catalog/test_long_slices.py`, and the `*_do_not_exhaust_the_catalog` cases in
  `tests/overload/test_request_memory.py`.
- **Cost:** Two new kinds of catalog record, and compressed records (first byte 0x81), which earlier
  releases cannot read. Their records open unchanged. If a forced recovery loses a request but not
  its transfer's record, that transfer can neither continue nor be retried.

## Random filters

- **Symptom:** 100 pulls with 250 kB of random filter text still took the three members to 0.64 to
  0.85 GB, against 0.23 to 0.29 GB in the original case.
- **Cause:** The request and the pulled array each store the filter once. A user can drop the array,
  but the request stayed for seven days, with no bound on the total. The local platform also ran etcd
  with `GOGC=400`, which lets the heap reach five times the live data.
- **Fix:** Beyond the newest 64 MiB, the requests of ended transfers are evicted. A retry is compared
  with the digest in the record, and writes its request again. The local platform uses `GOGC=200`.
- **Test:** `tests/transfer/test_request_budget.py`. The case with 100 pulls stays below the budget,
  so only `GOGC` lowered its peak, to 0.46 to 0.55 GB in eight runs.
- **Cost:** The status of an evicted transfer lacks its filter and columns. A `refresh` that repeats
  such an ID joins it only while the array still has the same request, and otherwise raises.
- **Measured:** With etcd's default settings, three members together levelled at 1.6 to 1.8 GB over
  1,200 such pulls.
