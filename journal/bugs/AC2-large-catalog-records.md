# AC2: Large records exhaust etcd's memory

- **Found by:** A model that tested access control and limits.
- **Symptom:** 91 pins with a 1.3 MB key column name took etcd to 25 GB, and 100 pulls with a 253 kB
  filter to 2.9 GB.
- **Cause:** Key column names had no limit. Pins and transfer records hold the filter, are rewritten
  at each step, and were read 120 at a time.
- **Fix:** A pin's key column names are checked. Both records are compressed from 16 KiB, and
  transfer records are read in pages of about 2 MiB. A reader's pin omits its key column names,
  because 2,000 pins with valid ones took etcd past 1 GB.
- **Still open:** Compression does not help a random filter: 100 pulls with 250,000 random
  characters took etcd to 2.0 GB. The pins of pulls hold their filters too, are listed without
  paging, and have no limit in bytes. Storing a filter once, apart from the records, was not tried.
  `test_pulls_with_incompressible_filters_do_not_exhaust_the_catalog` is expected to fail.
- **Test:** `test_pins_of_a_reader_do_not_exhaust_the_catalog`,
  `test_pins_with_the_longest_key_column_names_do_not_exhaust_the_catalog` and
  `test_finished_pulls_with_long_filters_do_not_exhaust_the_catalog`.
- **Cost:** Earlier releases cannot read a compressed record, whose first byte is 0x81. Their
  records open unchanged.

The original case with compressible filters passes on idle cores, but took etcd to 1.95 GB in one of
two full test runs on a busy machine. It is an expected failure again.
