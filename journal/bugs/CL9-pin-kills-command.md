# CL9: Ctrl-C made `pin --run` kill its command

- **Found by:** A model that tested the clients.
- **Symptom:** A command that handles SIGINT was killed. A command that ended by SIGKILL gave 247
  instead of 137.
- **Cause:** `subprocess.call` kills its child on `KeyboardInterrupt`, and returns a negative code
  for a signal.
- **Fix:** `pin` waits through SIGINT and SIGQUIT, forwards SIGTERM and SIGHUP, and returns 128 + N
  for signal N.
- **Tests:** `test_pin_run_waits_for_command_that_handles_interrupt`,
  `test_pin_forwards_sigterm_and_returns_the_code_of_a_shell`.
- **Cost:** None.
