# AC12: Requests of the largest size exhaust etcd or a node

- **Found by:** A model's test of each request with its largest values.
- **Symptom:** Requests with one field of 16 MiB took etcd to 1.8 GB, and those with such an ID
  timed out.
- **Cause:** Some IDs became catalog keys unchecked. By the code, control request bodies also had no
  budget.
- **Fix:** The catalog refuses keys above 4,096 characters, and each user's request bodies have a
  budget.
- **Failed attempts:** With only that, another user's query took 2.7 s. Leases and mutations are now
  checked for size before any other work.
- **Test:** `tests/overload/test_largest_requests.py`. It omits values and key sets of 1 GiB and
  payloads of 2 GiB.
- **Cost:** One user has at most 256 MiB of control requests in a node.
