# TE3: The power-loss tests could remount their failed file system

- **Found by:** The full test suite, once.
- **Symptom:** A node could not read its state after the simulated power loss: `EIO`.
- **Cause:** A process that unshares its mount namespace keeps a copy of every mount. `mount -o loop`
  then reuses the loop device, and with it the instance that was shut down.
- **Fix:** The test mounts a copy of the image, taken after the shutdown.
- **Failed attempts:** None.
- **Test:** `test_revoked_token_stays_revoked_after_power_loss_with_sqlite`.
- **Cost:** None.
