# JO25: `wire_bytes` stands still without an error (open)

- **Found by:** A model that read the journal and the documents.
- **Symptom:** It did so for 6.6 s under a cap of 2 Mbit/s. Three pulls under that cap reproduce it:
  one had no bytes for 7 s, with `bottleneck="cap"`. Together they ran at the cap.
- **Cause:** A sender defers a request until the destination has credit for the whole payload, here
  460 kB or 1.8 s, and then sends it at once. Whichever pull asks next gets that credit. The figure
  is true, and the wait counts as progress.
- **Fix:** None. Senders would have to pace the bytes within payloads, which holds a thread and a
  slot for each waiting request. That was not tried.
- **Failed attempt:** The receiver requested at most 0.5 s of the cap at a time. With three pulls at
  1 Mbit/s for 40 s, the longest pauses were 4.9, 10.3 and 10.7 s, against 11.6 to 15.5 s unchanged.
  The shares became less even: 0.7 to 2.5 MB, against 1.4 to 1.9 MB. That is one run of each. Small
  payloads therefore also need round-robin order at the sender, and the pauses would still grow with
  the number of pulls.
- **Test:** `test_wire_bytes_advances_under_a_low_cap`, expected to fail.
