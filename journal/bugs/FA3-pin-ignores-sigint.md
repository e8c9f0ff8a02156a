# FA3: `pin --run` ignored a SIGINT that was sent to it alone

- **Found by:** A model that tested the fixes to access control and limits.
- **Symptom:** After `kill -INT PID`, the command and the pin continued. No release has this bug.
- **Cause:** The fix of CL9 assumed that every SIGINT and SIGQUIT comes from a terminal, which also
  signals the command.
- **Fix:** `pin` forwards both unless it is in its terminal's foreground process group.
- **Tests:** `test_pin_run_ends_after_interrupt_without_terminal`,
  `test_pin_run_does_not_repeat_interrupt_from_terminal`.
- **Cost:** Without a terminal, a signal to the whole process group can reach the command twice. In
  the foreground, `kill -INT PID` is still taken for Ctrl-C and not forwarded; SIGTERM is.
