# ZC2: A client that reached only a node with lost links was slow

- **Found by:** A model that tested the fixes for lost links.
- **Symptom:** Each command first timed out on every other node.
- **Cause:** XC3's fix refused every new command.
- **Fix:** Only a command that has run for 0.5 s is ended.
- **Failed attempts:** None.
- **Test:** `tests/cluster/test_link_refusals.py`.
- **Cost:** A command that needs a lost link waits that long. A slower one that needs none still
  moves.
