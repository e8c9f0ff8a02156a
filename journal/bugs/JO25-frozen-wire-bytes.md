# JO25: `wire_bytes` stood still under a low cap

- **Found by:** A model that read the journal and the documents.
- **Symptom:** Three pulls under a cap of 1 Mbit/s each had no bytes for up to 19 s, with
  `bottleneck="cap"`. Together they ran at the cap.
- **Cause:** A sender deferred a request until the destination had credit for the whole payload, here
  475 kB or 3.8 s. Whichever pull asked next got that credit.
- **Fix:** Deferred pulls take turns, and each collects its own credit (`scan/bandwidth.py`). A receiver
  requests 0.5 s of one sender's cap at a time. Chunks that are too small to be stored alone are merged,
  as those of a sparse filter are, so the reservation still suffices.
- **Result:** Three runs of 24 s each, beside 0.6.0 on the same cores:

  | | Longest pause of a pull | Bytes of a pull |
  |---|---|---|
  | 0.6.0 | 11.5 to 19.2 s | 0.48 to 1.43 MB |
  | Now | 1.7 to 1.8 s | 0.97 to 1.03 MB |

- **Cost:** Smaller chunks compress worse. The sample events took 0.9% more bytes at 2 Mbit/s, and 0.01%
  more at 16 Mbit/s. A pause still grows by 0.5 s for each further pull. It is longer for pieces with
  large dictionaries, and for the groups of a nearly full node, which are not split.
- **Failed attempt:** Small requests without turns gave pauses of 4.9 to 10.7 s, and less even shares.
- **Rejected without a trial:** Pacing the bytes within a payload. A reset would lose up to 16 s of a
  chunk, where credit survives it, and a lifted cap would not reach a payload in flight.
- **Test:** `test_wire_bytes_advances_under_a_low_cap`, and
  `test_requesters_of_a_capped_destination_take_turns` for the limiter alone.
