# CL10: a forked child's exit released its parent's pin

- **Found by:** A model that tested the client.
- **Symptom:** After `sys.exit` in a child, the parent got `ArrayNotFoundError` inside its
  `pin_version` block.
- **Cause:** The child unwound the inherited block, which sent the release.
- **Fix:** Only the process that took a pin or opened a write releases it. The same holds for the
  end of a `LocalPlatform`.
- **Tests:** `test_exit_of_forked_child_keeps_the_parents_pin`, and
  `tests/arrays/test_client_lifecycle.py`.
- **Cost:** None.
