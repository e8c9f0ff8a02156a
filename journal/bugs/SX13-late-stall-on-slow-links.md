# SX13: A stall on 2 Mbit/s links was reported 6 s late (not reproduced)

- **Symptom:** With 0.5.0, one of three pulls whose destination was cut off for good failed 66 s after its
  last progress, with `stall_timeout=60`.
- **Reproduction:** Twelve cuts between 3 and 3 nodes, with 1, 4 or 12 pulls and `stall_timeout=12`. Each
  observed pull failed 12.5 to 12.7 s after the last progress that its status showed.
- **Probable cause:** A switch queue of 1 MiB holds 4 s of such a link. In one of those runs, bytes arrived
  for seconds after the cut, and the pull failed 15.5 s after it. Arriving bytes count as progress, although
  `progress` moves only with whole chunks.
- **Fix, test:** None.
