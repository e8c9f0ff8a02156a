# TR2: A pull failed if one receiver lost the source

- **Found by:** a model that tested transfers.
- **Symptom:** A capped pull failed after `stall_timeout`, at 83% and 94% in two runs.
- **Cause:** The receiver answered polls, so it was never silent, and its started stripe never
  moved.
- **Fix:** The coordinator sums each receiver's time without progress while the source answers. A
  receiver with a fault loses its stripes to a holder whose time is shorter by a sixth of
  `stall_timeout` (1 to 5 s).
- **Test:** `tests/transfer/test_partial_cuts.py::test_stripe_moves_from_receiver_without_source`.
- **Cost:** The started stripe is sent again. A stripe whose holders have all lost the source gets
  no further holder, and the pull fails as before.
