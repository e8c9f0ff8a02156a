# YP1: A refresh was refused after a pull through a node with a fast clock

- **Found by:** A model that tested the fixes to pulls.
- **Symptom:** It failed with "a later pull has already replaced array".
- **Cause:** XC1's first fix compared two nodes' clocks.
- **Fix:** That of XC1.
- **Failed attempts:** None.
- **Test:** `tests/transfer/test_refresh_clock_skew.py`.
- **Cost:** None.
