# CR6: The silent loss of one host expires live clients' pins

- **Found by:** A model that tested the core under faults.
- **Symptom:** With 8 of 16 nodes paused, 7 of 200 pins expired.
- **Cause:** Three silent nodes used up a renewal's 4 s. The client then slept 4 s and forgot them,
  and the next node waited 4 s to write.
- **Fix:** A periodic renewal is one call that tries each node for at most 1.5 s, and is repeated at
  once if it fails. The new node writes at once (CR1).
- **Failed attempts:** With one long call whose timeout still grew for each silent node, 3 of 200
  pins expired.
- **Test:** `test_pins_survive_silence_of_one_of_two_hosts`.
- **Cost:** None.
