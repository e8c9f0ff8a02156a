# DK1: Dask's reads hung after a failed computation (open)

Seen once in a full test run at 371a57ca, on a loaded machine. In `tests/engines/test_dask.py`, `test_failed_computation_releases_the_pin`
still saw its pin after 60 s, and the next two tests on the same workers timed out.

One stack sample, seven minutes later, had a worker's task waiting for the reply to `open_read`. That call has a deadline, so
either a node accepted calls without answering them, or tasks were being repeated. The test's own client could still write.
About 110 further runs of that test under load did not reproduce it. The nodes' logs were not kept.
