# DE3: A silent name server for the source delays local reads

- **Found by:** A model that tested assumptions about dependencies.
- **Symptom:** Beside 24 waiting pulls, a read of a local array took 10 s.
- **Cause:** Lookups cannot be cancelled, and filled the control process's default thread pool.
- **Fix:** Each host has at most one running lookup, on a thread of its own, which all callers share.
- **Failed attempts:** None.
- **Test:** `test_silent_name_server_of_source_does_not_delay_local_reads`.
- **Cost:** One thread for each host whose lookup is running.
