# LM10: a destination's control process grows with the number of pulls

- **Found by** a model that tested memory limits.
- **Symptom.** The process grew by about 6 kB for each pull, which was 2 MiB a minute.
- **Wrong guess.** `_requests` in `transfer/records.py` has only requests above 2 KiB. It stayed
  empty during 830 pulls, and the live Python heap grew by about 0.2 kB a pull.
- **Cause.** Each pull leaves about 1.4 kB of records in the catalog, for seven days.
  `save_checkpoint` held the whole catalog in memory, at a peak of 3.3 times its size. From pull 500
  to pull 2,000, the process grew by 15 MB, and by 8 MB without checkpoints; from pull 1,000, by 5.7
  and 1.6 MB (one run each, on etcd). So checkpoints explain most of the later growth, but not all.
- **Fix.** `CheckpointSpool` takes the entries about 1 MiB at a time, into temporary files without a
  name, and then copies them into the checkpoint behind its array headers. The format is unchanged.
- **Options.** A file of several records needed a new format. Writing the named temporary file during
  the read would save the copy, but a crash would leave that file far more often.
- **Test.** `tests/catalog/test_checkpoint_memory.py`.
- **Cost.** A checkpoint above 1 MiB passes through the page cache twice. A recovery still loads all of it.
