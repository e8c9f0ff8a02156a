# UO5: One hanging backup directory blocked every restore and listing

- **Found by:** A model that tested the operator's procedures.
- **Symptom:** With one node's `backup_directory` on a mount without a server, the calls never ended
  and named no node, although every file had another copy.
- **Cause:** A job was polled for as long as its worker answered, also with its thread blocked in
  the kernel.
- **Fix:** Each poll of a job that uses the directory also probes it. While a probe is 20 s overdue,
  those jobs fail as on a node that is down, and name the directory.
- **Failed attempts:** None.
- **Test:** `tests/backup/test_unresponsive_directory.py`.
- **Cost:** A `statvfs` and a listing for each poll. The first call waits 20 s.
