# JO19: Memory outside the store was bounded for each user, not for the node

- **Found by:** A model that read the journal and added up the limits.
- **Symptom:** Each user could buffer 256 MiB of request bodies and 128 MiB of messages, and a node
  4 GiB of payloads however small its budget was.
- **Cause:** The first two budgets had no total. The third ignored the store's budget.
- **Fix:** Bodies and messages have a total for the node, of which a user gets no more than is
  free. Users' payloads can exceed the unused part of the store's budget by 512 MiB. A refused
  payload is freed before its remainder is read. The fix of AC1 bounds the values of statements.
- **Test:** `tests/rpc/test_node_budgets.py` and `test_unfinished_request_bodies_of_the_largest_size`.
- **Cost:** More requests can get `OverloadedError`, which clients retry.
- **All buffers at once:** This took a node with a budget of 256 MiB to 2.6 GB, because validation
  copied each payload outside any budget. The store's allocation now comes first. Six runs of
  `tests/overload/test_combined_buffers.py` peaked at 1.6 to 2.0 GB.
