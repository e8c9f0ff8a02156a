# FL2: A 0.5.0 client cannot append a stream to a 0.4.0 cluster (open)

- **Found by:** A model that tested mixed releases and slow links.
- **Symptom:** `InvalidRequestError` about a malformed request, instead of `VersionMismatchError`.
  Nothing is written.
- **Cause:** The client omits the schema until it has read the stream.
- **Fix:** None yet. The upgrade steps put clusters before clients.
- **Failed attempts:** None.
- **Test:** None in the repository, because it needs an installed 0.4.0.
- **Cost:** None.
