# FL1: Across releases, a refresh discards acknowledged appends

- **Found by:** A model that tested mixed releases and slow links.
- **Symptom:** A 0.4.0 client's refresh lost an append that was made meanwhile.
- **Cause:** That client does not mark its pull as a refresh.
- **Fix:** The cluster refuses its refresh with `VersionMismatchError`. A 0.4.0 cluster still
  behaves as 0.4.0 documented, whatever the client.
- **Failed attempts:** None.
- **Test:** `test_refresh_request_of_an_earlier_client_is_refused`.
- **Cost:** Clients that refresh must be upgraded.
