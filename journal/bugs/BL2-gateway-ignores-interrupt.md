# BL2: `shardwire flight` ignored Ctrl-C while a client held a stream

- **Found by:** A model that tested the connectors.
- **Symptom:** It still ran 20 s after two interrupts.
- **Cause:** pyarrow's shutdown waits for open calls without a deadline.
- **Fix:** The command waits in Python, and exits with 130 without that shutdown.
- **Failed attempts:** None.
- **Test:** `test_interrupt_ends_gateway_with_open_stream`.
- **Cost:** Open streams fail, and their pins remain until they expire.
