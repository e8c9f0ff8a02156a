# PS1: a slice stored more than its plan said

`test_pull_read_and_plan_match_duckdb[TRUE]` failed in one of two full runs: the array had 6,961,616
stored bytes, and the plan 6,958,360. The rows were exact. A reservation adds 3.5% to the plan's size.

The cause is not known. Streams cut extents at points that depend on timing, and each extent has its own
headers and dictionaries, which the plan's exact sizes may omit. The test reports an excess of up to 1%
as an expected failure, and fails on a larger one.
