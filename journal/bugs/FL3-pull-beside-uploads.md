# FL3: A pull beside uploads to its destination is slower (accepted cost)

- **Found by:** A model that tested mixed releases and slow links.
- **Symptom:** At 20 Mbit/s beside continuous writes, 6 MB took 15 to 38 s, against 4.9 to 9.9 s
  with 0.4.0 (five runs each, shared machine).
- **Cause:** Probably JO49's pacing, which yields to any traffic that delays the link.
- **Fix:** None. No promise is broken.
- **Failed attempts:** None.
- **Test:** None.
- **Cost:** As above.
