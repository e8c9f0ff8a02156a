# FL1: Across releases, a refresh discarded acknowledged appends

- **Found by:** A model that tested mixed releases and slow links.
- **Symptom:** A refresh lost local appends if its client or its cluster ran 0.4.0.
- **Cause:** That client does not mark its pull as a refresh, and that cluster ignores the mark.
- **Fix:** Each side refuses the other's 0.4.0 form of `get_pull` with `VersionMismatchError`.
- **Failed attempts:** None.
- **Test:** `test_refresh_request_of_an_earlier_client_is_refused`,
  `test_refresh_on_an_earlier_cluster_is_refused`.
- **Cost:** A refresh needs both sides upgraded.
