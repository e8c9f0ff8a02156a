# OT7: `recover` uses a corrupt checkpoint

- **Found by:** A model that tested the operator's tools.
- **Symptom:** With one flipped bit in one of three checkpoints, `--force` deleted an array.
- **Cause:** Checkpoints had no checksum.
- **Fix:** The revision and each entry have one. A damaged checkpoint covers no revision, so another
  holder's is used. If there is none, its intact entries remain for `--force`, provided that the
  file can be decoded.
- **Test:** `tests/operations/test_corrupt_checkpoint.py`, `tests/catalog/test_checkpoint_file.py`.
- **Cost:** Up to nine bytes an entry. A checkpoint of 0.4.0 is read unchecked until the next one
  replaces it.
