# PU1: A killed client's keys pinned the source's version for `stall_timeout`

- **Found by:** A model that tested LK2's first fix. No release had it.
- **Symptom:** Without any transfer, a drop on the source freed nothing, for a day with `stall_timeout=86400`.
- **Cause:** That fix extended the upload's pin before the pull was submitted.
- **Fix:** It is [replaced](LK2-keys-expire-before-acceptance.md), and the pin lasts 20 s again.
- **Test:** `tests/transfer/test_key_pin.py`.
- **Cost:** That of LK2.
