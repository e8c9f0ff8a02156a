# FL2: Appending a stream to a 0.4.0 cluster gave an unclear error

- **Found by:** A model that tested mixed releases and slow links.
- **Symptom:** `InvalidRequestError` about a malformed request. Nothing was written.
- **Cause:** The client omits the schema until it has read the stream, and 0.4.0 requires it.
- **Fix:** The client raises `VersionMismatchError`.
- **Failed attempts:** None.
- **Test:** `test_streamed_append_to_an_earlier_cluster_names_the_release`.
- **Cost:** Such an append needs the cluster upgraded first.
