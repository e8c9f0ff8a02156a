# One definition of a pull's progress

Each phase had its own idea of progress. Pulls of reachable data failed (LK2 to LK5), and others ended late or hid
their stall (LK1, LK7, LK9, HT1).

## The rule

Progress is work that need not be repeated, or its bytes arriving. A timeout limits silence, never a reply's size.

| Phase | Progress | What a retry keeps |
|---|---|---|
| Key upload | The first attempt, while its node sends heartbeats | Nothing |
| Count, sample, locate | A busy scan, or a reply's bytes (`transfer/source_holders.py`) | Counts, pages of 512 KiB, and batches of locations |
| Stream, staging, copies | Seals, bytes, heartbeats and deferrals (`receiver/stream_job.py`) | Sealed chunks |
| Exchange and sort | The same, and a task that has all its fragments | Every other node's fragments |
| Commit | Each step, once | The manifests |

`transfer/arrivals.py` judges unfinished replies. Their bytes count until the reply has started three times, and after that
only beyond their earlier maximum.

## Options

| Option | Outcome |
|---|---|
| Count only bytes beyond the maximum, as streams did | Rejected. One reset after 10 s of a 20 s reply would be 10 s without progress |
| Count every byte | Rejected. A flapping link would never end a pull |
| Page a sample by rank | Rejected. An extent that spans pages would be summarized, and its computed text evaluated, for each |
| Resume fragments at a byte offset | Not built. They are compressed records, and one request has at most a few buckets |
| Record a keyed pull before its upload | Not built. The coordinator would need the client's heartbeats, and an invalid key column would leave a record |
| Move the receiver's remaining times to the coordinator | Not built. It reports its idle time and whether it waits, which replaced a guess from a decaying statistic. Polls are up to 4 s apart, too coarse for the outages of a flapping link |

## The test

`pytest --full-scale tests/transfer/test_phase_faults.py` crosses five kinds of pull and their 31 phases with eight faults:
a lasting cut of the source or of one receiver, a brief cut of all links, a reset, three pauses, and 3 Mbit/s links.
With `stall_timeout=6`, a pull must complete exactly, or after a lasting cut of the source fail within 8 s of the last
rows on its links. The first run of the 248 cases failed three, all [one bug](bugs/PF1-refresh-waits-for-paused-receiver.md).
