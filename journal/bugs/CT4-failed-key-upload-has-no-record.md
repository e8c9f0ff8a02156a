# CT4: a keyed pull that fails before its submission has no record

Since TR5, `pull(keys=...)` raises `TransferFailedError` if the keys do not reach the source in time.
The pull was not submitted, so its ID is unknown afterwards, although that class otherwise means a
recorded failure. Nothing was changed, and the call can be repeated. The chaos checker exempts this one
message from P5. A fix needs another error class, or a record before the upload.
Another class would break the programs that catch this one. The expected failure is
`test_pull_whose_keys_do_not_reach_the_source_has_a_record`.
